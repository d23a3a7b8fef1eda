package historystore

import "github.com/cockroachdb/pebble/v2/vfs"

// appendFile buffers writes at a logical end. Bytes beyond that end are left in the file and later overwritten.
type appendFile struct {
	file        vfs.File
	flushedSize int64
	buffer      []byte
}

func (f *appendFile) getSize() int64 { return f.flushedSize + int64(len(f.buffer)) }

func (f *appendFile) setSize(size int64) { f.flushedSize, f.buffer = size, nil }

func (f *appendFile) flush() error {
	if len(f.buffer) == 0 {
		return nil
	}
	if _, err := f.file.WriteAt(f.buffer, f.flushedSize); err != nil {
		return err
	}
	f.flushedSize += int64(len(f.buffer))
	f.buffer = f.buffer[:0]
	return nil
}
