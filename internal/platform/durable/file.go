// Package durable writes private files that survive a power loss.
package durable

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// WriteFile atomically replaces path with content and mode 0600. On return both the content and the rename are synced.
func WriteFile(path string, content []byte) error {
	return installFile(path, 0o600, newContentWriter(content), os.Rename)
}

// CreateFile is WriteFile for a path that must not exist yet. The error otherwise matches fs.ErrExist.
func CreateFile(path string, content []byte) error {
	return StreamNewFile(path, 0o600, newContentWriter(content))
}

// StreamNewFile is CreateFile for content that write produces. After an error path does not exist.
func StreamNewFile(path string, mode fs.FileMode, write func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("refusing to replace %s: %w", path, fs.ErrExist)
	}
	return installFile(path, mode, write, func(temporaryPath, path string) error { return installExclusively(temporaryPath, path, os.Link) })
}

// installExclusively fails when another process has created path meanwhile, which a rename alone would replace. On a file
// system without hard links, such as exFAT, it reserves path first, so a crash may leave an empty file there.
func installExclusively(temporaryPath, path string, link func(oldPath, newPath string) error) error {
	if err := link(temporaryPath, path); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	reservation, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(reservation.Close(), os.Rename(temporaryPath, path)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func newContentWriter(content []byte) func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	}
}

// installFile writes and syncs a temporary file beside path, and has install give it its name.
func installFile(path string, mode fs.FileMode, write func(io.Writer) error, install func(temporaryPath, path string) error) error {
	temporaryPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"."+rand.Text()[:12])
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	defer os.Remove(temporaryPath)
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := install(temporaryPath, path); err != nil {
		return err
	}
	return syncParent(path)
}

func syncParent(path string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory.
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
