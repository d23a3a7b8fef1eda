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

// Clocks is what a member knows about the time beyond the newest reports. The zero value adds nothing to them.
type Clocks struct {
	// MajorityClock is a time that a majority's clocks have reached, with the age of their reports included. Without it a
	// leader whose clock is ahead seals only when a report arrives, which lengthens the rounds.
	MajorityClock protocol.Timestamp
	// MinSealTime is known to have passed, even if no majority's clocks show it.
	MinSealTime protocol.Timestamp
	// AreReportsStale is true while no majority has reported recently. After a pause, the reports from before it would date a
	// seal inside the pause.
	AreReportsStale bool
	// IsDisputed makes the member neither propose nor attest a seal.
	IsDisputed bool
}

// SetClocks applies to the following calls of Step.
func (d *Driver) SetClocks(clocks Clocks) { d.clocks = clocks }

// proposeSeal seals a round every roundLength, and at each epoch's end.
func (d *Driver) proposeSeal(now protocol.Timestamp, view View, actions *Actions) {
	minTime, maxTime, isAgreed := d.getAgreedTimes(now, view)
	if !isAgreed || d.clocks.IsDisputed {
		return
	}
	sealTime := min(max(now, minTime), maxTime)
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
	if subject := [2]uint64{seal.Round}; !d.lastSeal.isInFlight(subject, now) && d.attachWindows(view, seal) {
		d.lastSeal = proposal{subject: subject, proposedAt: now}
		actions.addProposal(&apiv1.Entry{Kind: &apiv1.Entry_SealRound{SealRound: seal}})
	}
}

// attachWindows returns false if the seal must wait for further reports.
func (d *Driver) attachWindows(view View, seal *apiv1.SealRound) bool {
	if view.RulesVersion < AttestedRulesVersion {
		return true
	}
	holders := view.BeaconState.Active.Holders
	for _, holder := range holders {
		attested := d.reports[protocol.ReplicaID(holder.Id)].GetSealWindow()
		if attested.GetMemberId() != holder.Id || checkSealWindow(view, seal, attested) != nil {
			continue
		}
		seal.Windows = append(seal.Windows, &apiv1.Attestation{MemberId: attested.MemberId, Body: attested.Body, Signature: attested.Signature})
		if len(seal.Windows) == beacon.GetThreshold(len(holders)) {
			return true
		}
	}
	return false
}

// getWindowSubject returns what the member's SealWindow is about, or zero if it attests none.
func (d *Driver) getWindowSubject(view View) [2]uint64 {
	if view.BeaconState.GetActive() == nil || d.clocks.IsDisputed {
		return [2]uint64{}
	}
	return [2]uint64{uint64(view.SealedRound) + 1, view.BeaconState.Active.SessionId}
}

// attestWindow consents to each time that this member might choose as the leader before its next report. A member that
// hears no majority has only its own clock.
func (d *Driver) attestWindow(now protocol.Timestamp, view View) *apiv1.Attestation {
	minTime, _, isAgreed := d.getAgreedTimes(now, view)
	if !isAgreed {
		minTime = now
	}
	reachedTime := max(minTime, d.clocks.MajorityClock)
	return AttestSealWindow(d.nodeKey, d.id, view, reachedTime.Add(-d.GetMaxClockLead()), reachedTime.Add(d.GetMaxClockLead()+d.roundLength))
}

// getAgreedTimes returns the range that a majority's clocks support. Ledger time never goes back and pays for every epoch
// that it passes, so one wrong clock must neither advance it nor hold it up.
func (d *Driver) getAgreedTimes(now protocol.Timestamp, view View) (minTime, maxTime protocol.Timestamp, isAgreed bool) {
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
	if len(clocks) < majority || d.clocks.AreReportsStale {
		return 0, 0, false
	}
	slices.Sort(clocks)
	majorityTime := clocks[len(clocks)-majority] // A majority's clocks have reached it.
	maxTime = max(majorityTime, d.clocks.MajorityClock).Add(d.GetMaxClockLead())
	return max(d.clocks.MinSealTime, majorityTime), max(d.clocks.MinSealTime, maxTime), true
}

// GetMaxClockLead returns how far the ledger's time may lead the clocks of a majority.
func (d *Driver) GetMaxClockLead() time.Duration { return 2*d.roundLength + clockSkewTolerance }
