package state

import "math/bits"

const (
	idsPerWord   = 64
	wordsPerPage = 64
	idsPerPage   = idsPerWord * wordsPerPage
)

// rowIndex numbers ascending IDs from 1 on. It is a bitmap with running counts, so that of 60,000 relays fits the first-level
// cache: a settlement looks up millions of positions. A range without any ID has no page.
type rowIndex struct {
	pages    []*[wordsPerPage]rowWord
	rowCount int32
}

type rowWord struct {
	bitmap uint64
	// firstRow is that of the lowest set bit.
	firstRow int32
}

// add takes an ID above every earlier one.
func (x *rowIndex) add(id uint32) {
	pageIndex := int(id / idsPerPage)
	if missingCount := pageIndex + 1 - len(x.pages); missingCount > 0 {
		x.pages = append(x.pages, make([]*[wordsPerPage]rowWord, missingCount)...)
		x.pages[pageIndex] = new([wordsPerPage]rowWord)
	}
	word := &x.pages[pageIndex][id/idsPerWord%wordsPerPage]
	if x.rowCount++; word.bitmap == 0 {
		word.firstRow = x.rowCount
	}
	word.bitmap |= 1 << (id % idsPerWord)
}

// findRow returns 0 for an ID that was not added.
func (x *rowIndex) findRow(id uint32) int32 {
	if pageIndex := int(id / idsPerPage); pageIndex < len(x.pages) && x.pages[pageIndex] != nil {
		word := x.pages[pageIndex][id/idsPerWord%wordsPerPage]
		if upToID := word.bitmap << (^id % idsPerWord); int64(upToID) < 0 {
			return word.firstRow + int32(bits.OnesCount64(upToID)) - 1
		}
	}
	return 0
}
