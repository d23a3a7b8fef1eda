package node

import (
	"math/bits"
	"slices"
)

// encodeIDSet sorts the distinct, positive ids, and returns the Rice code of the gaps between them: one byte with the
// width of a remainder, and for each gap its quotient in unary and its remainder. With width 0 that is a bitmap, and it
// is never longer than one.
func encodeIDSet(ids []uint32) []byte {
	if len(ids) == 0 {
		return nil
	}
	slices.Sort(ids)
	meanGap := ids[len(ids)-1]/uint32(len(ids)) - 1
	width := bits.Len32(meanGap / 2)
	encoded, bitCount := []byte{byte(width)}, 0
	appendBit := func(bit uint32) {
		if bitCount%8 == 0 {
			encoded = append(encoded, 0)
		}
		encoded[len(encoded)-1] |= byte(bit) << (bitCount % 8)
		bitCount++
	}
	var previousID uint32
	for _, id := range ids {
		gap := id - previousID - 1
		for range gap >> width {
			appendBit(0)
		}
		appendBit(1)
		for index := range width {
			appendBit(gap >> index & 1)
		}
		previousID = id
	}
	return encoded
}

// decodeIDSet accepts any input, and returns only positive IDs, as encodeIDSet needs.
func decodeIDSet(encoded []byte) map[uint32]bool {
	ids := map[uint32]bool{}
	if len(encoded) == 0 {
		return ids
	}
	getBit := func(offset int) uint32 { return uint32(encoded[offset/8] >> (offset % 8) & 1) }
	var id uint32
	for width, offset := int(encoded[0]), 8; offset+width < 8*len(encoded); offset++ {
		if getBit(offset) == 0 {
			id += 1 << width
			continue
		}
		for index := range width {
			offset++
			id += getBit(offset) << index
		}
		id++
		ids[id] = true
	}
	delete(ids, 0)
	return ids
}
