package archive

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// ErrNotRetained reports a query that begins before the part of the history that the archive still indexes in full.
// Settlements, summaries, memberships, cases and removed records stay available for ever.
var ErrNotRetained = errors.New("this node's retention has passed")

// pruningsPerRetention spaces the deletions, each of which visits every book. The archive exceeds the retention by one interval.
const pruningsPerRetention = 30

// retainedStart is where the full index begins. It is zero until the first deletion.
type retainedStart struct {
	Epoch, Sequence uint64
	TimeMs          int64
}

// GetFirstRetainedEpoch changes before anything is deleted, so a query during which it is constant has missed nothing.
func (a *Archive) GetFirstRetainedEpoch() uint64 { return a.getProgress().Start.Epoch }

func (a *Archive) checkRetainedEpoch(epoch uint64) error {
	if start := a.getProgress().Start; epoch < start.Epoch {
		return fmt.Errorf("%w for epoch %d; select epochs from %d on, or ask a node without a retention", ErrNotRetained, max(epoch, 1), start.Epoch)
	}
	return nil
}

func (a *Archive) checkRetainedTime(timeMs int64) error {
	if start := a.getProgress().Start; timeMs < start.TimeMs {
		return fmt.Errorf("%w for movements before %s; select a later period, or ask a node without a retention",
			ErrNotRetained, time.UnixMilli(start.TimeMs).UTC().Format(time.RFC3339Nano))
	}
	return nil
}

func (a *Archive) checkRetainedSequence(sequence uint64) error {
	if start := a.getProgress().Start; sequence < start.Sequence {
		return fmt.Errorf("%w for event %d; the first is %d", ErrNotRetained, sequence, start.Sequence)
	}
	return nil
}

// pruneIndex follows each batch, also during a rebuild, which therefore needs no more space than its result.
func (a *Archive) pruneIndex(current *progress) error {
	retainedCount := a.config.RetainedEpochCount
	if retainedCount == 0 || current.SettledEpoch < max(current.Start.Epoch, 1)+retainedCount+retainedCount/pruningsPerRetention {
		return nil
	}
	lastEpoch, last := current.SettledEpoch-retainedCount, new(apiv1.EpochSummary)
	location, locationErr := a.getValue(encodeKey(settlementTable, lastEpoch))
	summary, summaryErr := a.getValue(encodeKey(summaryTable, lastEpoch))
	if err := errors.Join(locationErr, summaryErr, last.UnmarshalVT(summary)); err != nil {
		return err
	}
	start := retainedStart{Epoch: lastEpoch + 1, Sequence: decodeNumber(location, 0) + 1, TimeMs: last.EpochEndMs}
	current.Start = start
	a.setProgress(*current)

	batch := a.database.NewBatch()
	defer batch.Close()
	err := errors.Join(batch.Set(encodeKey(progressTable), current.encode(), nil), batch.DeleteRange(encodeKey(eventTable), encodeKey(eventTable, start.Sequence), nil))
	err = errors.Join(err, a.pruneGroups(batch, earningTable, 8, getFirstContextEpoch(start.Epoch), false))
	for _, grouped := range []table{chargeTable, courtEventTable, courtIncomeTable} {
		err = errors.Join(err, a.pruneGroups(batch, grouped, 8, start.Epoch, false))
	}
	err = errors.Join(err, batch.DeleteRange(encodeKey(epochGroupTable), encodeKey(epochGroupTable, start.Epoch), nil))
	// A book's last chunk holds its totals, from which every later statement follows.
	err = errors.Join(err, a.pruneGroups(batch, bookTable, len(new(Book).encodeKey(0, 0))-1-2*8, uint64(start.TimeMs), true))
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// pruneGroups deletes the keys of a table in which groupBytes are followed by a number below first.
func (a *Archive) pruneGroups(batch *pebble.Batch, grouped table, groupBytes int, first uint64, keepsLast bool) (err error) {
	iterator, err := a.database.NewIter(&pebble.IterOptions{LowerBound: encodeKey(grouped), UpperBound: encodeKey(grouped + 1)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid && err == nil; {
		startKey := slices.Clone(iterator.Key())
		group := startKey[:1+groupBytes]
		endKey := slices.Concat(group, encodeNumbers(first))
		if keepsLast && iterator.SeekLT(endKey) {
			endKey = slices.Clone(iterator.Key())
		}
		if slices.Compare(startKey, endKey) < 0 {
			err = batch.DeleteRange(startKey, endKey, nil)
		}
		isValid = iterator.SeekGE(slices.Concat(group, encodeNumbers(math.MaxUint64)))
	}
	return err
}
