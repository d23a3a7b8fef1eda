package streamsim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// ErrNoOfflineDelivery is the violation of a publisher that starts without the ledger.
var ErrNoOfflineDelivery = errors.New("no delivery in a ledger outage")

// checkStartInOutage follows a history whose faults have ended. A publisher that starts without the ledger must reach every subscriber,
// also if the relays have forgotten the stream, and must be confirmed once the ledger returns.
func (w *world) checkStartInOutage() error {
	w.hosts[0].view, w.ledger.isDown = w.ledger.view, true
	w.trace("ledger: down is true")
	for index := range w.hosts {
		if running := w.hosts[index].publisher; running != nil {
			w.trace("run %d crashes", running.id)
			running.exit()
		}
	}
	if w.isOneIn(2) {
		w.restartRelays()
	}
	started := w.startPublisher(0)
	w.advanceTime(4 * time.Second)
	if started.publishMessage(); len(started.pending) == 0 {
		return fmt.Errorf("seed %d: %w: run %d accepts no message", w.Seed, ErrNoOfflineDelivery, started.id)
	}
	published := started.pending[0]
	if !w.waitForDelivery(published) {
		return fmt.Errorf("seed %d: %w of %s", w.Seed, ErrNoOfflineDelivery, formatSequence(published.sequence))
	}
	w.ledger.isDown = false
	w.trace("ledger: down is false")
	if w.advanceTime(settlingTime); !slices.Contains(w.record.confirmed, published) {
		return fmt.Errorf("seed %d: %w: %s is not confirmed after the outage", w.Seed, ErrNoProgress, formatSequence(published.sequence))
	}
	_, err := w.checkRecord()
	return err
}

// checkLostStandby follows a history whose faults have ended. Only the subscribers then remember a provisional run, and the
// running publisher must number above them.
func (w *world) checkLostStandby() error {
	hostIndex := slices.IndexFunc(w.hosts[:], func(h host) bool { return h.publisher == nil })
	if hostIndex < 0 {
		return nil
	}
	w.hosts[hostIndex].view, w.ledger.isDown = w.ledger.view, true
	w.trace("ledger: down is true")
	standby := w.startPublisher(hostIndex)
	w.advanceTime(3 * time.Second)
	standby.publishMessage()
	w.advanceTime(time.Second)
	w.trace("run %d crashes", standby.id)
	standby.exit()
	w.restartRelays()
	w.ledger.isDown = false
	w.trace("ledger: down is false")
	// A liar's cursors can delay the renumbering for half of the retention time.
	for deadline := w.now.Add(wire.GetRetentionTime(epochLength)); w.now.Before(deadline); {
		running := w.ensurePublisher()
		w.advanceTime(settlingTime)
		running.publishMessage()
		if len(running.pending) > 0 && w.waitForDelivery(running.pending[len(running.pending)-1]) {
			_, err := w.checkRecord()
			return err
		}
	}
	return fmt.Errorf("seed %d: %w: a subscriber stays above the running publisher", w.Seed, ErrNoProgress)
}

// waitForDelivery reports whether every open subscription has received published within settlingTime. A gap does not count.
func (w *world) waitForDelivery(published *message) bool {
	w.advanceTime(settlingTime)
	isDelivery := func(seen report) bool { return seen.runID == published.runID && seen.until >= published.sequence }
	return !slices.ContainsFunc(w.subscribers, func(checked *subscriber) bool {
		return checked.consumer.endedAt.IsZero() && !slices.ContainsFunc(checked.consumer.reports, isDelivery)
	})
}

func (w *world) restartRelays() {
	w.trace("every relay restarts")
	for _, restarted := range w.relays {
		restarted.forgetStream()
	}
}
