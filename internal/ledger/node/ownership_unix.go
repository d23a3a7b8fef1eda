//go:build unix

package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectoryForKeyOwner, if root calls it, creates a missing dataDirectory and its missing ancestors for the node's
// user. That is the owner of nodeKeyPath, which may be empty, or, if this is root, the owner of the existing ancestor.
func CreateDirectoryForKeyOwner(dataDirectory, nodeKeyPath string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	missingPaths, owner, err := planDirectoryCreation(dataDirectory, nodeKeyPath)
	if err != nil {
		return err
	}
	err = createDirectory(vfs.Default, dataDirectory)
	for _, path := range missingPaths {
		err = errors.Join(err, os.Lchown(path, int(owner.Uid), int(owner.Gid)))
	}
	return err
}

// planDirectoryCreation returns the directories that CreateDirectoryForKeyOwner creates, innermost first, and their owner.
func planDirectoryCreation(dataDirectory, nodeKeyPath string) (missingPaths []string, owner *syscall.Stat_t, _ error) {
	path := filepath.Clean(dataDirectory)
	info, err := os.Stat(path)
	for ; errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path); info, err = os.Stat(path) {
		missingPaths, path = append(missingPaths, path), filepath.Dir(path)
	}
	if err != nil {
		return nil, nil, err
	}
	if keyInfo, err := os.Stat(nodeKeyPath); err == nil && keyInfo.Sys().(*syscall.Stat_t).Uid != 0 {
		info = keyInfo
	}
	return missingPaths, info.Sys().(*syscall.Stat_t), nil
}

// transferToDirectoryOwner gives root's files in dataDirectory to the directory's owner, as whom the node runs.
func transferToDirectoryOwner(dataDirectory string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	root, err := os.OpenRoot(dataDirectory)
	if err != nil {
		return err
	}
	info, err := root.Stat(".")
	if err == nil {
		owner := info.Sys().(*syscall.Stat_t)
		err = changeOwner(root.FS(), owner.Uid, func(path string) error { return root.Lchown(path, int(owner.Uid), int(owner.Gid)) })
	}
	return errors.Join(err, root.Close())
}

// changeOwner calls change for each of a node's files whose owner is not userID.
func changeOwner(directory fs.FS, userID uint32, change func(path string) error) (err error) {
	for _, name := range []string{lockFileName, replicaDirectoryName, historyDirectoryName} {
		err = errors.Join(err, fs.WalkDir(directory, name, func(path string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			info, err := entry.Info()
			if err != nil || info.Sys().(*syscall.Stat_t).Uid == userID {
				return err
			}
			return change(path)
		}))
	}
	return err
}

// transferColdFiles gives root's files in coldDirectory, which may be empty, to the owner of dataDirectory.
func transferColdFiles(coldDirectory, dataDirectory string) error {
	if os.Geteuid() != 0 || coldDirectory == "" {
		return nil
	}
	info, err := os.Stat(dataDirectory)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(coldDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	owner := info.Sys().(*syscall.Stat_t)
	return changeFilesOfOwner(root.FS(), 0, func(name string) error { return root.Lchown(name, int(owner.Uid), int(owner.Gid)) })
}

// changeFilesOfOwner calls change for each regular file of userID that is directly in directory.
func changeFilesOfOwner(directory fs.FS, userID uint32, change func(name string) error) error {
	entries, err := fs.ReadDir(directory, ".")
	for _, entry := range entries {
		if info, infoErr := entry.Info(); infoErr != nil {
			err = errors.Join(err, infoErr)
		} else if info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Uid == userID {
			err = errors.Join(err, change(entry.Name()))
		}
	}
	return err
}
