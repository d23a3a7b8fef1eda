package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// chunk is up to movementsPerValue consecutive lines of one book and one time. It is stored as the book's totals after
// them and then, for each line, the fields of chunkLine. Numbers are varints, and a movement has its length first.
type chunk struct {
	timeMs int64
	totals totals
	lines  []chunkLine
}

type chunkLine struct {
	recordIndex, movementIndex uint64
	// movement is empty for a small record.
	movement []byte
}

// maxRetainedLineBytes bounds the buffer that a cached book keeps between batches.
const maxRetainedLineBytes = 256

// bookWriter collects a book's next chunk.
type bookWriter struct {
	book Book
	// totals include the lines that are not yet written.
	totals    totals
	timeMs    int64
	lines     []byte
	lineCount int
	// isListed is true while the book is in recordWriter.changedBooks.
	isListed bool
}

// addMovements dates a settlement's movements within their epoch, so that a range of epochs is also a period.
func (w *recordWriter) addMovements(eventTimeMs int64, movements []*apiv1.Movement, isSmallRecord bool) {
	var books [3]Book
	for index, movement := range movements {
		timeMs, line := eventTimeMs, chunkLine{recordIndex: w.recordIndex, movementIndex: uint64(index)}
		if endMs, isSettled := w.epochEndsMs[movement.Epoch]; isSettled {
			timeMs = endMs - 1
		}
		if w.progress.LastMovementMs = max(timeMs, w.progress.LastMovementMs); !isSmallRecord {
			line.movement = w.encodeMessage(movement)
		}
		w.progress.FirstMovementMs = cmp.Or(w.progress.FirstMovementMs, w.progress.LastMovementMs)
		for _, book := range appendBooks(books[:0], movement) {
			w.addLine(w.openBook(book), w.progress.LastMovementMs, movement, line)
		}
	}
	w.addCourtIncome(w.progress.EventCount, movements)
}

func (w *recordWriter) openBook(book Book) *bookWriter {
	opened := w.archive.cachedBooks[book]
	if opened == nil {
		totals, err := w.archive.getTotalsBefore(book, math.MaxInt64, 0)
		opened = &bookWriter{book: book, totals: totals}
		w.err, w.archive.cachedBooks[book] = errors.Join(w.err, err), opened
	}
	if !opened.isListed {
		opened.isListed, w.changedBooks = true, append(w.changedBooks, opened)
	}
	return opened
}

func (w *recordWriter) addLine(b *bookWriter, timeMs int64, movement *apiv1.Movement, line chunkLine) {
	if b.lineCount == movementsPerValue || b.lineCount > 0 && b.timeMs != timeMs {
		w.writeChunk(b)
	}
	b.totals.addMovement(&b.book, movement, 1)
	b.lines = protowire.AppendBytes(appendVarints(b.lines, line.recordIndex, line.movementIndex), line.movement)
	b.timeMs, b.lineCount = timeMs, b.lineCount+1
}

func (w *recordWriter) writeChunk(b *bookWriter) {
	w.chunkBuffer = append(b.totals.appendEncoded(w.chunkBuffer[:0]), b.lines...)
	w.set(b.book.encodeKey(uint64(b.timeMs), b.totals.movementCount), w.chunkBuffer)
	b.lines, b.lineCount = b.lines[:0], 0
}

// writeChangedBooks writes in key order, in which Pebble's memory table inserts fastest.
func (w *recordWriter) writeChangedBooks() {
	slices.SortFunc(w.changedBooks, func(a, b *bookWriter) int { return bytes.Compare(a.book.Key[:], b.book.Key[:]) })
	for _, changed := range w.changedBooks {
		w.writeChunk(changed)
		if changed.isListed = false; cap(changed.lines) > maxRetainedLineBytes {
			changed.lines = nil
		}
	}
	w.changedBooks = w.changedBooks[:0]
}

func decodeChunk(key, value []byte) (chunk, error) {
	reader := varintReader{unread: value}
	decoded := chunk{timeMs: int64(decodeNumber(key, len(key)/8-2)), totals: readTotals(&reader)}
	for len(reader.unread) > 0 {
		decoded.lines = append(decoded.lines, chunkLine{reader.readNumber(), reader.readNumber(), reader.readBytes()})
	}
	if reader.err != nil {
		return chunk{}, fmt.Errorf("decode archive key %x: %w", key, reader.err)
	}
	return decoded, nil
}

func (a *Archive) scanChunks(first, last []byte, order direction, visit func(chunk) (bool, error)) error {
	return a.scan(first, last, order, func(key, value []byte) (bool, error) {
		decoded, err := decodeChunk(key, value)
		if err != nil {
			return false, err
		}
		return visit(decoded)
	})
}

func (a *Archive) readMovement(line chunkLine) (*apiv1.Movement, error) {
	if len(line.movement) > 0 {
		movement := new(apiv1.Movement)
		return movement, movement.UnmarshalVT(line.movement)
	}
	events, err := a.readSmallRecords(line.recordIndex, line.recordIndex+1)
	if err != nil {
		return nil, err
	}
	movements := events[0].GetMoneyMoved().GetMovements()
	if line.movementIndex >= uint64(len(movements)) {
		return nil, fmt.Errorf("record %d has %d movements, and the archive refers to index %d", line.recordIndex, len(movements), line.movementIndex)
	}
	return movements[line.movementIndex], nil
}
