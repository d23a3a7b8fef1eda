package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/retry"
)

const (
	// flushInterval bounds how much of the history a restart scans again.
	flushInterval = time.Minute
	// historyRetryDelay spaces the scans while a snapshot from a peer replaces the history, or a record awaits repair.
	historyRetryDelay = 50 * time.Millisecond
	// maxBatchBytes ends a batch after the record that exceeds it.
	maxBatchBytes = 1 << 20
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
		if isKept, err := a.matchHistory(); err != nil {
			return err
		} else if !isKept {
			spans = []span{{end: targetCount}}
		}
	}
	for {
		err := a.indexSpans(ctx, spans)
		if !errors.Is(err, history.ErrOutOfRange) && !errors.Is(err, history.ErrAwaitsRepair) {
			return err
		}
		if err := retry.Sleep(ctx, historyRetryDelay); err != nil {
			return err
		}
	}
}

// matchHistory empties the archive unless it indexes a prefix of the history.
func (a *Archive) matchHistory() (isKept bool, err error) {
	current, _ := a.getProgress()
	rootHash, err := a.config.History.GetRootHash(current.RecordCount)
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
	writer := recordWriter{batch: a.database.NewBatch()}
	defer writer.batch.Close()
	writer.progress, _ = a.getProgress()
	for _, records := range spans {
		if writer.progress.RecordCount >= records.end {
			continue
		}
		err := a.config.History.ScanRecords(max(records.start, writer.progress.RecordCount), records.end, func(index uint64, record []byte) error {
			err := writer.addRecord(index, record)
			if err == nil && (writer.batch.Len() >= maxBatchBytes || index+1 == spans[len(spans)-1].end) {
				err = a.commitBatch(&writer)
			}
			return errors.Join(err, ctx.Err())
		})
		if err != nil {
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
	batch       *pebble.Batch
	recordIndex uint64
	progress    progress
	err         error
}

func (w *recordWriter) addRecord(index uint64, record []byte) error {
	events, err := decodeEvents(record)
	w.recordIndex, w.progress.RecordCount = index, index+1
	for _, event := range events {
		w.addEvent(event)
	}
	return errors.Join(err, w.err)
}

func (a *Archive) commitBatch(writer *recordWriter) (err error) {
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
	a.setProgress(writer.progress)
	return nil
}

func (w *recordWriter) set(key, value []byte) {
	w.err = errors.Join(w.err, w.batch.Set(key, value, nil))
}

func (w *recordWriter) setMessage(key []byte, message interface{ MarshalVT() ([]byte, error) }) {
	encoded, err := message.MarshalVT()
	w.err = errors.Join(w.err, err)
	w.set(key, encoded)
}

// addEvent removes the charges from a settlement event.
func (w *recordWriter) addEvent(event *apiv1.Event) {
	w.progress.EventCount++
	sequence := w.progress.EventCount
	switch kind := event.Kind.(type) {
	case *apiv1.Event_CaseClosed:
		w.addClosedCase(sequence, kind.CaseClosed)
	case *apiv1.Event_MembershipFrozen:
		w.set(encodeKey(membershipTable, kind.MembershipFrozen.GetEpoch()), encodeNumbers(sequence))
	case *apiv1.Event_EpochSettled:
		settlement := kind.EpochSettled
		w.set(encodeKey(settlementTable, settlement.Epoch), encodeNumbers(sequence, w.recordIndex))
		w.addSummary(settlement)
		w.addEarnings(settlement)
		w.addCharges(settlement)
		settlement.Charges = nil
	}
	w.setMessage(encodeKey(eventTable, sequence), event)
}

func (w *recordWriter) addClosedCase(sequence uint64, closed *apiv1.Case) {
	value := encodeNumbers(sequence, uint64(closed.Verdict))
	w.set(encodeKey(caseTable, closed.Id), value)
	w.set(encodeKey(caseByAccusedTable, uint64(closed.AccusedId), closed.Id), value)
	w.set(encodeKey(caseByVerdictTable, uint64(closed.Verdict), closed.Id), value)
	w.progress.ClosedCaseCount++
	w.progress.SlashedAmount += closed.SlashedAmount
	if closed.Verdict == apiv1.Verdict_VERDICT_EJECTED || closed.Verdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED {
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
	}
	for _, payment := range settlement.Payments {
		if payment.Amount > 0 {
			summary.PaidRelayCount++
		}
	}
	for _, charge := range settlement.Charges {
		summary.TotalShortfall += charge.Shortfall
	}
	w.setMessage(encodeKey(summaryTable, settlement.Epoch), summary)
	w.progress.ClosedCaseCount, w.progress.EjectionCount, w.progress.SlashedAmount = 0, 0, 0
}

func (w *recordWriter) addEarnings(settlement *apiv1.Settlement) {
	earnings := make(map[uint32]*apiv1.Earning, len(settlement.Payments))
	groups := map[uint32]*apiv1.ListEarningsResponse{}
	for _, payment := range settlement.Payments {
		earning := &apiv1.Earning{Epoch: settlement.Epoch, Payment: payment}
		earnings[payment.RelayId] = earning
		group := getOrCreate(groups, payment.RelayId/relaysPerValue)
		group.Earnings = append(group.Earnings, earning)
	}
	for _, charge := range settlement.Charges {
		for index, relayID := range charge.RelayIds {
			if earning := earnings[relayID]; earning != nil {
				earning.StreamIds = append(earning.StreamIds, charge.StreamId)
				earning.StreamAmounts = append(earning.StreamAmounts, charge.RelayAmounts[index])
			}
		}
	}
	for groupIndex, group := range groups {
		w.setMessage(encodeKey(earningTable, uint64(groupIndex), settlement.Epoch), group)
	}
}

func (w *recordWriter) addCharges(settlement *apiv1.Settlement) {
	type groupKey struct{ sponsorID, groupIndex uint32 }
	groups := map[groupKey]*apiv1.Settlement{}
	for _, charge := range settlement.Charges {
		group := getOrCreate(groups, groupKey{charge.SponsorId, charge.StreamId / streamsPerValue})
		group.Charges = append(group.Charges, charge)
	}
	for key, group := range groups {
		w.setMessage(encodeKey(chargeTable, uint64(key.sponsorID), settlement.Epoch, uint64(key.groupIndex)), group)
	}
}

func getOrCreate[Key comparable, Value any](values map[Key]*Value, key Key) *Value {
	if values[key] == nil {
		values[key] = new(Value)
	}
	return values[key]
}
