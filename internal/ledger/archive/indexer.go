package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// flushInterval bounds how much of the history a restart scans again.
	flushInterval = time.Minute
	// historyRetryDelay spaces the scans while a snapshot from a peer replaces the history, or a record awaits repair.
	historyRetryDelay = 50 * time.Millisecond
	// maxBatchBytes of records end a batch, and so bound its memory. They hold about 180,000 transfers.
	maxBatchBytes = 64 << 20
)

// Run indexes the enqueued records until ctx ends, and then returns nil. It returns an error when storage fails.
func (a *Archive) Run(ctx context.Context) error {
	return a.callPebble(func() error { return a.runIndexer(ctx) })
}

func (a *Archive) runIndexer(ctx context.Context) error {
	flushTicker := time.NewTicker(flushInterval)
	defer flushTicker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-a.failures:
			return err
		case <-flushTicker.C:
			if _, err := a.database.AsyncFlush(); err != nil {
				return fmt.Errorf("flush archive: %w", err)
			}
		case <-a.queued:
			if err := a.indexPending(ctx); err != nil && ctx.Err() == nil {
				return fmt.Errorf("index the history: %w", err)
			}
		}
	}
}

func (a *Archive) indexPending(ctx context.Context) error {
	a.mutex.Lock()
	spans, targetCount := a.pending, a.targetCount
	// After a restart the archive is ahead of the history until the log is replayed.
	needsMatch := !a.isMatched && (a.isMatchDue || targetCount > a.progress.RecordCount)
	a.pending = nil
	a.mutex.Unlock()
	if needsMatch {
		var isKept bool
		if err := repeatUntilReadable(ctx, func() (err error) {
			isKept, err = a.matchHistory()
			return err
		}); err != nil {
			return err
		} else if !isKept {
			spans = []span{{end: targetCount}}
		}
	}
	return repeatUntilReadable(ctx, func() error { return a.indexSpans(ctx, spans) })
}

// repeatUntilReadable calls read until the history has the records and hashes that it needs.
func repeatUntilReadable(ctx context.Context, read func() error) error {
	for {
		err := read()
		if !errors.Is(err, historystore.ErrOutOfRange) && !errors.Is(err, historystore.ErrAwaitsRepair) {
			return err
		}
		if err := retry.Sleep(ctx, historyRetryDelay); err != nil {
			return err
		}
	}
}

// matchHistory empties the archive if the history is shorter or has another root. A failed read shows neither.
func (a *Archive) matchHistory() (isKept bool, err error) {
	current := a.getProgress()
	rootHash, err := a.config.History.GetRootHash(current.RecordCount)
	if err != nil && !errors.Is(err, historystore.ErrOutOfRange) {
		return false, err
	}
	if isKept = err == nil && rootHash == current.RootHash; !isKept {
		a.config.Logger.Warn("rebuilding the archive, which does not match the history", "record_count", current.RecordCount)
		if err := a.database.DeleteRange([]byte{0}, []byte{math.MaxUint8}, pebble.NoSync); err != nil {
			return false, err
		}
		current = progress{FormatVersion: formatVersion, Network: a.config.Network}
	}
	a.setProgress(current)
	return isKept, nil
}

func (a *Archive) indexSpans(ctx context.Context, spans []span) error {
	writer := recordWriter{archive: a, batch: a.database.NewBatch(), epochEndsMs: map[uint64]int64{}}
	defer writer.batch.Close()
	writer.progress = a.getProgress()
	for _, records := range spans {
		if writer.progress.RecordCount >= records.end {
			continue
		}
		err := a.config.History.ScanRecords(max(records.start, writer.progress.RecordCount), records.end, func(index uint64, record []byte) error {
			err := writer.addRecord(index, record)
			if err == nil && (writer.recordBytes >= maxBatchBytes || index+1 == spans[len(spans)-1].end) {
				err = a.commitBatch(&writer)
			}
			return errors.Join(err, ctx.Err())
		})
		if err != nil {
			clear(a.cachedBooks) // They include the records of the discarded batch.
			return err
		}
	}
	return nil
}

func decodeEvents(encoded []byte) ([]*apiv1.Event, error) {
	record, outcome := &apiv1.HistoryRecord{}, &apiv1.Outcome{}
	if err := record.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	err := outcome.UnmarshalVT(record.Outcome)
	return outcome.Events, err
}

// recordWriter builds the batch for consecutive records.
type recordWriter struct {
	archive     *Archive
	batch       *pebble.Batch
	recordIndex uint64
	// epochEndsMs holds the end of each epoch that the record settles.
	epochEndsMs map[uint64]int64
	progress    progress
	// recordBytes is the size of the batch's records.
	recordBytes  int
	changedBooks []*bookWriter
	chunkBuffer  []byte
	decoder      smallRecordDecoder
	// smallRecords hold the last events, which have no key yet.
	smallRecords span
	err          error
}

func (w *recordWriter) addRecord(index uint64, record []byte) error {
	w.recordIndex, w.progress.RecordCount, w.recordBytes = index, index+1, w.recordBytes+len(record)
	clear(w.epochEndsMs)
	timeMs, movements := w.decoder.decodeRecord(record)
	if len(movements) == 0 || w.smallRecords.end != index || index-w.smallRecords.start == smallRecordsPerKey {
		w.writeSmallRecords(index)
	}
	if len(movements) > 0 {
		w.smallRecords.end++
		w.progress.EventCount++
		w.addMovements(timeMs, movements, true)
		return w.err
	}
	w.addDeal(record)
	events, err := decodeEvents(record)
	for _, event := range events {
		w.addEvent(event)
	}
	return errors.Join(err, w.err)
}

// writeSmallRecords ends their span, and starts an empty one at nextIndex.
func (w *recordWriter) writeSmallRecords(nextIndex uint64) {
	if w.smallRecords.start < w.smallRecords.end {
		w.set(encodeKey(eventTable, w.progress.EventCount, w.smallRecords.start, w.smallRecords.end), nil)
	}
	w.smallRecords = span{nextIndex, nextIndex}
}

func (a *Archive) commitBatch(writer *recordWriter) (err error) {
	writer.writeSmallRecords(writer.progress.RecordCount)
	writer.writeChangedBooks()
	writer.recordBytes = 0
	if writer.progress.RootHash, err = a.config.History.GetRootHash(writer.progress.RecordCount); err != nil {
		return err
	}
	if writer.set(encodeKey(progressTable), writer.progress.encode()); writer.err != nil {
		return writer.err
	}
	if err := writer.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	writer.batch.Reset()
	if len(a.cachedBooks) > maxCachedBooks {
		clear(a.cachedBooks)
	}
	if err := a.pruneIndex(&writer.progress); err != nil {
		return err
	}
	a.setProgress(writer.progress)
	return nil
}

func (w *recordWriter) set(key, value []byte) {
	w.err = errors.Join(w.err, w.batch.Set(key, value, nil))
}

type marshaler interface{ MarshalVT() ([]byte, error) }

func (w *recordWriter) encodeMessage(message marshaler) []byte {
	encoded, err := message.MarshalVT()
	w.err = errors.Join(w.err, err)
	return encoded
}

func (w *recordWriter) setMessage(key []byte, message marshaler) {
	w.set(key, w.encodeMessage(message))
}

// addEvent removes the charges from a settlement event.
func (w *recordWriter) addEvent(event *apiv1.Event) {
	w.progress.EventCount++
	sequence := w.progress.EventCount
	switch kind := event.Kind.(type) {
	case *apiv1.Event_CaseClosed:
		w.addClosedCase(sequence, kind.CaseClosed)
	case *apiv1.Event_MembershipFrozen:
		w.set(encodeKey(membershipTable, kind.MembershipFrozen.GetEpoch()), encodeNumbers(sequence, w.recordIndex))
	case *apiv1.Event_EpochSettled:
		settlement := kind.EpochSettled
		w.set(encodeKey(settlementTable, settlement.Epoch), encodeNumbers(sequence, w.recordIndex))
		w.addSummary(settlement)
		w.addEarnings(settlement)
		w.addCharges(settlement)
		settlement.StreamChanges = nil
		settlement.Charges, w.progress.SettledEpoch, w.epochEndsMs[settlement.Epoch] = nil, settlement.Epoch, settlement.EpochEndMs
	case *apiv1.Event_MoneyMoved:
		w.addMovements(event.TimeMs, kind.MoneyMoved.Movements, false)
	case *apiv1.Event_Court:
		w.addCourtEvent(sequence, kind.Court)
	case *apiv1.Event_RecordsRemoved:
		w.addRemovedRecords(kind.RecordsRemoved)
	case *apiv1.Event_RulesActivated:
		if kind.RulesActivated.Version == 2 {
			w.progress.BooksStartMs = event.TimeMs
		}
		if version := kind.RulesActivated.Version; version >= figures.HistoryOnlyRulesVersion {
			w.set(encodeKey(activationTable, uint64(version)), encodeNumbers(kind.RulesActivated.Epoch, uint64(event.TimeMs)))
		}
	case *apiv1.Event_RelayChanged: // Rules 1 record no movement for a forfeit.
		if kind.RelayChanged.Status == apiv1.RelayStatus_RELAY_STATUS_EJECTED {
			w.set(encodeKey(forfeitTable, uint64(kind.RelayChanged.Id), w.progress.SettledEpoch+1), nil)
		}
	}
	w.setMessage(encodeKey(eventTable, sequence), event)
}

func (w *recordWriter) addClosedCase(sequence uint64, closed *apiv1.Case) {
	value := encodeNumbers(sequence, w.recordIndex, uint64(closed.Verdict))
	w.set(encodeKey(caseTable, closed.Id), value)
	w.set(encodeKey(caseByAccusedTable, uint64(closed.AccusedId), closed.Id), value)
	w.set(encodeKey(caseByVerdictTable, uint64(closed.Verdict), closed.Id), value)
	w.progress.ClosedCaseCount++
	w.progress.SlashedAmount += closed.SlashedAmount
	if court.IsEjection(closed.Verdict) {
		w.set(encodeKey(caseByVerdictTable, uint64(apiv1.Verdict_VERDICT_EJECTED), closed.Id), value)
		w.progress.EjectionCount++
	}
}

func (w *recordWriter) addSummary(settlement *apiv1.Settlement) {
	summary := &apiv1.EpochSummary{
		Epoch:              settlement.Epoch,
		EpochEndMs:         settlement.EpochEndMs,
		SettledAtMs:        settlement.SettledAtMs,
		TotalPaid:          settlement.TotalPaid,
		ChargedStreamCount: uint32(len(settlement.Charges)),
		Status:             settlement.Status,
		ClosedCaseCount:    w.progress.ClosedCaseCount,
		EjectionCount:      w.progress.EjectionCount,
		SlashedAmount:      w.progress.SlashedAmount,
		DeliveriesPerEpoch: settlement.DeliveriesPerEpoch,
		UnobservedMs:       settlement.UnobservedMs,
		Abridged:           settlement.Abridged,
	}
	if settlement.Status.GetRulesVersion() < 2 {
		summary.DeliveriesPerEpoch = settlement.Status.GetDeliveriesPerEpoch()
	}
	for _, payment := range settlement.Payments {
		if payment.Amount > 0 {
			summary.PaidRelayCount++
		}
	}
	for _, charge := range settlement.Charges {
		summary.TotalShortfall = protocol.AddSaturating(summary.TotalShortfall, charge.Shortfall)
	}
	w.setMessage(encodeKey(summaryTable, settlement.Epoch), summary)
	w.progress.ClosedCaseCount, w.progress.EjectionCount, w.progress.SlashedAmount = 0, 0, 0
}

func getOrCreate[Key comparable, Value any](values map[Key]*Value, key Key) *Value {
	if values[key] == nil {
		values[key] = new(Value)
	}
	return values[key]
}
