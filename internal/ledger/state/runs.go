package state

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// minOfflineMs outlasts an election of the ledger's leader, and maxOfflineMs is 30 days.
	minOfflineMs = 5_000
	maxOfflineMs = 30 * 24 * 3600 * 1000
	// maxEndsPerUpdate covers a run and its predecessor.
	maxEndsPerUpdate = 2
	// unitsPerRunUpdate is the size of the largest update of one log, in fee units.
	unitsPerRunUpdate = 2
	// runStatusRulesVersion adds StreamRoute.run_status, continues the generations of a name, and lets a restore's run last.
	runStatusRulesVersion = 5
	// A restore skips MaxStreamCount stream IDs, and one more for each msPerSkippedID that it loses, up to maxSkippedID. The
	// second part separates two restores of one backup.
	msPerSkippedID = 10
	maxSkippedID   = math.MaxUint32 / 2
)

func (s *State) hasRunLogs() bool { return s.rules.version >= runlog.RulesVersion }

func validateRunUpdates(updates []*apiv1.RunUpdate) error {
	if err := checkBatchSize("updates", len(updates)); err != nil {
		return err
	}
	for index, update := range updates {
		if index > 0 && update.GetStreamId() <= updates[index-1].GetStreamId() {
			return transaction.Reject(transaction.Malformed, "updates[%d] has stream_id %d, expected more than %d", index, update.GetStreamId(), updates[index-1].GetStreamId())
		}
		if count := len(update.GetEnds()); count > maxEndsPerUpdate {
			return transaction.Reject(transaction.LimitExceeded, "updates[%d] has %d ends, limit is %d", index, count, maxEndsPerUpdate)
		}
	}
	return nil
}

func (s *State) updateRuns(signer identity.PublicKey, updates []*apiv1.RunUpdate) error {
	if err := validateRunUpdates(updates); err != nil {
		return err
	}
	for _, update := range updates {
		if log := s.computeRunLog(signer, update); log != nil {
			updated := lookUp(s.streams, update.StreamId)
			s.changeRunLog(updated, func() { updated.RunLog = log })
		}
	}
	return nil
}

// computeRunLog returns the stream's log after update, or nil if that changes nothing.
func (s *State) computeRunLog(signer identity.PublicKey, update *apiv1.RunUpdate) *apiv1.RunLog {
	updated := lookUp(s.streams, update.GetStreamId())
	if updated == nil {
		return nil
	}
	log, isPublisher := cmp.Or(updated.RunLog.CloneVT(), new(apiv1.RunLog)), updated.getPublisherKey() == signer
	hasChanged := isPublisher && updated.isOpen() && runlog.StartRun(log, update.Start, s.GetTime(), runlog.GetMaxOfflineMs(updated.Record.Settings))
	for _, ended := range update.Ends {
		if isPublisher || runlog.IsFormerKeyOf(log, signer[:], runlog.FindRun(log, ended.GetId())) {
			hasChanged = runlog.EndRun(log, ended) || hasChanged
		}
	}
	if bytes.Equal(lookUp(s.sponsors, updated.Record.SponsorId).Key, signer[:]) {
		hasChanged = runlog.StopRuns(log, update.StoppedThroughGeneration) || hasChanged
	}
	if !hasChanged {
		return nil
	}
	return log
}

// isFreeRunUpdate selects an UpdateRuns that changes a log for every two fee units beyond the first, which fit a start and two
// ends. Generations bound a stream to 16 starts a second, and each run ends once.
func (s *State) isFreeRunUpdate(checked transaction.Checked) bool {
	updates, unpaidCount := checked.Body.GetUpdateRuns().GetUpdates(), checked.CountFeeUnits()
	if len(updates) == 0 || validateRunUpdates(updates) != nil {
		return false
	}
	for _, update := range updates {
		if s.computeRunLog(checked.Signer, update) == nil {
			continue
		}
		if unpaidCount <= 1+unitsPerRunUpdate {
			return true
		}
		unpaidCount -= unitsPerRunUpdate
	}
	return false
}

// mayEndRuns includes a publisher key that has been replaced on all of its streams.
func (s *State) mayEndRuns(key identity.PublicKey) bool {
	return s.hasRunLogs() && s.publishers[key] != nil
}

// changeRunLog calls change, which modifies the stream's log.
func (s *State) changeRunLog(changed *stream, change func()) {
	previous := s.getRunStatus(changed)
	change()
	if s.indexRunLog(changed); !s.getRunStatus(changed).EqualVT(previous) {
		s.markRouteChanged(changed)
	}
}

// getRunStatus returns StreamRoute.run_status.
func (s *State) getRunStatus(found *stream) *apiv1.RunStatus {
	if s.rules.version < runStatusRulesVersion || !found.isOpen() {
		return nil
	}
	return runlog.GetStatus(found.RunLog)
}

// activateRunStatus converts a state of rules 4.
func (s *State) activateRunStatus() {
	for _, live := range s.liveStreams {
		if s.getRunStatus(live) != nil {
			s.markRouteChanged(live)
		}
	}
}

// continueRunLog takes a new stream, and the last one of its name.
func (s *State) continueRunLog(opened, predecessor *stream) {
	if s.rules.version >= runStatusRulesVersion {
		opened.RunLog = runlog.NewSuccessorLog(predecessor.RunLog)
	}
}

func (s *State) indexRunLog(indexed *stream) {
	if runlog.NeedsSeal(indexed.RunLog) {
		s.undatedRunLogs.add(indexed.getID())
	}
}

// dateSupersededRuns takes the seal's own time, which the ledger's reaches only after several seals that settle an outage.
// A node can still renew a lease from the state before that seal until it is too old, and a seal can lead the clocks by under a grace.
func (s *State) dateSupersededRuns(now protocol.Timestamp) {
	lastRenewal := max(now, s.GetTime()).Add(genesis.GetMaxStateAge(s.parameters) + genesis.GetPresenceGrace(s.parameters))
	for _, id := range s.undatedRunLogs.getSorted() {
		dated := lookUp(s.streams, id)
		s.changeRunLog(dated, func() { runlog.DateSupersededRuns(dated.RunLog, lastRenewal) })
	}
	clear(s.undatedRunLogs)
}

func (t *stream) ensureRunLog() *apiv1.RunLog {
	t.RunLog = cmp.Or(t.RunLog, new(apiv1.RunLog))
	return t.RunLog
}

func (t *stream) setMaxOffline(maxOfflineMs int64) {
	t.Record.Settings.MaxOfflineMs = maxOfflineMs
	runlog.RaiseMaxOffline(t.RunLog, runlog.GetMaxOfflineMs(t.Record.Settings))
}

func (s *State) recordFormerPublisher(changed *stream) {
	if s.hasRunLogs() {
		runlog.RecordFormerPublisher(changed.ensureRunLog(), changed.Record.PreviousPublisherKey, s.GetTime())
	}
}

// RecordRestore notes that the history continues from a backup, which may lack runs that still confirm messages.
func (s *State) RecordRestore(restoredAt protocol.Timestamp) {
	if !s.hasRunLogs() {
		return
	}
	if s.header.RestoredAtMs = int64(restoredAt); s.rules.version >= runStatusRulesVersion {
		s.skipLostStreamIDs(restoredAt)
	}
	for _, live := range s.liveStreams {
		s.changeRunLog(live, func() {
			s.addForgottenRuns(live)
			if last := runlog.GetLastRun(live.RunLog); s.rules.version >= runStatusRulesVersion && last != nil && last.Id == 0 {
				last.MaxOfflineMs = maxOfflineMs // The lost history may have raised the setting.
			}
		})
	}
}

// skipLostStreamIDs keeps a new stream from taking the ID of a lost one, whose publisher could then confirm messages at its relays.
func (s *State) skipLostStreamIDs(restoredAt protocol.Timestamp) {
	skippedCount := MaxStreamCount + max(0, int64(restoredAt)-s.header.TimeMs)/msPerSkippedID
	s.streams.lastID = max(s.streams.lastID, uint32(min(int64(s.streams.lastID)+skippedCount, maxSkippedID)))
	s.header.LastStreamId = s.streams.lastID
}

// addForgottenRuns also applies to a stream that is created soon after a restore. The lost history may have had one with the
// same name, whose subscribers need a gap.
func (s *State) addForgottenRuns(restored *stream) {
	restoredAt, maxOfflineMs := s.header.RestoredAtMs, runlog.GetMaxOfflineMs(restored.Record.Settings)
	if restored.isOpen() && restoredAt != 0 && s.header.TimeMs < restoredAt+maxOfflineMs {
		runlog.RecordRestore(restored.ensureRunLog(), protocol.Timestamp(restoredAt), maxOfflineMs)
		s.indexRunLog(restored)
	}
}

// getLastRun returns StreamRoute.last_run.
func (s *State) getLastRun(closed *stream) *apiv1.Run {
	if !s.hasRunLogs() {
		return nil
	}
	last := cmp.Or(runlog.GetLastRun(closed.RunLog).CloneVT(), &apiv1.Run{End: new(apiv1.RunEnd)})
	if last.End != nil {
		last.End.HeadProof = nil
	}
	return last
}

// GetStreamRuns returns an empty message for an unknown ID.
func (s *State) GetStreamRuns(id protocol.StreamID) *apiv1.StreamRuns {
	found := lookUp(s.streams, id)
	if found == nil {
		return new(apiv1.StreamRuns)
	}
	settings := found.Record.Settings
	runs := &apiv1.StreamRuns{Name: settings.Name, MaxOfflineMs: runlog.GetMaxOfflineMs(settings), Log: found.RunLog.CloneVT()}
	if found.isOpen() {
		runs.PublisherKey = slices.Clone(settings.PublisherKey)
	}
	return runs
}
