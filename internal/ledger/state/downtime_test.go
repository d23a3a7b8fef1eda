package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// outageKinds start an outage of the accused that a sentinel notices.
var outageKinds = map[string]func(*courtNetwork){
	"stopped": func(n *courtNetwork) { n.stopProcess(n.accusedID) },
	"refusing": func(n *courtNetwork) {
		n.startFault(n.accusedID, relayFault{downPercent: 100, isUnreachable: true})
	},
	"stalled": func(n *courtNetwork) { n.startFault(n.accusedID, relayFault{downPercent: 100}) },
}

func (n *courtNetwork) runOutage(startOutage func(*courtNetwork), length time.Duration) {
	const detectionDelay = 20 * time.Second
	startOutage(n)
	n.runAudits(detectionDelay)
	n.reportPathFaults(n.accusedID)
	n.runAudits(length - detectionDelay)
	n.endFault(n.accusedID)
}

// getEjectionEpochs returns the time from the launch to the accused's ejection, or 0.
func (n *courtNetwork) getEjectionEpochs() float64 {
	for _, event := range n.Events {
		if changed := event.GetRelayChanged(); changed.GetId() == uint32(n.accusedID) && changed.Status == relayEjected {
			return float64(event.TimeMs-n.GetStatus().LaunchTimeMs) / float64(epochLength.Milliseconds())
		}
	}
	return 0
}

func TestExcusedOutagesCostOnlyTheirOwnTime(t *testing.T) {
	const restart = 30 * time.Second
	for name, startOutage := range outageKinds {
		t.Run(name, func(t *testing.T) {
			n := launchLegacyCourtNetwork(t)
			for range 3 {
				n.runOutage(startOutage, epochLength)
				n.runAudits(epochLength)
				n.runOutage(outageKinds["stopped"], restart)
				n.runAudits(epochLength - restart)
			}
			n.requireStatus(relayActive)
			require.EqualValues(t, courtStake, n.getAccused().Stake)
			servedPay := 3 * positionPay * (2 - restart.Seconds()/epochLength.Seconds())
			t.Logf("kept %.3f of the pay for the time that it served", float64(n.getKeptPay())/servedPay)
			require.GreaterOrEqual(t, float64(n.getKeptPay()), servedPay)
			require.Less(t, float64(n.getKeptPay()), servedPay*1.1)
		})
	}
}

func TestUnexcusedDowntimeEjectsWithoutASlash(t *testing.T) {
	for name, startOutage := range outageKinds {
		for _, pattern := range []struct{ downPercent, periodPercent time.Duration }{
			{300, 300}, {155, 300}, {100, 200}, {38, 100}, {20, 50},
		} {
			if name == "stopped" && pattern.downPercent > 100 {
				continue // TestOneAbsenceCostsOnlyItsPay has these.
			}
			t.Run(fmt.Sprintf("%s for %d%% of an epoch in every %d%%", name, pattern.downPercent, pattern.periodPercent), func(t *testing.T) {
				n := launchCourtNetwork(t)
				for n.GetEpoch() <= 3 {
					n.runOutage(startOutage, epochLength*pattern.downPercent/100)
					n.runAudits(epochLength * (pattern.periodPercent - pattern.downPercent) / 100)
				}
				t.Logf("ejected after %.2f epochs and %d cases", n.getEjectionEpochs(), len(n.listVerdicts()))
				n.requireStatus(relayEjected)
				require.LessOrEqual(t, n.getEjectionEpochs(), 3.0)
				require.EqualValues(t, courtStake, n.getAccused().Stake)
			})
		}
	}
}

func TestPartialDowntimeIsUnpaidAndThenEjects(t *testing.T) {
	const interval = epochLength / 4
	for name, accuse := range map[string]func(*courtNetwork){
		"on the jurors' paths": func(n *courtNetwork) {
			n.startFault(n.accusedID, relayFault{downPercent: 10})
			n.reportPathFaults(n.accusedID)
		},
		"declared to the sentinel alone": func(n *courtNetwork) {
			n.submitRecord(n.accusedID, &apiv1.DowntimePeriod{
				StartedAtMs: int64(n.GetTime().Add(-interval)), EndedAtMs: int64(n.GetTime()), DownMs: interval.Milliseconds() / 10,
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := launchLegacyCourtNetwork(t)
			for range 3 * epochLength / interval {
				n.runAudits(interval)
				accuse(n)
			}
			t.Logf("ejected after %.2f epochs and %d cases", n.getEjectionEpochs(), len(n.listVerdicts()))
			require.Equal(t, apiv1.Verdict_VERDICT_UNPAID, n.listVerdicts()[0])
			require.NotZero(t, n.getAccused().Penalties.GetDeductedPay())
			n.requireStatus(relayEjected)
			require.EqualValues(t, courtStake, n.getAccused().Stake)
		})
	}
}

func TestRepeatedRecordTakesItsPayOnce(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AdvanceTime(epochLength * 5 / 4)
	period := &apiv1.DowntimePeriod{StartedAtMs: int64(n.GetTime().Add(-epochLength / 2)), EndedAtMs: int64(n.GetTime()), DownMs: epochLength.Milliseconds() / 2}
	for range 3 {
		require.Zero(t, n.submitRecord(n.accusedID, period).RejectionCode)
		n.runAudits(time.Minute)
	}
	n.AdvanceEpochs(1)
	n.requireStatus(relayActive)
	require.EqualValues(t, positionPay*3/2, n.getKeptPay())
}

func TestCutFromTheLedgerOrTheSponsorNeverEjects(t *testing.T) {
	for _, isCutFromLedger := range []bool{true, false} {
		n := launchLegacyCourtNetwork(t)
		for range 10 {
			if n.Silent[n.accusedID] = isCutFromLedger; !isCutFromLedger {
				require.Zero(t, n.reportPathFaults(n.accusedID).RejectionCode)
			}
			n.runAudits(epochLength)
		}
		require.NotEmpty(t, n.listVerdicts())
		require.Zero(t, n.getAccused().Penalties.GetDeductedPay())
		// The cut has used up none of the excused downtime.
		n.runOutage(outageKinds["stopped"], epochLength)
		n.runAudits(time.Minute)
		n.requireStatus(relayActive)
		require.Equal(t, n.accusedID, getHolder(n.Network, 1, 0))
	}
}

func TestDeadRelayIsSuspendedInANetworkWithoutTraffic(t *testing.T) {
	n := launchLegacyCourtNetwork(t)
	n.stopProcess(n.accusedID)
	for n.GetEpoch() <= 3 {
		n.Submit(publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{0}})
		n.runAudits(epochLength / 10)
	}
	n.requireStatus(relaySuspended)
}

func TestSharedOutageEjectsNobody(t *testing.T) {
	const affectedCount = courtRelayCount / 5
	cutOff := func(n *courtNetwork, relayID protocol.RelayID) {
		n.startFault(relayID, relayFault{downPercent: 100, isUnreachable: true})
	}
	for name, startOutage := range map[string]func(*courtNetwork, protocol.RelayID){
		"seen by the ledger":   (*courtNetwork).stopProcess,
		"seen by the sentinel": func(n *courtNetwork, relayID protocol.RelayID) { cutOff(n, relayID); n.reportPathFaults(relayID) },
		"seen by the jurors": func(n *courtNetwork, relayID protocol.RelayID) {
			cutOff(n, relayID)
			n.unreachableControlCount = 6
			n.submitFlag(getHolder(n.Network, 1, courtPositionCount-1), n.accusedID, apiv1.Charge_CHARGE_UNAVAILABLE)
		},
	} {
		for _, length := range []time.Duration{6 * epochLength, epochLength / 2} {
			t.Run(fmt.Sprint(name, " for ", length), func(t *testing.T) {
				n := launchLegacyCourtNetwork(t)
				affectedIDs := n.GetStream(1).RelayIds[:affectedCount]
				for n.GetEpoch() <= 6 {
					for _, relayID := range affectedIDs {
						startOutage(n, protocol.RelayID(relayID))
					}
					n.runAudits(length)
					clear(n.faults)
					clear(n.Silent)
					n.runAudits(epochLength / 4)
				}
				require.EqualValues(t, courtRelayCount, n.GetStatus().ActiveRelayCount)
				require.Less(t, n.getKeptPay(), uint64(5*positionPay), "a shared outage is still unpaid")
			})
		}
	}
}

func TestLongAbsentStakeExcusesOnlyItself(t *testing.T) {
	n := launchLegacyCourtNetwork(t)
	absentIDs := n.GetStream(1).RelayIds[2 : 2+courtRelayCount/5]
	for _, relayID := range absentIDs {
		n.stopProcess(protocol.RelayID(relayID))
	}
	n.runAudits(5 * epochLength)
	require.ElementsMatch(t, absentIDs, n.GetMembership().LongAbsentRelayIds)
	runLedgerOutage(n.Network, 20*epochLength)
	n.runOutage(outageKinds["refusing"], 3*epochLength)
	n.requireStatus(relayEjected)

	n.runAudits(4 * epochLength)
	for _, relayID := range absentIDs {
		n.endFault(protocol.RelayID(relayID))
		n.runAudits(epochLength / 8)
	}
	require.EqualValues(t, courtRelayCount-1, n.GetStatus().ActiveRelayCount)
}

func TestSettlementPrecedesItsDeductions(t *testing.T) {
	n := launchCourtNetwork(t)
	n.runOutage(outageKinds["stalled"], epochLength/2)
	n.runAudits(epochLength)
	var settledEpoch, deductedPay uint64
	for _, event := range n.Events {
		settledEpoch = max(settledEpoch, event.GetEpochSettled().GetEpoch())
		for _, deduction := range event.GetCourt().GetDeductions() {
			require.LessOrEqual(t, deduction.Epoch, settledEpoch)
			deductedPay += deduction.Amount
		}
	}
	require.NotZero(t, deductedPay)
}

func TestVerdictDoesNotDeductTheUnpaidWaitForAKeepalive(t *testing.T) {
	for _, length := range []time.Duration{epochLength / 4, epochLength * 3 / 4} {
		n := launchLegacyCourtNetwork(t)
		n.AdvanceTime(epochLength / 2)
		startMs := int64(n.GetTime())
		n.Silent[n.accusedID] = true
		advanceInterrupted := func(duration time.Duration) {
			for range duration / (10 * time.Second) {
				n.runAudits(10 * time.Second)
				n.RecordInterruption()
			}
		}
		advanceInterrupted(length)
		require.Zero(t, n.submitRecord(n.accusedID, &apiv1.DowntimePeriod{StartedAtMs: startMs, EndedAtMs: int64(n.GetTime()), DownMs: length.Milliseconds()}).RejectionCode)
		advanceInterrupted(epochLength*5/6 - length)
		require.Contains(t, n.listVerdicts(), apiv1.Verdict_VERDICT_UNPAID)
		require.GreaterOrEqual(t, n.getKeptPay(), uint64(positionPay/2), "down for %s", length)
	}
}

func TestVerdictSuspendsNoRelayThatReturnedDuringTheVote(t *testing.T) {
	n := launchLegacyCourtNetwork(t)
	n.stopProcess(n.accusedID)
	var ballot *apiv1.CastVote
	for ballot == nil {
		require.Less(t, int(n.GetEpoch()), 3)
		if n.AdvanceRound(); n.getOpenCase().GetStatus() == apiv1.CaseStatus_CASE_STATUS_VOTING {
			ballot = n.auditAccused(n.getOpenCase())
		}
	}
	n.endFault(n.accusedID)
	n.AdvanceRound()
	n.castSeats(n.getOpenCase(), 21, ballot)
	n.AdvanceTime(10 * time.Second)
	require.Contains(t, n.listVerdicts(), apiv1.Verdict_VERDICT_SUSPENDED)
	n.requireStatus(relayActive)
}

func TestEachCaseOfAnEpochHasItsOwnDeduction(t *testing.T) {
	const interval = epochLength / 3
	n := launchLegacyCourtNetwork(t)
	for range 2 {
		n.runAudits(interval)
		n.submitRecord(n.accusedID, &apiv1.DowntimePeriod{
			StartedAtMs: int64(n.GetTime().Add(-interval)), EndedAtMs: int64(n.GetTime()), DownMs: interval.Milliseconds() / 10,
		})
	}
	n.runAudits(2 * interval)
	require.Equal(t, []apiv1.Verdict{apiv1.Verdict_VERDICT_UNPAID, apiv1.Verdict_VERDICT_UNPAID}, n.listVerdicts())
	amountsByCase := map[uint64]uint64{}
	for _, event := range n.Events {
		for _, deduction := range event.GetCourt().GetDeductions() {
			amountsByCase[deduction.CaseId] += deduction.Amount
		}
	}
	require.InDeltaMapValues(t, map[uint64]uint64{1: positionPay / 30, 2: positionPay / 30}, amountsByCase, 1)
}
