package state_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// launchMeteredStream gives five of relayCount relays a stream that pays each one unit a second.
func launchMeteredStream(network *statetest.Network, relayCount int) *statetest.Network {
	return populateAndLaunch(network, relayCount, newOrder("quotes", 5, 5*600, 1<<30))
}

// runLedgerOutage advances the time as an outage of the ledger, or a restore from a backup, does.
func runLedgerOutage(network *statetest.Network, duration time.Duration) {
	for end := network.GetTime().Add(duration); network.GetTime() < end; {
		network.SealAndReveal(end)
	}
}

// getCoveredOutageSeconds returns the time that sightings cover of an outage that starts and ends with a slot: two slots after
// the last one, and one before the next.
func getCoveredOutageSeconds(network *statetest.Network) uint64 {
	if network.GetRulesVersion() <= lastLegacyVersion {
		return 0
	}
	return 30
}

func newServiceReport(relayID protocol.RelayID, start, end protocol.Timestamp) *apiv1.ReportService {
	return &apiv1.ReportService{Records: []*apiv1.ServiceRecord{
		{RelayId: uint32(relayID), StreamIds: []uint32{1, 1, 99}, Period: &apiv1.Period{StartMs: int64(start), EndMs: int64(end)}},
	}}
}

func TestUnobservedTimeCostsTheSponsorNothingWithoutEvidence(t *testing.T) {
	requireFixedByRules2(t, func(t *testing.T, network *statetest.Network) bool {
		launchMeteredStream(network, 5).AdvanceTime(100 * time.Second)
		// The relays never return, and the ledger does so just before an epoch ends.
		runLedgerOutage(network, 20*epochLength-110*time.Second)
		runOutage(network, epochLength+10*time.Second, 1, 2, 3, 4, 5)
		t.Logf("sponsor pays %d for 500 s of service", network.GetStream(1).TotalPaid)
		return network.GetStream(1).TotalPaid == 500+5*getCoveredOutageSeconds(network)*2/3
	})
}

func TestLedgerOutageIsNotARelaysAbsence(t *testing.T) {
	requireFixedByRules2(t, func(_ *testing.T, network *statetest.Network) bool {
		runOutage(launchMeteredStream(network, 5), time.Minute, 1)
		runLedgerOutage(network, 6*epochLength)
		network.AdvanceEpochs(1)
		var unpaidMs int64
		for _, settlement := range network.ListSettlements() {
			unpaidMs += getPayment(settlement, 1).GetUnpaidMs()
		}
		return unpaidMs <= time.Minute.Milliseconds()
	})
}

func TestRepeatedInterruptionsKeepNoDeadRelayPaid(t *testing.T) {
	requireFixedByRules2(t, func(_ *testing.T, network *statetest.Network) bool {
		launchMeteredStream(network, 5)
		for network.GetEpoch() < 4 {
			runOutage(network, 20*time.Second, 1, 2, 3, 4)
			network.RecordInterruption()
		}
		return network.GetRelay(1).TotalPaid < 33 && network.GetRelay(5).TotalPaid == 3*600
	})
}

func TestUnpaidTimeIncludesTheWaitForAKeepalive(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, 2), 5)
	runLedgerOutage(network, epochLength/4)
	for network.GetEpoch() < 3 {
		runOutage(network, 20*time.Second, 1, 2, 3, 4)
		network.RecordInterruption()
	}
	for _, settlement := range network.ListSettlements() {
		payment := getPayment(settlement, 1)
		paidMs := 1000 * int64(payment.GetAmount())
		require.InDelta(t, epochLength.Milliseconds(), paidMs+payment.GetUnpaidMs()+settlement.UnobservedMs, 1000, "epoch %d", settlement.Epoch)
	}
}

func TestReportedServiceIsPaidOnceAndOnlyForUnobservedTime(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, 2), 5)
	network.AdvanceTime(100 * time.Second)
	start := network.GetTime()
	runLedgerOutage(network, 10*epochLength)
	require.Len(t, network.GetStatus().UnobservedPeriods, 1)
	require.Equal(t, epochLength.Milliseconds(), getLastSettlement(network).UnobservedMs)

	for range 2 {
		network.MustSubmit(publisher, newServiceReport(1, math.MinInt64, math.MaxInt64))
		network.MustSubmit(publisher, newServiceReport(2, start, start.Add(50*time.Second)))
		network.MustSubmit(publisher, newServiceReport(2, start.Add(40*time.Second), start.Add(70*time.Second)))
		network.MustSubmit(publisher, newServiceReport(3, start.Add(time.Minute), start))
		require.Equal(t, transaction.Unauthorized, network.Submit(statetest.DeriveNodeKey(4), newServiceReport(4, 0, math.MaxInt64)).RejectionCode)
		network = forkNetwork(t, network)
		network.AdvanceEpochs(1)
	}
	require.Empty(t, network.GetStatus().UnobservedPeriods)
	network.MustSubmit(publisher, newServiceReport(5, 0, math.MaxInt64))
	network.AdvanceEpochs(1)
	for index, reportedSeconds := range []int{6000, 70, 0, 0, 0} {
		require.Equal(t, 3*600+reportedSeconds, int(network.GetRelay(protocol.RelayID(index+1)).TotalPaid), "relay %d", index+1)
	}
}

func TestServiceCannotBeReportedForALaterHolder(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, 2), 6)
	runLedgerOutage(network, 3*epochLength)
	network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: uint32(getHolder(network, 1, 0)), Enabled: true})
	network.AdvanceRound()
	substituteID := getHolder(network, 1, 0)
	network.MustSubmit(publisher, newServiceReport(substituteID, 0, math.MaxInt64))
	network.AdvanceEpochs(1)
	require.EqualValues(t, 598, network.GetRelay(substituteID).TotalPaid)
}

// runReportedOutage stops the ledger, and returns the report that the accused served throughout.
func (n *courtNetwork) runReportedOutage(duration time.Duration) *apiv1.ReportService {
	start := n.GetTime()
	runLedgerOutage(n.Network, duration)
	return newServiceReport(n.accusedID, start, n.GetTime())
}

func TestReceiptsWithholdThePayForALedgerOutage(t *testing.T) {
	for _, offset := range []time.Duration{0, epochLength / 2, epochLength - 10*time.Second} {
		for _, lossAmount := range []uint64{deductible, positionPay} {
			for _, claimDelay := range []time.Duration{0, 2 * epochLength} {
				n := launchCourtNetwork(t)
				n.AdvanceTime(epochLength + offset)
				report := n.runReportedOutage(10 * epochLength)
				submitClaims := func() {
					for epoch := uint64(2); epoch < 12; epoch++ {
						batch := n.newWithholding(epoch, lossAmount, 0)
						batch.Epoch = epoch
						n.MustSubmit(service, batch)
					}
				}
				if claimDelay == 0 {
					submitClaims()
				}
				n.AdvanceTime(20 * time.Second)
				n.MustSubmit(publisher, report)
				n.AdvanceTime(claimDelay)
				n.Network = forkNetwork(t, n.Network)
				submitClaims()
				n.AdvanceEpochs(1)

				if deductedPay := n.getAccused().Penalties.GetDeductedPay(); lossAmount == deductible {
					require.Zero(t, deductedPay, "offset %v, claimDelay %v", offset, claimDelay)
				} else {
					var deduction *apiv1.PayDeduction
					for _, deduction = range n.getAccused().Penalties.Deductions {
						if deduction.Epoch == 2 {
							require.EqualValues(t, positionPay*min(offset+20*time.Second, epochLength)/epochLength, deduction.Amount, "no epoch loses more than its own pay")
						}
					}
					require.Equal(t, 10*positionPay-(deduction.Epoch-1)*deductible, deductedPay, "offset %v, claimDelay %v", offset, claimDelay)
				}
			}
		}
	}
}

func TestDowntimeDuringALedgerOutageCostsItsTimeOnce(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AdvanceTime(time.Minute)
	period := n.runReportedOutage(epochLength / 2).Records[0].Period
	n.AdvanceRound()
	downtime := &apiv1.DowntimePeriod{StartedAtMs: period.StartMs, EndedAtMs: period.EndMs, DownMs: period.EndMs - period.StartMs}
	require.Zero(t, n.submitRecord(n.accusedID, downtime).RejectionCode)
	n.runAudits(epochLength / 2)
	n.MustSubmit(service, n.newWithholding(1, 0, positionPay/2))
	require.EqualValues(t, positionPay/2, n.getKeptPay())
}
