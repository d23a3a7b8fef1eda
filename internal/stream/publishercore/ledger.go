package publishercore

import (
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// RenewalInterval is how often the driver reads the logs of all of its streams, without Actions.NeedsLedger.
	RenewalInterval = 30 * time.Second
	// renumberingDelay lets a provisional standby register before the running publisher numbers above it.
	renumberingDelay = ProgressTimeout
)

// LedgerRead is the answer to a linearizable query of the stream's RunLog.
type LedgerRead struct {
	// SentAt is when the driver started the query, and Time is the ledger's.
	SentAt     time.Time
	Time       protocol.Timestamp
	Log        *apiv1.RunLog
	MaxOffline time.Duration
	// IsPublisher is false if the stream is closed or has another key. The driver stops it when its routes show that.
	IsPublisher bool
}

func (r LedgerRead) getNextGeneration() wire.Generation {
	return max(wire.Generation(r.Log.GetGeneration())+1, wire.GetMinGeneration(r.Time.Time()))
}

func (s *Stream) requestLedger() { s.run.readAt, s.actions.NeedsLedger = time.Time{}, true }

// GetRunUpdate returns what the driver submits before its next read, or nil.
func (s *Stream) GetRunUpdate() *apiv1.RunUpdate {
	r, update := &s.run, &apiv1.RunUpdate{StreamId: uint32(s.config.Stream)}
	if s.phase != phaseStopped && r.start != nil {
		update.Start, update.Ends = r.start, s.listRelayEnds()
	}
	if r.end != nil && !r.isEndRecorded && (r.registered != 0 || update.Start != nil) {
		update.Ends, r.hasSubmittedEnd = append(update.Ends, &apiv1.EndedRun{Id: uint64(s.config.RunID), End: r.end}), true
	}
	if update.Start == nil && len(update.Ends) == 0 {
		return nil
	}
	return update
}

// HandleLedgerFailure reports that a request has timed out or failed.
func (s *Stream) HandleLedgerFailure(now time.Time) {
	s.run.hasLedgerFailed, s.run.blockedSince, s.run.relaysAskedAt, s.run.readAt = true, time.Time{}, time.Time{}, time.Time{}
	for _, feed := range s.feeds {
		if s.isBlockedWithoutLedger(now, feed) {
			s.continueProvisionally(now, feed.proof.GetRun().Generation)
		}
	}
	s.reviewFeeds(now)
}

// HandleRunLog takes a read that started after the last GetRunUpdate had been answered.
func (s *Stream) HandleRunLog(now time.Time, read LedgerRead) {
	r := &s.run
	s.applyLease(now)
	wasRefused := r.start != nil && read.Log.GetGeneration() == r.start.KnownGeneration
	r.read, r.hasLedgerFailed, r.start, r.readAt = read, false, nil, read.SentAt.Add(read.MaxOffline/4)
	own := runlog.FindRun(read.Log, uint64(s.config.RunID))
	if own != nil {
		r.registered = wire.Generation(own.Generation)
	}
	switch reason := s.findTakeover(now, own); {
	case reason != "" && read.IsPublisher && s.phase < phaseEnding:
		s.stopAsSuperseded(reason)
	case reason != "":
	case own != nil && own == runlog.GetLastRun(read.Log):
		s.continueRun(now)
	case read.IsPublisher:
		s.registerRun(now)
	}
	if wasRefused && r.start != nil { // A repetition at once would be refused too.
		r.readAt, s.actions.NeedsLedger = now.Add(maintenanceInterval), false
	}
	s.reviewEnd(own)
	s.reviewFeeds(now)
}

// findTakeover returns why the run may not go on, or "".
func (s *Stream) findTakeover(now time.Time, own *apiv1.Run) string {
	r, runs, last := &s.run, s.run.read.Log.GetRuns(), runlog.GetLastRun(s.run.read.Log)
	generation := uint64(cmp.Or(r.registered, r.provisional))
	isLater := func(run *apiv1.Run) bool { return run != own && run.Id != 0 && run.Generation >= generation }
	switch {
	case generation != 0 && slices.ContainsFunc(runs, isLater):
		return "the ledger has registered a later run"
	case own.GetStopped():
		return "the sponsor has declared this publisher dead"
	case s.config.LockID != 0 && last.GetLockId() == s.config.LockID: // An earlier run of this publisher, whose end is under way.
	case wire.Generation(last.GetGeneration()) < s.config.Verifier.GetFirstGeneration(): // A replaced key cannot keep the stream.
	case r.registered == 0 && last.GetId() != 0 && !runlog.IsFinished(last) && s.followsOwnStart(now, time.UnixMilli(last.StartedAtMs)):
		return "it started later"
	}
	return ""
}

// registerRun handles a log that lacks the run, or has a restore after it.
func (s *Stream) registerRun(now time.Time) {
	r := &s.run
	r.isInterrupted = s.signer != nil && (r.isInterrupted || r.registered != 0 || uint64(r.provisional) <= r.read.Log.GetGeneration())
	switch {
	case s.phase == phaseStarting:
		r.proposed = 0 // advanceStart proposes again.
	case s.phase == phaseStopped:
	case !r.isInterrupted:
		s.proposeGeneration(now, r.provisional)
	case s.phase == phaseRunning && !s.awaitsRelayRuns(now) && !s.awaitsStandby(now, s.findBlockingGeneration(now)):
		s.proposeGeneration(now, max(r.read.getNextGeneration(), s.getGeneration()+1))
	}
}

// awaitsRelayRuns sends a heartbeat unless the relays have just answered, and schedules a read until they do. They tell an idle
// publisher of a standby only in answer to a frame.
func (s *Stream) awaitsRelayRuns(now time.Time) bool {
	r := &s.run
	isOutdated := func(feed *feed) bool {
		return feed.state != feedDisconnected && now.Sub(feed.ackedAt) >= minorityTimeout
	}
	if s.countFeeds(isOutdated) == 0 || !r.relaysAskedAt.IsZero() && now.Sub(r.relaysAskedAt) >= minorityTimeout {
		return false
	}
	if r.relaysAskedAt.IsZero() {
		r.relaysAskedAt = now
		s.broadcastStatement(now, nil)
	}
	s.scheduleRead(now.Add(maintenanceInterval))
	return true
}

// continueRun handles a log whose last run is this one.
func (s *Stream) continueRun(now time.Time) {
	r, c, runs := &s.run, &s.confirmation, s.run.read.Log.Runs
	if !slices.ContainsFunc(runs[:len(runs)-1], func(run *apiv1.Run) bool { return runlog.MayConfirm(run, r.read.Time) }) {
		r.overlappingSince = time.Time{}
	} else { // A live predecessor ends its run as soon as a relay shows it this one.
		r.overlappingSince = cmp.Or(r.overlappingSince, now)
		s.scheduleRead(now.Add(max(maintenanceInterval, now.Sub(r.overlappingSince))))
	}
	if r.isInterrupted && c.leased < c.published {
		s.recordDiscard(c.leased, "the ledger was restored from a backup")
	}
	switch {
	case s.signer == nil:
		s.followPredecessor(now, runlog.GetLastRun(&apiv1.RunLog{Runs: runs[:len(runs)-1]}))
	case r.registered > s.getGeneration() && s.phase == phaseRunning:
		r.provisional, r.blockedSince = 0, time.Time{}
		s.delayCursors(now)
		s.continueInGeneration(now, r.registered, r.isInterrupted)
	case r.registered >= s.getGeneration():
		r.provisional = 0
	case r.registered >= r.provisional:
		r.provisional = s.getGeneration()
	}
	r.isInterrupted, r.relaysAskedAt, r.lease = false, time.Time{}, newLease(r.read)
	if s.phase == phaseRunning {
		s.updateFlags(now)
	}
	switch {
	case !r.read.IsPublisher || s.phase == phaseStopped:
	case r.provisional != 0:
		s.proposeGeneration(now, r.provisional)
	case s.phase == phaseRunning:
		s.reviewNumbering(now)
	}
}

// followPredecessor starts the first generation. predecessor is nil in a stream's first run.
func (s *Stream) followPredecessor(now time.Time, predecessor *apiv1.Run) {
	r, end, phase := &s.run, predecessor.GetEnd(), s.phase
	previous, uncertainBefore := protocol.Sequence(end.GetLastSequence()), wire.Generation(end.GetUncertainBefore())
	if predecessor != nil && end == nil {
		previous, uncertainBefore = s.findHeadBelow(r.registered), r.registered
	}
	s.inheritRate(end)
	if s.startGeneration(now, r.registered, previous, uncertainBefore); phase == phaseStopped { // Its start was in flight.
		s.phase = phaseStopped
		s.requestEnd()
	}
}

// reviewNumbering proposes a higher generation for a run that is half full, or that a relay or its subscriber is above.
func (s *Stream) reviewNumbering(now time.Time) {
	r, blocking := &s.run, s.findBlockingGeneration(now)
	generation := min(max(r.read.getNextGeneration(), blocking+1), runlog.GetMaxGeneration(r.read.Time))
	if s.countMessages() >= s.config.MaxRunLength/2 || !s.awaitsStandby(now, blocking) && blocking != 0 {
		s.proposeGeneration(now, generation)
	}
}

// awaitsStandby reports whether the run must leave the one with the blocking generation more time to register, and then schedules a read.
func (s *Stream) awaitsStandby(now time.Time, blocking wire.Generation) bool {
	r := &s.run
	if blocking == 0 {
		r.blockedSince = time.Time{}
		return false
	}
	r.blockedSince = cmp.Or(r.blockedSince, now)
	dueAt := r.blockedSince.Add(renumberingDelay)
	if now.Before(dueAt) {
		s.scheduleRead(dueAt)
	}
	return now.Before(dueAt)
}

func (s *Stream) scheduleRead(dueAt time.Time) {
	if r := &s.run; !r.readAt.IsZero() && dueAt.Before(r.readAt) {
		r.readAt = dueAt
	}
}

func (s *Stream) proposeGeneration(now time.Time, generation wire.Generation) {
	r := &s.run
	if known := r.read.Log.GetGeneration(); uint64(generation) <= known || generation > runlog.GetMaxGeneration(r.read.Time) {
		s.scheduleRead(now.Add(maintenanceInterval)) // The ledger's time must advance first.
		return
	}
	r.start = &apiv1.RunStart{
		Id: uint64(s.config.RunID), Generation: uint64(generation), KnownGeneration: r.read.Log.GetGeneration(), LockId: s.config.LockID,
		StartedAtMs: s.getStartTime(now).UnixMilli(),
	}
	r.proposed = max(r.proposed, generation)
	s.requestLedger()
}

// reviewEnd submits the end once the log has the run. The ledger's refusal of it is final.
func (s *Stream) reviewEnd(own *apiv1.Run) {
	switch r := &s.run; {
	case r.end == nil || r.isEndRecorded:
	case own == nil && s.phase == phaseEnding && r.read.IsPublisher && uint64(r.provisional) > r.read.Log.GetGeneration() && !r.isInterrupted:
		r.hasSubmittedEnd = false // It goes with the start.
	case own == nil || own.End != nil || r.hasSubmittedEnd:
		r.isEndRecorded = true
	default:
		s.requestLedger()
	}
}
