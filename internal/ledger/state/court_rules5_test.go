package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// newPartialLossRecord returns an accusation in a wave of suspectCount relays.
func newPartialLossRecord(accusedID protocol.RelayID, suspectCount uint32) *apiv1.SentinelRecord {
	return &apiv1.SentinelRecord{
		AccusedId: uint32(accusedID), Charge: apiv1.Charge_CHARGE_UNAVAILABLE, HasPathFaults: true, SuspectCount: suspectCount,
		Samples: &apiv1.SampleSummary{SampleCount: 90, UnavailableCount: 9, Hint: &apiv1.SamplingHint{IsTotal: true}},
	}
}

// spendWindow leaves the pool's bucket full, and about one capacity of what the last three epochs have earned.
func (n *courtNetwork) spendWindow(messagesPerEpoch uint64) {
	n.messagesPerEpoch = messagesPerEpoch
	n.reportTraffic()
	n.runAudits(rules.WindowEpochs * epochLength)
	for range 2 {
		n.MustSubmit(service, &apiv1.ChargeAuditBudget{MessageCount: 1 << 30})
		n.runAudits(epochLength)
	}
}

func TestStratumNeedsRules5AndHasALimit(t *testing.T) {
	for _, test := range []struct {
		rulesVersion uint32
		idCount      int
		reason       string
	}{{4, 1, "needs rules 5"}, {5, rules.MaxClearedStreams, ""}, {5, rules.MaxClearedStreams + 1, "cleared_stream_ids"}} {
		n := newCourtNetwork(t, test.rulesVersion)
		record := newPartialLossRecord(n.accusedID, 0)
		record.Stratum = &apiv1.Stratum{ClearedStreamIds: make([]uint32, test.idCount)}
		result := n.Submit(service, record)
		require.Equal(t, test.reason == "", result.RejectionCode == 0)
		require.Contains(t, result.RejectionReason, test.reason)
	}
}

func TestOnlyTheForecastOfAWaveShrinksAFirstJury(t *testing.T) {
	var panels []*apiv1.Panel
	for _, suspectCount := range []uint32{0, 1, 1000} {
		n := launchCourtNetwork(t)
		record := newPartialLossRecord(n.accusedID, suspectCount)
		if suspectCount == 1 {
			record.Stratum = &apiv1.Stratum{ClearsTls: true}
		}
		n.MustSubmit(service, record)
		n.runAudits(10 * time.Second)
		panels = append(panels, court.GetCurrentPanel(n.getOpenCase()))
	}
	require.Equal(t, panels[0].ReservedMessages, panels[1].ReservedMessages, "a seat may drop the stratum, so it saves no reservation")
	require.Less(t, panels[2].SeatMessageBudget, panels[0].SeatMessageBudget/2)
	require.Greater(t, panels[2].SeatMessageBudget, uint32(rules.CountingSeatMessages/2))
}

// listSeatBudgets returns those of the juries that eject a relay with downPercent, while the sponsor spends sponsorMessages in each T/20.
func (n *courtNetwork) listSeatBudgets(downPercent int64, sponsorMessages uint64) (budgets []uint32) {
	n.startFault(n.accusedID, relayFault{downPercent: downPercent})
	n.MustSubmit(service, newPartialLossRecord(n.accusedID, 0))
	for len(n.listVerdicts()) == 0 {
		n.MustSubmit(service, &apiv1.ChargeAuditBudget{MessageCount: sponsorMessages})
		for end := n.GetTime().Add(epochLength / 20); n.GetTime() < end; n.runAudits(time.Second) {
			if int64(n.GetTime()) <= court.GetCurrentPanel(n.getOpenCase()).GetCountsFromMs() { // Seats count no earlier miss.
				clear(n.observed)
			}
		}
	}
	require.Equal(n.t, []apiv1.Verdict{apiv1.Verdict_VERDICT_EJECTED}, n.listVerdicts())
	for _, event := range n.Events {
		for _, panel := range event.GetCaseClosed().GetPanels() {
			budgets = append(budgets, panel.SeatMessageBudget)
		}
	}
	return budgets
}

func TestSlowConfirmationGetsALongerWindowOrALargerFollowUp(t *testing.T) {
	fast := launchCourtNetwork(t).listSeatBudgets(30, 0)
	require.Equal(t, []uint32{fast[0], fast[0]}, fast)
	require.Len(t, launchCourtNetwork(t).listSeatBudgets(8, 0), 3, "a pool with a surplus pays for a further jury")

	n := launchCourtNetwork(t)
	n.spendWindow(10_000)
	budgets := n.listSeatBudgets(8, uint64(n.GetAuditAllowance(1).Capacity/20))
	require.Len(t, budgets, 2)
	require.Greater(t, budgets[1], budgets[0]*5/4)
}

func TestPoolAdmitsOnlyTheCasesThatItCanComplete(t *testing.T) {
	const caseCount = 5
	n := launchCourtNetwork(t)
	n.spendWindow(1500)
	var accusedIDs []protocol.RelayID
	for position := range caseCount {
		accusedID := getHolder(n.Network, 1, position)
		accusedIDs = append(accusedIDs, accusedID)
		n.MustSubmit(service, newPartialLossRecord(accusedID, 1000))
	}
	n.runAudits(10 * time.Second)
	var juryCount int
	for _, accusedID := range accusedIDs {
		juryCount += len(n.GetCase(protocol.CaseID(n.GetRelay(accusedID).OpenCaseId)).Panels)
	}
	require.Positive(t, juryCount)
	require.Less(t, juryCount, caseCount)
}

func TestSentinelLearnsThatJurorsSeeTheLoss(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startFault(n.accusedID, relayFault{downPercent: 10})
	n.accuseOfDowntime(n.accusedID)
	n.runAudits(10 * time.Second)
	require.False(t, n.GetAuditTarget(n.accusedID).IsSeenByJurors)
	n.runAudits(epochLength / 2)
	require.True(t, n.GetAuditTarget(n.accusedID).IsSeenByJurors)
}

// A ledger outage lets a confirmation expire in a seal that advances no case.
func TestQueryOfTheAuditAllowanceChangesNoState(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startFault(n.accusedID, relayFault{downPercent: 30})
	n.MustSubmit(service, newPartialLossRecord(n.accusedID, 0))
	for len(n.getOpenCase().Panels) < 2 {
		n.runAudits(time.Second)
	}
	for returnedAt := n.GetTime().Add(20 * epochLength); n.GetTime() < returnedAt; n.Reveal() {
		n.Seal(returnedAt)
		expected := n.GetHash()
		n.GetAuditAllowance(1)
		require.Equal(t, expected, n.GetHash())
	}
}
