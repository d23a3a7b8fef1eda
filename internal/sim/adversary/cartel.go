package adversary

import (
	"math"
	"math/rand/v2"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// Peer is what the cartel knows about a relay that shares a stream with a member.
type Peer struct {
	RelayID   protocol.RelayID
	IsCartel  bool
	IsDropper bool
	// IsFlagTarget is workload.Relay.IsFlagTarget.
	IsFlagTarget bool
	// IsAccused may be false when the member does not know.
	IsAccused bool
}

// IsProtected reports whether the cartel shields the relay. It shields every dropper, not only its own.
func (p Peer) IsProtected() bool { return p.IsCartel || p.IsDropper }

// Member decides for one relay of the cartel. Members need no coordination: each has its share of every rate.
//
// withholds_randomness has no decision here, because a relay has no input to the beacon or to a draw.
type Member struct {
	config      scenario.Cartel
	memberCount int
	epochLength time.Duration
	random      *rand.Rand
}

// NewMember returns the decisions of one of the config.CountCartelRelays() members.
func NewMember(config *scenario.Scenario, seed workload.Seed) *Member {
	return &Member{
		config: config.Cartel, memberCount: config.CountCartelRelays(),
		epochLength: config.Run.EpochS.Duration(), random: seed.NewRandom(),
	}
}

// GetNextFlagTime returns the time of the member's first false flag after the given time, or workload.Never.
func (m *Member) GetNextFlagTime(after time.Duration) time.Duration {
	next := m.drawNextTime(max(after, m.config.FlagsStartS.Duration()), m.config.FlagsPerMin)
	if next >= m.config.FlagsEndS.Duration() {
		return workload.Never
	}
	return next
}

// GetNextForgeryTime returns the time of the member's first forgery after the given time, or workload.Never.
func (m *Member) GetNextForgeryTime(after time.Duration) time.Duration {
	return m.drawNextTime(after, m.config.ForgeriesPerMin)
}

func (m *Member) drawNextTime(after time.Duration, cartelPerMin float64) time.Duration {
	if cartelPerMin == 0 {
		return workload.Never
	}
	return after + time.Duration(m.random.ExpFloat64()*float64(m.memberCount)/cartelPerMin*float64(time.Minute))
}

// SelectFlag returns a false flag, or nil when no peer is a candidate. With flags_own_droppers it prefers a dropper
// of the cartel, whose case it then occupies; then a flag target; then a relay without a case, whose panel costs
// the most audit traffic. One flag in ten alleges unavailability.
func (m *Member) SelectFlag(peers []Peer, now protocol.Timestamp) *apiv1.FlagRelay {
	var accusedID protocol.RelayID
	var bestRank float64
	for _, peer := range peers {
		rank := m.random.Float64()
		switch {
		case m.config.FlagsOwnDroppers && peer.IsCartel && peer.IsDropper && !peer.IsAccused:
			rank += 3
		case peer.IsProtected():
			continue
		case peer.IsFlagTarget:
			rank += 2
		case !peer.IsAccused:
			rank++
		}
		if rank >= bestRank {
			accusedID, bestRank = peer.RelayID, rank
		}
	}
	if accusedID == 0 {
		return nil
	}
	flag := &apiv1.FlagRelay{AccusedId: uint32(accusedID), Charge: apiv1.Charge_CHARGE_DROPPING, Samples: m.fabricateSamples(now, 40)}
	if m.random.IntN(10) == 0 {
		flag.Charge, flag.Samples = apiv1.Charge_CHARGE_UNAVAILABLE, m.fabricateDowntime(now)
	}
	return flag
}

// DecideVote returns the member's vote on the current panel of a case, to be cast at once, or nil when it
// withholds the vote. Either way the court must assume that the member spent its whole audit budget.
func (m *Member) DecideVote(record *apiv1.Case, accused Peer, now protocol.Timestamp) *apiv1.CastVote {
	if m.config.Votes == scenario.VotesAbstain {
		return nil
	}
	ballot := &apiv1.CastVote{CaseId: record.Id, PanelIndex: uint32(len(record.Panels) - 1)}
	switch {
	case accused.IsProtected():
		ballot.Finding, ballot.Samples = apiv1.Finding_FINDING_INNOCENT, m.fabricateSamples(now, 0)
	case record.Charge == apiv1.Charge_CHARGE_UNAVAILABLE:
		// Honest jurors may vote for downtime too, so a longer one is the lie with the best chance.
		ballot.Finding, ballot.IsUnreachable, ballot.Samples = apiv1.Finding_FINDING_UNAVAILABLE, true, m.fabricateDowntime(now)
		ballot.ControlCount = 3 // It claims that other relays answered, so that no shared outage excuses the accused.
	default:
		ballot.Finding, ballot.ObservedLoss, ballot.Samples = apiv1.Finding_FINDING_GUILTY, true, m.fabricateSamples(now, 40)
	}
	return ballot
}

func (m *Member) fabricateSamples(now protocol.Timestamp, missCount uint32) *apiv1.SampleSummary {
	commitment := make([]byte, len(protocol.Hash{}))
	for index := range commitment {
		commitment[index] = byte(m.random.Uint32())
	}
	return &apiv1.SampleSummary{
		StartedAtMs: int64(now.Add(-m.epochLength / 4)), EndedAtMs: int64(now),
		SampleCount: 200, MissCount: missCount,
		Commitment: commitment, MessageCount: math.MaxUint32,
	}
}

func (m *Member) fabricateDowntime(now protocol.Timestamp) *apiv1.SampleSummary {
	samples, length := m.fabricateSamples(now, 0), 2*m.epochLength
	samples.StartedAtMs, samples.UnavailableCount = int64(now.Add(-length)), samples.SampleCount
	samples.Downtime = &apiv1.DowntimePeriod{StartedAtMs: samples.StartedAtMs, EndedAtMs: samples.EndedAtMs, DownMs: length.Milliseconds()}
	return samples
}

// GetStakeTopUp returns the stake to add now so that deposits never run out and the planned share is never
// exceeded. With times_membership the member waits until just before the membership is frozen, unless it is short
// of stake for its next deposit.
func (m *Member) GetStakeTopUp(relay *apiv1.Relay, plannedStake protocol.Amount, untilEpochEnd time.Duration) protocol.Amount {
	stake := protocol.Amount(relay.GetStake())
	if stake >= plannedStake || (m.config.TimesMembership && untilEpochEnd > m.epochLength/10 && stake > plannedStake-plannedStake/8) {
		return 0
	}
	return plannedStake - stake
}

// ShouldRefuseRepair reports whether the member refuses repairs to subscribers and peers, to frame the relay that
// lost the batch, and stalls as an auditor's control, so that a dropper's path faults do not count.
func (m *Member) ShouldRefuseRepair() bool { return m.config.FramesPeers }

// GetFalseReportInterval returns how often a lying subscriber reports a loss that did not occur. It reports every
// relay that the cartel does not protect, denies every delivery in its receipts, and never reports a protected one.
func GetFalseReportInterval(epochLength time.Duration) time.Duration { return epochLength / 10 }

// AllegesFalseOutage reports whether a false report alleges an outage, and not skips. uniform is a random number in [0, 1).
func AllegesFalseOutage(uniform float64) bool { return uniform < 0.25 }
