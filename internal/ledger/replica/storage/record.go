package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Both kinds of file are a sequence of records, of which the first is a FileHeader:
//
//	length    4 bytes, little-endian
//	checksum  4 bytes, little-endian; CRC-32C of length and payload, continued from the previous record's
//	payload   length bytes
//
// Continuing the checksum detects a record that is valid in itself but missing, repeated or from another file.
const (
	recordHeaderBytes = 8
	maxRecordBytes    = consensus.MaxEnvelopeBytes
	// FormatVersion is the newest version of the log and snapshot formats. It adds the lineage. A file without one is
	// still written as version 1, which the release before it reads during a rolling upgrade.
	FormatVersion = 2

	// The checksum of a file's first record starts from the seed of the file's kind.
	logChecksumSeed      = 0x736a6c67 // "sjlg"
	snapshotChecksumSeed = 0x736a736e // "sjsn"
)

// ErrCorrupt reports a file or stream that is truncated or fails its checksum.
var ErrCorrupt = errors.New("data is truncated or corrupt")

// ErrUnreadable reports a read that failed. The file may be intact, and the last copy, so it is never set aside for that.
var ErrUnreadable = errors.New("read failed")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func continueChecksum(previous uint32, length, payload []byte) uint32 {
	return crc32.Update(crc32.Update(previous, checksumTable, length), checksumTable, payload)
}

type recordEncoder struct{ checksum uint32 }

// sealRecord fills in the header of record, whose payload follows recordHeaderBytes reserved bytes.
func (e *recordEncoder) sealRecord(record []byte) {
	binary.LittleEndian.PutUint32(record, uint32(len(record)-recordHeaderBytes))
	e.checksum = continueChecksum(e.checksum, record[:4], record[recordHeaderBytes:])
	binary.LittleEndian.PutUint32(record[4:], e.checksum)
}

type sizedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (e *recordEncoder) appendMessage(buffer []byte, message sizedMessage) ([]byte, error) {
	start := len(buffer)
	buffer = append(buffer, make([]byte, recordHeaderBytes+message.SizeVT())...)
	if _, err := message.MarshalToSizedBufferVT(buffer[start+recordHeaderBytes:]); err != nil {
		return nil, fmt.Errorf("encode %T: %w", message, err)
	}
	e.sealRecord(buffer[start:])
	return buffer, nil
}

// recordDecoder never reads past the record that it returns.
type recordDecoder struct {
	source   io.Reader
	checksum uint32
	offset   int
	buffer   []byte
}

// readRecord returns a payload that is valid until the next call, or io.EOF between records.
func (d *recordDecoder) readRecord() ([]byte, error) {
	var header [recordHeaderBytes]byte
	if _, err := io.ReadFull(d.source, header[:]); errors.Is(err, io.EOF) {
		return nil, io.EOF
	} else if err != nil {
		return nil, d.wrapReadError(err)
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > maxRecordBytes {
		return nil, fmt.Errorf("%w: record at offset %d has length %d, limit %d", ErrCorrupt, d.offset, length, maxRecordBytes)
	}
	d.buffer = append(d.buffer[:0], make([]byte, length)...)
	if _, err := io.ReadFull(d.source, d.buffer); err != nil {
		return nil, d.wrapReadError(err)
	}
	checksum := continueChecksum(d.checksum, header[:4], d.buffer)
	if checksum != binary.LittleEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("%w: record at offset %d fails its checksum", ErrCorrupt, d.offset)
	}
	d.checksum, d.offset = checksum, d.offset+recordHeaderBytes+int(length)
	return d.buffer, nil
}

func (d *recordDecoder) wrapReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: record at offset %d is incomplete", ErrCorrupt, d.offset)
	}
	return fmt.Errorf("%w at offset %d: %w", ErrUnreadable, d.offset, err)
}

func newFileHeader(network protocol.NetworkID, metadata consensus.SnapshotMetadata) *replicapb.FileHeader {
	header := &replicapb.FileHeader{FormatVersion: 1, Network: network[:], Position: metadata.Position.Encode(), Membership: metadata.Membership}
	header.UnconfirmedRecordCount = metadata.UnconfirmedRecordCount
	if metadata.Lineage != nil {
		header.FormatVersion, header.Lineage = FormatVersion, metadata.Lineage
	}
	return header
}

// readFileHeader refuses an intact file of another version or network with an error that is not ErrCorrupt,
// so that such a file is never discarded.
func (d *recordDecoder) readFileHeader(network protocol.NetworkID) (consensus.SnapshotMetadata, error) {
	payload, err := d.readRecord()
	if errors.Is(err, io.EOF) {
		err = d.wrapReadError(err)
	}
	if err != nil {
		return consensus.SnapshotMetadata{}, err
	}
	header := new(replicapb.FileHeader)
	switch err := header.UnmarshalVT(payload); {
	case err != nil:
		return consensus.SnapshotMetadata{}, fmt.Errorf("decode file header: %w", err)
	case header.FormatVersion < 1 || header.FormatVersion > FormatVersion:
		return consensus.SnapshotMetadata{}, fmt.Errorf("file has format version %d, expected 1 to %d", header.FormatVersion, FormatVersion)
	case string(header.Network) != string(network[:]):
		return consensus.SnapshotMetadata{}, fmt.Errorf("file belongs to network %x, expected %s", header.Network, network)
	}
	return consensus.SnapshotMetadata{
		Position: consensus.NewPosition(header.Position), Membership: header.Membership, Lineage: header.Lineage,
		UnconfirmedRecordCount: header.UnconfirmedRecordCount,
	}, nil
}
