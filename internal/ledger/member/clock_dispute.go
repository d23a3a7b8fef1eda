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
	// slow looks exactly like a majority that starts with its clocks ahead, so a dissent that may be one party's must end.
	maxClockDispute = 10 * time.Minute
	// maxColludingShare is the threat model's bound on the stake of a cartel.
	maxColludingShare = 0.15
)

// clockDispute delays a large forward step of the ledger's time, which cannot be undone, until neither a member nor the
// relays contradict it. A node that has just started has no earlier reading of its own clock, so limitedClock cannot limit
// that step.
type clockDispute struct {
	// reportTimeout is how long a silent member is awaited, and keepaliveTimeout the same for relays.
	reportTimeout, keepaliveTimeout time.Duration
	ignoresRelays                   bool

	hasStep bool
	// stepSeenAt is the uptime at which a majority's clocks were first a large step ahead of the ledger.
	stepSeenAt time.Duration
	relays     relayClocks
}

// update reports whether seals must wait. clocks ascend, and are those of the running members. A clock that is behind the
// ledger's time by more than reportTimeout is wrong in any case.
func (d *clockDispute) update(input Input, clocks []protocol.Timestamp) bool {
	majority, ledgerTime := len(input.VoterIDs)/2+1, input.View.Time
	if len(clocks) < majority || clocks[len(clocks)-majority].Sub(ledgerTime) <= largeTimeStep {
		d.hasStep, d.relays = false, nil
		return false
	}
	if !d.hasStep {
		d.hasStep, d.stepSeenAt, d.relays = true, input.Uptime, relayClocks{}
	}
	contradictsStep := func(clock protocol.Timestamp) bool {
		return ledgerTime.Sub(clock) <= d.reportTimeout && clocks[len(clocks)-majority].Sub(clock) > largeTimeStep
	}
	waited := input.Uptime - d.stepSeenAt
	if len(clocks) < len(input.VoterIDs) && waited < d.reportTimeout || slices.ContainsFunc(clocks, contradictsStep) && waited < maxClockDispute {
		return true
	}
	if d.ignoresRelays || input.TotalStake == 0 {
		return false
	}
	// Colluders are a minority of any half of the stake, so they gain nothing by answering first.
	heardStake, dissentingStake := d.relays.sumStake(input.Uptime, input.Uptime-d.keepaliveTimeout, contradictsStep)
	if heardStake <= input.TotalStake/2 && waited < d.keepaliveTimeout {
		return true
	}
	mayAllCollude := float64(dissentingStake) <= maxColludingShare*float64(input.TotalStake)
	return dissentingStake > heardStake/2 && (!mayAllCollude || waited < maxClockDispute)
}
