package storage

import (
	"encoding/binary"
	"io"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	fullRecordBytes = recordHeaderBytes + snapshotChunkBytes
	// maxSearchedHeaderBytes is several times the FileHeader of the largest membership.
	maxSearchedHeaderBytes = 16 << 10
)

// OpenUnverifiedContent returns the content of the snapshot in file, or nil if file is not one. It checks no chunk, and so
// reads past damage; the caller must verify what it uses.
func OpenUnverifiedContent(file *io.SectionReader, network protocol.NetworkID) *io.SectionReader {
	headerBytes := findHeaderSize(file, network)
	if headerBytes == 0 {
		return nil
	}
	return io.NewSectionReader(chunkReader{file, headerBytes}, 0, file.Size())
}

// findHeaderSize derives the size of a damaged header from the last chunk, whose length must reach the final record.
// The result is 0 if no size fits.
func findHeaderSize(file *io.SectionReader, network protocol.NetworkID) int64 {
	if reader, err := NewSnapshotReader(io.NewSectionReader(file, 0, file.Size()), network); err == nil {
		return int64(reader.decoder.offset)
	}
	chunksEnd := file.Size() - recordHeaderBytes
	// One read covers every candidate position of the last chunk's length.
	tailStart := max(0, chunksEnd-fullRecordBytes)
	tail := make([]byte, file.Size()-tailStart)
	if _, err := io.ReadFull(io.NewSectionReader(file, tailStart, int64(len(tail))), tail); err != nil {
		return 0
	}
	for size := int64(1); size < min(maxSearchedHeaderBytes, chunksEnd); size++ {
		lastStart := size + (chunksEnd-size-1)/fullRecordBytes*fullRecordBytes
		length := chunksEnd - lastStart - recordHeaderBytes
		if length > 0 && int64(binary.LittleEndian.Uint32(tail[lastStart-tailStart:])) == length && binary.LittleEndian.Uint32(tail[chunksEnd-tailStart:]) == 0 {
			return size
		}
	}
	return 0
}

// chunkReader relies on every chunk but the last being full.
type chunkReader struct {
	file        io.ReaderAt
	headerBytes int64
}

// ReadAt implements io.ReaderAt.
func (r chunkReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) && err == nil {
		chunkIndex, chunkOffset := (offset+int64(count))/snapshotChunkBytes, (offset+int64(count))%snapshotChunkBytes
		part := buffer[count:min(len(buffer), count+snapshotChunkBytes-int(chunkOffset))]
		var readCount int
		readCount, err = r.file.ReadAt(part, r.headerBytes+chunkIndex*fullRecordBytes+recordHeaderBytes+chunkOffset)
		count += readCount
	}
	return count, err
}
