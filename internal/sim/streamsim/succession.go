package streamsim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// ErrOpenRun is the violation of a publisher that exits by itself, and leaves a run that seems able to confirm.
var ErrOpenRun = errors.New("has exited without finishing its run")

// checkRunFinished precedes the exit of a publisher that has ended its run.
func (p *publisher) checkRunFinished() error {
	run := runlog.FindRun(p.ledger.log, uint64(p.id))
	if run == nil || runlog.IsFinished(run) || p.hasLedgerFailed || !p.core.IsEndStored() || slices.ContainsFunc(p.record.restoreTimes, p.startedAt.Add(-1).Before) ||
		p.keyIndex != p.ledger.keyIndex && !runlog.IsFormerKeyOf(p.ledger.log, publisherKeys[p.keyIndex].Public().Bytes(), run) {
		return nil
	}
	return fmt.Errorf("seed %d: run %d %w", p.Seed, p.id, ErrOpenRun)
}

// checkStartAfterOverlap follows a history. Once no run can confirm, a new subscription has no gap, although the last frame is overlapping.
func (w *world) checkStartAfterOverlap() error {
	w.endAllRuns()
	crashed := w.startPublisher(0)
	w.advanceTime(2 * roundLength)
	w.trace("run %d crashes", crashed.id)
	crashed.exit()
	successor := w.startPublisher(1)
	w.advanceTime(roundLength)
	successor.publishMessage()
	if w.endAllRuns(); w.isOneIn(2) {
		w.declareDeadRuns()
	} else {
		w.advanceTime(maxOffline + 2*roundLength)
	}
	w.addSubscriber()
	w.advanceTime(settlingTime)
	for _, seen := range w.subscribers[len(w.subscribers)-1].consumer.reports {
		if seen.runID == 0 {
			return fmt.Errorf("seed %d: %w: (%s, %s]", w.Seed, ErrNeedlessGap, formatSequence(seen.after), formatSequence(seen.until))
		}
	}
	return nil
}

// injectSuccessionEvent has no fault but the order of starts.
func (w *world) injectSuccessionEvent() {
	idleIndex := slices.IndexFunc(w.hosts[:], func(h host) bool { return h.publisher == nil })
	switch choice := w.random.IntN(12); {
	case choice < 2:
		for index := range w.hosts {
			if w.hosts[index].publisher == nil {
				w.startPublisher(index)
				w.advanceTime(w.drawDuration(50 * time.Millisecond))
			}
		}
	case choice == 2 && idleIndex >= 0 && w.ledger.keyCount < maxKeyCount: // A wildcard of the next key has been running from the start.
		w.replaceKey()
		w.hosts[idleIndex].requestedAt = startTime
		w.startPublisher(idleIndex)
		w.hosts[idleIndex].requestedAt = time.Time{}
		w.advanceTime(4 * time.Second)
	case choice == 3:
		w.endAllRuns()
		short := w.startPublisher(0)
		w.advanceTime(pollInterval)
		short.publishMessage()
		w.endAllRuns()
		w.recreateStream()
		w.startPublisher(0)
	case choice < 7:
		w.changeSubscribers()
	}
}

func (w *world) endAllRuns() {
	for slices.ContainsFunc(w.hosts[:], func(h host) bool { return h.publisher != nil }) {
		for index := range w.hosts {
			if running := w.hosts[index].publisher; running != nil {
				running.endRun()
			}
		}
		w.advanceTime(pollInterval / 5)
	}
}

// recreateStream gives the name to a new stream, on which each subscriber continues after its cursor, as a watchlist does.
func (w *world) recreateStream() {
	l := &w.ledger
	if l.log = runlog.NewSuccessorLog(w.changeLedger()); l.log == nil || w.Bug == RecreatedLogIsEmpty {
		l.log = new(apiv1.RunLog)
	}
	w.trace("ledger: the name has a new stream")
	for _, confirmed := range w.record.confirmed {
		w.record.formerStreamEnd = max(w.record.formerStreamEnd, confirmed.sequence)
	}
	for _, replaced := range w.relays {
		replaced.view = l.view
		replaced.forgetStream()
	}
	for _, follower := range w.subscribers {
		if c := &follower.consumer; c.startedAt.IsZero() {
			c.isLatest = false
			follower.subscribe(subscribercore.Mode{Start: subscribercore.StartNew})
		} else {
			follower.subscribe(subscribercore.Mode{Start: subscribercore.StartAfter, After: max(c.lastDelivered, c.start)})
		}
	}
}
