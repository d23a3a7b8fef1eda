package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/streamjury/streamjury/test/robustness/history"
)

// The geometry of a compressed segment, from docs/formats.md.
const (
	blockBytes        = 128 << 10
	segmentBlockCount = 64 << 20 / blockBytes
)

// findFirstSegment returns the file that holds the first segment of the history file at path.
func findFirstSegment(path string) (segmentPath string, isCompressed bool) {
	for _, suffix := range []string{".000000", ".000000.*.zst"} {
		if matches, _ := filepath.Glob(path + suffix); len(matches) > 0 {
			return matches[0], filepath.Ext(suffix) == ".zst"
		}
	}
	return path, false
}

// readFileRange returns length bytes at offset. A negative offset counts from the end of the file.
func readFileRange(path string, offset, length int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if offset < 0 {
		offset += info.Size()
	}
	data := make([]byte, length)
	if _, err := file.ReadAt(data, offset); err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w", length, offset, path, err)
	}
	return data, nil
}

// locateFrame returns the range of a compressed segment that holds the plain byte at offset.
func locateFrame(segmentPath string, offset int64) (start, length int64, _ error) {
	blockIndex := offset / blockBytes
	bounds, err := readFileRange(segmentPath, 4*(blockIndex-1-segmentBlockCount), 8)
	if err != nil {
		return 0, 0, err
	}
	if blockIndex > 0 {
		start = int64(binary.LittleEndian.Uint32(bounds))
	}
	return start, int64(binary.LittleEndian.Uint32(bounds[4:])) - start, nil
}

// readHistoryRange returns plain bytes of the history file at path. They must lie in one block of its first segment.
func readHistoryRange(path string, offset, length int64) ([]byte, error) {
	segmentPath, isCompressed := findFirstSegment(path)
	if !isCompressed {
		return readFileRange(segmentPath, offset, length)
	}
	frameStart, frameLength, err := locateFrame(segmentPath, offset)
	if err != nil {
		return nil, err
	}
	frame, err := readFileRange(segmentPath, frameStart, frameLength)
	if err != nil {
		return nil, err
	}
	block, err := zstd.DecodeTo(nil, frame)
	if err != nil || len(block) != blockBytes {
		return nil, errors.Join(err, fmt.Errorf("block %d of %s has %d bytes, expected %d", offset/blockBytes, segmentPath, len(block), blockBytes))
	}
	return block[offset%blockBytes:][:length], nil
}

// computeChecksum returns the CRC-32 of the plain bytes that damage can affect, in whichever form they are stored now.
func computeChecksum(damage history.Damage) (uint32, error) {
	data, err := readHistoryRange(damage.Path, damage.Offset, damage.Length)
	return crc32.ChecksumIEEE(data), err
}

// damageHistoryFile flips a bit of the plain byte at offset of the history file at path, or of the frame that holds it.
func damageHistoryFile(path string, offset int64, random *rand.Rand) (damage history.Damage, err error) {
	damage = history.Damage{Path: path, Offset: offset, Length: 1}
	segmentPath, isCompressed := findFirstSegment(path)
	if isCompressed {
		frameStart, frameLength, err := locateFrame(segmentPath, offset)
		if err != nil {
			return damage, err
		}
		damage.Offset, damage.Length = offset-offset%blockBytes, blockBytes
		offset = frameStart + random.Int64N(frameLength)
	}
	if damage.Original, err = computeChecksum(damage); err != nil {
		return damage, err
	}
	return damage, flipBit(segmentPath, offset, random.IntN(8))
}

func flipBit(path string, offset int64, bitIndex int) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	if _, err = file.ReadAt(value[:], offset); err == nil {
		_, err = file.WriteAt([]byte{value[0] ^ 1<<bitIndex}, offset)
	}
	return errors.Join(err, file.Close())
}
