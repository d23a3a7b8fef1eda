package member

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// largeTimeStep is the step of the ledger's time that, if it is wrong, expires every new transaction.
	largeTimeStep = transaction.DefaultLifetime
	// maxClockDispute lets time synchronization or an operator correct the hosts. A long outage after which one clock is
	// slow looks exactly like a majority that starts with its clocks ahead, so the wait must end.
	maxClockDispute = 10 * time.Minute
)

// clockDispute delays a large forward step of the ledger's time, which cannot be undone, until no member contradicts it.
// A node that has just started has no earlier reading of its own clock, so limitedClock cannot limit that step.
type clockDispute struct {
	hasStep bool
	// stepSeenAt is the uptime at which a majority's clocks were first a large step ahead of the ledger.
	stepSeenAt time.Duration
}

// update reports whether seals must wait. clocks ascend, and are those of the running members. A member that does not report is
// awaited for reportTimeout. A clock that is behind the ledger's time by more than that is wrong in any case.
func (d *clockDispute) update(ledgerTime protocol.Timestamp, clocks []protocol.Timestamp, memberCount int, uptime, reportTimeout time.Duration) bool {
	majority := memberCount/2 + 1
	if len(clocks) < majority || clocks[len(clocks)-majority].Sub(ledgerTime) <= largeTimeStep {
		d.hasStep = false
		return false
	}
	if !d.hasStep {
		d.hasStep, d.stepSeenAt = true, uptime
	}
	contradictsStep := func(clock protocol.Timestamp) bool {
		return ledgerTime.Sub(clock) <= reportTimeout && clocks[len(clocks)-majority].Sub(clock) > largeTimeStep
	}
	waited := uptime - d.stepSeenAt
	return len(clocks) < memberCount && waited < reportTimeout || slices.ContainsFunc(clocks, contradictsStep) && waited < maxClockDispute
}
