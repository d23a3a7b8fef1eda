package state

import (
	"iter"
	"slices"
)

// table holds records by ascending ID. IDs start at 1 and are never reused, but their records can be removed.
type table[Element any] struct {
	elements []*Element
	ids      []uint32
	// lastID is the highest ID ever given.
	lastID uint32
	// A record's row is 1 plus its index in elements. Rows stay valid until a removal, and index the working arrays of a scan,
	// which so do not grow with the IDs.
	rowIndex
}

// add takes an ID above every stored one.
func (t *table[Element]) add(id uint32, added *Element) {
	t.elements, t.ids, t.lastID = append(t.elements, added), append(t.ids, id), max(t.lastID, id)
	t.rowIndex.add(id)
}

// remove takes time linear in the remaining records.
func (t *table[Element]) remove(isRemoved func(*Element) bool) {
	previous := *t
	*t = table[Element]{lastID: previous.lastID}
	for index, element := range previous.elements {
		if !isRemoved(element) {
			t.add(previous.ids[index], element)
		}
	}
}

// lookUp returns the record with the given ID, or nil.
func lookUp[Element any, ID ~uint32](records *table[Element], id ID) *Element {
	if row := records.findRow(uint32(id)); row != 0 {
		return records.elements[row-1]
	}
	return nil
}

// iterateIDs yields the IDs from firstID on. The table may change between two of them.
func iterateIDs[ID ~uint32, Element any](records *table[Element], firstID uint64) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for nextID := firstID; nextID <= uint64(records.lastID); {
			index, _ := slices.BinarySearch(records.ids, uint32(nextID))
			if index == len(records.ids) {
				return
			}
			id := records.ids[index]
			if nextID = uint64(id) + 1; !yield(ID(id)) {
				return
			}
		}
	}
}
