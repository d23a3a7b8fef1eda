package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
)

// applyDisturbance performs one random step that involves no fault of the accused on its streams.
func applyDisturbance(t *rapid.T, n *courtNetwork) {
	switch rapid.IntRange(0, 7).Draw(t, "disturbance") {
	case 0:
		n.setMaintenance(rapid.Bool().Draw(t, "enabled"))
	case 1:
		n.Silent[n.accusedID] = rapid.Bool().Draw(t, "silent")
	case 2:
		n.SealAndReveal(n.GetTime().Add(time.Duration(rapid.IntRange(1, 5).Draw(t, "ledger outage")) * epochLength))
		n.reportTraffic()
	case 3:
		if rapid.IntRange(0, 3).Draw(t, "leaves") == 0 {
			n.Submit(owner, &apiv1.LeaveRelay{RelayId: uint32(n.accusedID)})
		}
	case 4:
		n.reportPathFaults(n.accusedID)
	case 5:
		before := writeSnapshot(t, n.Network)
		n.Network = forkNetwork(t, n.Network)
		n.AfterRound = n.confirmTraffic
		require.Equal(t, before, writeSnapshot(t, n.Network))
	default:
		n.submitFlag(protocol.RelayID(rapid.IntRange(1, courtRelayCount).Draw(t, "flagger")), n.accusedID, apiv1.Charge(rapid.IntRange(1, 2).Draw(t, "charge")))
	}
}

func drawPause(t *rapid.T) time.Duration {
	return rapid.SampledFrom([]time.Duration{0, time.Second, 40 * time.Second, 3 * time.Minute}).Draw(t, "pause")
}

// Colluders hold every screening and up to 10 seats of every jury. The relay stops its process whenever it owes no service.
func TestHonestRelayLosesNothingToAnyAccusation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := newCourtNetwork(t, rapid.Uint32Range(2, state.MaxRulesVersion).Draw(t, "rules version"))
		for range 25 {
			applyDisturbance(t, n)
			if voted := n.getOpenCase(); voted.GetStatus() == apiv1.CaseStatus_CASE_STATUS_VOTING && len(court.GetCurrentPanel(voted).Votes) == 0 {
				ballot := newBallot(voted, findingGuilty)
				if rapid.Bool().Draw(t, "claims downtime") {
					nowMs := int64(n.GetTime())
					ballot.Finding, ballot.IsUnreachable = apiv1.Finding_FINDING_UNAVAILABLE, voted.RulesVersion < 4
					ballot.Samples.Downtime = &apiv1.DowntimePeriod{StartedAtMs: 1, EndedAtMs: nowMs, DownMs: nowMs - 1}
				}
				n.castSeats(voted, court.JurySize/2, ballot)
			}
			for end := n.GetTime().Add(drawPause(t)); n.GetTime() < end; n.runAudits(time.Second) {
				delete(n.faults, n.accusedID)
				if accused := n.getAccused(); accused.Status != relayActive && accused.NoticeEndsAtMs == 0 {
					n.startFault(n.accusedID, relayFault{downPercent: 100, isUnreachable: true})
				}
			}
			accused := n.getAccused()
			require.NotEqual(t, relayEjected, accused.Status)
			require.False(t, accused.Status == relaySuspended && (n.GetRulesVersion() < 4 || !accused.Absent), "only a long absence may suspend it")
			require.Zero(t, accused.Penalties.GetDeductedPay())
			require.NoError(t, n.CheckInvariants())
		}
	})
}

// The jurors are slow: they vote only once the disturbances have ended.
func TestConfirmedDropperOutlastsNoCase(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := newCourtNetwork(t, rapid.Uint32Range(2, state.MaxRulesVersion).Draw(t, "rules version"))
		n.startJury()
		for range 6 {
			applyDisturbance(t, n)
			n.AdvanceTime(drawPause(t))
		}
		n.endFault(n.accusedID)
		n.setMaintenance(false)
		n.startFault(n.accusedID, relayFault{})
		n.runAudits(time.Minute)
		n.requireStatus(relayEjected)
		require.NoError(t, n.CheckInvariants())
	})
}
