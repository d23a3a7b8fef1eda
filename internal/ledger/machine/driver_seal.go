package machine

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// maxUnrevealedRounds pauses regular seals while the beacon cannot sign, so that deadlines, which count
	// rounds, do not pass meanwhile. Seals at an epoch's end continue.
	maxUnrevealedRounds = 4
	// clockSkewTolerance is how far, beyond the age of a report, the leader's clock may lead the majority's.
	clockSkewTolerance = 2 * time.Second
)

// proposeSeal seals a round every roundLength, and at each epoch's end.
func (d *Driver) proposeSeal(now protocol.Timestamp, view View, actions *Actions) {
	sealTime, isAgreed := d.getAgreedTime(now, view)
	if !isAgreed || d.hasStaleReports {
		return
	}
	dueAt := view.Time.Add(d.roundLength)
	// The next key becomes active once every sealed round is revealed.
	isPaused := len(view.UnsignedCheckpoints) >= maxUnrevealedRounds || beacon.IsKeyReady(view.BeaconState)
	switch {
	case view.SealedRound == 0:
		dueAt = sealTime
	case view.NextEpochEnd > view.Time && (isPaused || view.NextEpochEnd < dueAt):
		dueAt = view.NextEpochEnd
	case isPaused:
		return
	}
	if sealTime < dueAt {
		actions.Timeout = min(actions.Timeout, dueAt.Sub(sealTime))
		return
	}
	seal := &apiv1.SealRound{Round: uint64(view.SealedRound) + 1, TimeMs: int64(sealTime), NewLeader: view.SealedRound+1 == d.firstLedRound}
	if subject := [2]uint64{seal.Round}; !d.lastSeal.isInFlight(subject, now) {
		d.lastSeal = proposal{subject: subject, proposedAt: now}
		actions.addProposal(&apiv1.Entry{Kind: &apiv1.Entry_SealRound{SealRound: seal}})
	}
}

// getAgreedTime returns now, clamped to what a majority's clocks support. Ledger time never goes back and pays
// for every epoch that it passes, so one wrong clock must neither advance it nor hold it up.
func (d *Driver) getAgreedTime(now protocol.Timestamp, view View) (agreedTime protocol.Timestamp, isAgreed bool) {
	members := view.BeaconState.Active.Holders
	var clocks []protocol.Timestamp
	for _, member := range members {
		if id := protocol.ReplicaID(member.Id); id == d.id {
			clocks = append(clocks, now)
		} else if report := d.reports[id]; report != nil {
			clocks = append(clocks, protocol.Timestamp(report.ClockMs))
		}
	}
	majority := beacon.GetThreshold(len(members))
	if len(clocks) < majority {
		return 0, false
	}
	slices.Sort(clocks)
	majorityTime := clocks[len(clocks)-majority] // A majority's clocks have reached it.
	maxSealTime := max(majorityTime, d.majorityClock).Add(d.GetMaxClockLead())
	return max(d.minSealTime, min(max(now, majorityTime), maxSealTime)), true
}

// SetMajorityClock gives the next Step a time that a majority's clocks have reached, with the age of their reports
// included. Without it a leader whose clock is ahead seals only when a report arrives, which lengthens the rounds.
func (d *Driver) SetMajorityClock(majorityClock protocol.Timestamp) { d.majorityClock = majorityClock }

// SetStaleReports makes the next Step propose no seal if isStale. After a pause, the reports from before it would date
// a seal inside the pause.
func (d *Driver) SetStaleReports(isStale bool) { d.hasStaleReports = isStale }

// SetMinSealTime gives the next Step a time that is known to have passed, even if no majority's clocks show it.
func (d *Driver) SetMinSealTime(minSealTime protocol.Timestamp) { d.minSealTime = minSealTime }

// GetMaxClockLead returns how far the ledger's time may lead the clocks of a majority.
func (d *Driver) GetMaxClockLead() time.Duration { return 2*d.roundLength + clockSkewTolerance }
