package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A frame holds one record, in the store, in snapshots and in exports:
//
//	length (4 bytes, big-endian) | record | CRC-32C of index (8 bytes, big-endian) and record (4 bytes, big-endian)
//
// The checksum covers the record's index, so it also locates a removed, repeated or reordered record.
const (
	LengthSize    = 4
	checksumSize  = 4
	FrameOverhead = LengthSize + checksumSize

	// MaxRecordSize fits the settlement of about two million streams.
	MaxRecordSize = 256 << 20
	// IOBufferSize is the unit of sequential reads and writes.
	IOBufferSize = 256 << 10
)

var (
	// ErrTruncated reports input that ends before or inside a record.
	ErrTruncated = errors.New("input is truncated")
	// ErrDamaged reports a frame with an impossible length or a wrong checksum.
	ErrDamaged = errors.New("record is altered or out of order")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

func computeChecksum(index uint64, record []byte) uint32 {
	checksum := crc32.Checksum(binary.BigEndian.AppendUint64(nil, index), castagnoliTable)
	return crc32.Update(checksum, castagnoliTable, record)
}

// AppendFrame appends the frame of the record at index to buffer.
func AppendFrame(buffer []byte, index uint64, record []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(record))), record...)
	return binary.BigEndian.AppendUint32(buffer, computeChecksum(index, record))
}

// ReadFrame returns the record at index in a new buffer.
func ReadFrame(reader io.Reader, index uint64) ([]byte, error) {
	return ReadFrameInto(nil, reader, index)
}

// ReadFrameInto is ReadFrame, but overwrites buffer if that has the capacity.
func ReadFrameInto(buffer []byte, reader io.Reader, index uint64) ([]byte, error) {
	header, err := readBytesInto(buffer, reader, LengthSize)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header)
	if length > MaxRecordSize {
		return nil, fmt.Errorf("%w: length is %d bytes, the limit is %d", ErrDamaged, length, MaxRecordSize)
	}
	body, err := readBytesInto(buffer, reader, int(length)+checksumSize)
	if err != nil {
		return nil, err
	}
	record := body[:length:length]
	if stored, computed := binary.BigEndian.Uint32(body[length:]), computeChecksum(index, record); stored != computed {
		return nil, fmt.Errorf("%w: checksum is %08x, expected %08x", ErrDamaged, stored, computed)
	}
	return record, nil
}

// ReadTree returns the tree of the first recordCount frames. After an error it has the records before the bad one.
func ReadTree(reader io.Reader, recordCount uint64) (*Tree, error) {
	tree := new(Tree)
	for tree.GetRecordCount() < recordCount {
		record, err := ReadFrame(reader, tree.GetRecordCount())
		if err != nil {
			return tree, err
		}
		tree.Append(record)
	}
	return tree, nil
}

// ReadBytes grows its buffer as data arrives, so that a false length cannot allocate much more than the input.
func ReadBytes(reader io.Reader, size int) ([]byte, error) {
	return readBytesInto(nil, reader, size)
}

func readBytesInto(buffer []byte, reader io.Reader, size int) ([]byte, error) {
	for buffer = buffer[:0]; len(buffer) < size; {
		start := len(buffer)
		step := min(size-start, max(IOBufferSize, 3*start))
		buffer = slices.Grow(buffer, step)[:start+step]
		_, err := io.ReadFull(reader, buffer[start:])
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, ErrTruncated
		} else if err != nil {
			return nil, err
		}
	}
	return buffer, nil
}
