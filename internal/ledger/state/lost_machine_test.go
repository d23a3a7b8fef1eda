package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state"
)

// runUntilFollowUpWindow returns once a jury samples the accused where one more confirmation ejects it, or it is ejected.
func (n *courtNetwork) runUntilFollowUpWindow() {
	for end := n.GetTime().Add(4 * epochLength); n.getAccused().Status != relayEjected; n.runAudits(time.Second) {
		open, now := n.getOpenCase(), &apiv1.DowntimePeriod{StartedAtMs: int64(n.GetTime()), EndedAtMs: int64(n.GetTime())}
		if open.GetStatus() == apiv1.CaseStatus_CASE_STATUS_VOTING && court.ExceedsExcusedOutages(open.PriorDowntime, now, epochLength) {
			return
		} else if open == nil {
			n.accuseOfDowntime(n.accusedID)
		}
		require.Less(n.t, n.GetTime(), end, "no jury samples the window")
	}
}

func TestMachineThatIsLostInTheFollowUpWindowIsEjectedOnlyUnderRules4(t *testing.T) {
	for version, expected := range map[uint32]apiv1.RelayStatus{4: relayEjected, state.MaxRulesVersion: relaySuspended} {
		t.Run(fmt.Sprint("rules ", version), func(t *testing.T) {
			n := newCourtNetwork(t, version)
			n.startFault(n.accusedID, relayFault{downPercent: 100, isUnreachable: true})
			n.accuseOfDowntime(n.accusedID)
			n.runAudits(epochLength / 10)
			n.endFault(n.accusedID)
			n.runUntilFollowUpWindow()
			n.stopProcess(n.accusedID)
			n.runAudits(epochLength / 2)
			require.Equal(t, n.GetHash(), forkNetwork(t, n.Network).GetHash())
			n.runAudits(2 * epochLength)
			n.requireStatus(expected)
			require.NoError(t, n.CheckInvariants())
		})
	}
}

func TestMachineThatIsLostDuringAnExcusedOutageIsNotEjected(t *testing.T) {
	for unreachableTime := epochLength / 2; unreachableTime <= epochLength; unreachableTime += epochLength / 10 {
		n := launchCourtNetwork(t)
		n.startFault(n.accusedID, relayFault{downPercent: 100, isUnreachable: true})
		n.accuseOfTotalLoss()
		n.runAudits(unreachableTime)
		n.stopProcess(n.accusedID)
		n.runAudits(2 * epochLength)
		n.requireStatus(relaySuspended)
		n.endFault(n.accusedID)
		n.runAudits(epochLength)
		n.requireStatus(relayActive)
	}
}

func TestDropperThatWithholdsKeepalivesFromEachFollowUpJuryIsEjected(t *testing.T) {
	for silence, absenceCount := range map[time.Duration]int{epochLength * 9 / 10: 1, epochLength * 11 / 10: 4} {
		t.Run(fmt.Sprint("absent for ", silence), func(t *testing.T) {
			n := launchCourtNetwork(t)
			for range absenceCount {
				n.startFault(n.accusedID, relayFault{downPercent: 30})
				n.runUntilFollowUpWindow()
				n.stopProcess(n.accusedID)
				n.runAudits(silence)
				n.endFault(n.accusedID)
				n.runAudits(epochLength / 20)
			}
			n.requireStatus(relayEjected)
		})
	}
}
