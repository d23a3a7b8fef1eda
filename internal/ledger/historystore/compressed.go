package historystore

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// A compressed segment is one zstd frame for each block, and then a skippable frame with the end offset of each of those
// frames (4 bytes, little-endian). So any zstd tool expands it.
const (
	blockBytes          = 128 << 10
	skippableFrameMagic = 0x184D2A50
	blockOffsetSize     = 4
)

// Neither constructor fails with valid options.
var (
	blockEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	blockDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(blockBytes))
)

// blockGeometry describes the segments of one store.
type blockGeometry struct{ segmentBytes int64 }

func (g blockGeometry) getBlockBytes() int64 { return min(blockBytes, g.segmentBytes) }
func (g blockGeometry) countBlocks() int64   { return g.segmentBytes / g.getBlockBytes() }

// compress writes the segment that content holds, and returns the hexadecimal SHA-256 of that content.
func (g blockGeometry) compress(destination io.Writer, content io.Reader) (digest string, _ error) {
	table := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, skippableFrameMagic), uint32(g.countBlocks()*blockOffsetSize))
	hash, block := sha256.New(), make([]byte, g.getBlockBytes())
	var frame []byte
	var endOffset uint32
	for range g.countBlocks() {
		if _, err := io.ReadFull(io.TeeReader(content, hash), block); err != nil {
			return "", fmt.Errorf("%w: %w", errNeedsRepair, err)
		}
		frame = blockEncoder.EncodeAll(block, frame[:0])
		if _, err := destination.Write(frame); err != nil {
			return "", err
		}
		endOffset += uint32(len(frame))
		table = binary.LittleEndian.AppendUint32(table, endOffset)
	}
	_, err := destination.Write(table)
	return hex.EncodeToString(hash.Sum(nil)), err
}

// readBlock returns a block of the compressed segment in file.
func (g blockGeometry) readBlock(file *io.SectionReader, index int64) ([]byte, error) {
	var bounds [2 * blockOffsetSize]byte
	if _, err := file.ReadAt(bounds[:], file.Size()-(g.countBlocks()-index+1)*blockOffsetSize); err != nil {
		return nil, fmt.Errorf("offsets of block %d: %w", index, err)
	}
	start, end := int64(binary.LittleEndian.Uint32(bounds[:])), int64(binary.LittleEndian.Uint32(bounds[blockOffsetSize:]))
	if index == 0 {
		start = 0
	}
	if end <= start || end-start > 2*blockBytes {
		return nil, fmt.Errorf("block %d has the offsets %d and %d", index, start, end)
	}
	frame := make([]byte, end-start)
	if _, err := file.ReadAt(frame, start); err != nil {
		return nil, fmt.Errorf("block %d: %w", index, err)
	}
	block, err := blockDecoder.DecodeAll(frame, make([]byte, 0, g.getBlockBytes()))
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", index, err)
	}
	if int64(len(block)) != g.getBlockBytes() {
		return nil, fmt.Errorf("block %d has %d bytes, expected %d", index, len(block), g.getBlockBytes())
	}
	return block, nil
}

// verify returns an error unless file is a compressed segment whose content has digest.
func (g blockGeometry) verify(file *io.SectionReader, digest string) error {
	hash := sha256.New()
	for index := range g.countBlocks() {
		block, err := g.readBlock(file, index)
		if err != nil {
			return err
		}
		hash.Write(block)
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != digest {
		return fmt.Errorf("content has SHA-256 %s, expected %s", actual, digest)
	}
	return nil
}
