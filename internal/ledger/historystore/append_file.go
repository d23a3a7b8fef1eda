package historystore

import (
	"errors"
	"io"
	"syscall"
)

// DiskBlockBytes is the unit in which a disk or a file system loses data.
const DiskBlockBytes = 4096

type storeFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
}

// appendFile buffers writes at a logical end. Bytes beyond that end are left in the file and later overwritten.
type appendFile struct {
	file        storeFile
	flushedSize int64
	buffer      []byte
}

func (f *appendFile) getSize() int64 { return f.flushedSize + int64(len(f.buffer)) }

func (f *appendFile) setSize(size int64) { f.flushedSize, f.buffer = size, nil }

func (f *appendFile) flush() error {
	if len(f.buffer) == 0 {
		return nil
	}
	if err := f.writeAt(f.buffer, f.flushedSize); err != nil {
		return err
	}
	f.flushedSize += int64(len(f.buffer))
	f.buffer = f.buffer[:0]
	return nil
}

// writeAt also replaces an unreadable block at the end of data. A write of a part of such a block fails, because the kernel
// reads the rest first, so that rest becomes zeros. Every caller writes in ascending order from a source that has that rest
// too. The bytes before offset have no such source, so an unreadable block there is ErrUnreadable.
func (f *appendFile) writeAt(data []byte, offset int64) error {
	_, err := f.file.WriteAt(data, offset)
	if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrUnreadable) {
		return err
	}
	for _, position := range []int64{offset, offset + int64(len(data)) - 1} {
		block, blockOffset := make([]byte, DiskBlockBytes), position-position%DiskBlockBytes
		if _, readErr := f.file.ReadAt(block, blockOffset); !errors.Is(readErr, syscall.EIO) {
			continue
		} else if blockOffset < offset {
			return readErr
		}
		clear(block)
		copy(block, data[blockOffset-offset:])
		if _, err = f.file.WriteAt(block, blockOffset); err != nil {
			return err
		}
	}
	if err == nil {
		_, err = f.file.WriteAt(data, offset)
	}
	return err
}
