package node

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/streamjury/streamjury/internal/ledger/historystore"
)

// copyReadableFiles copies the files, but not the subdirectories, of source, which may be missing.
func copyReadableFiles(destination, source string, logger *slog.Logger) error {
	entries, err := os.ReadDir(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := os.Mkdir(destination, 0o700); err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			err = errors.Join(err, copyReadableFile(filepath.Join(destination, entry.Name()), filepath.Join(source, entry.Name()), logger))
		}
	}
	return err
}

func copyReadableFile(destinationPath, sourcePath string, logger *slog.Logger) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	destination, err := os.Create(destinationPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, io.NewSectionReader(zeroingReader{source, logger.With("file", sourcePath)}, 0, info.Size()))
	return errors.Join(err, destination.Close())
}

// zeroingReader returns zeros for each block that fails with EIO. The checksums of the content then report the damage.
type zeroingReader struct {
	source io.ReaderAt
	logger *slog.Logger
}

func (r zeroingReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) && err == nil {
		position := offset + int64(count)
		block := buffer[count:min(len(buffer), count+historystore.DiskBlockBytes-int(position%historystore.DiskBlockBytes))]
		var readCount int
		if readCount, err = r.source.ReadAt(block, position); errors.Is(err, syscall.EIO) {
			r.logger.Warn("a block is unreadable", "offset", position)
			clear(block)
			readCount, err = len(block), nil
		}
		count += readCount
	}
	return count, err
}
