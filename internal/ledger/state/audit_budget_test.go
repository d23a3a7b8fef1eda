package state_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

func (n *courtNetwork) registerSentinel() {
	services := n.GetSponsor(1).Services
	services.SentinelAddresses = []string{"sentinel.example:7400"}
	n.MustSubmit(sponsor, services)
}

func (n *courtNetwork) chargeAsSentinel(messageCount uint64) *apiv1.AuditAllowance {
	n.MustSubmit(service, &apiv1.ChargeAuditBudget{MessageCount: messageCount, IsSentinel: true})
	return n.GetAuditAllowance(1)
}

func TestOnlyARunningSentinelRaisesTheAuditBudget(t *testing.T) {
	n := launchCourtNetwork(t)
	n.registerSentinel()
	n.AdvanceRound()
	unwatched := n.GetAuditAllowance(1).GetCapacity()
	require.InEpsilon(t, 0.0065*float64(n.GetStatus().DeliveriesPerEpoch), unwatched, 0.001)
	require.InEpsilon(t, 0.0091*float64(n.GetStatus().DeliveriesPerEpoch), n.chargeAsSentinel(0).GetCapacity(), 0.001)

	n.AdvanceEpochs(1)
	require.Equal(t, unwatched, n.GetAuditAllowance(1).GetCapacity(), "the sentinel has stopped")

	n.MustSubmit(admin, &apiv1.AdmitSponsor{SponsorKey: sponsor.Public().Bytes(), Name: n.GetSponsor(1).Name, Restricted: true})
	require.Equal(t, unwatched, n.chargeAsSentinel(0).GetCapacity(), "the sponsor may not accuse")
}

func TestUnconfirmedDeliveriesEarnNoAuditMessages(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AfterRound = nil
	n.AdvanceEpochs(2)
	require.Positive(t, n.GetStatus().DeliveriesPerEpoch)
	require.Zero(t, n.GetAuditAllowance(1).GetCapacity())
}

func TestLedgerOutageLeavesTheAuditBudget(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AdvanceEpochs(1)
	before := n.GetAuditAllowance(1).GetBalance()
	n.SealAndReveal(n.GetTime().Add(2 * epochLength))
	for range 60 {
		n.AdvanceRound()
		require.Greater(t, n.GetAuditAllowance(1).GetBalance(), before*3/4)
	}
}

func TestSponsorCannotChargeMoreThanItsPart(t *testing.T) {
	n := launchCourtNetwork(t)
	n.registerSentinel()
	n.AdvanceRound()
	capacity := n.chargeAsSentinel(0).GetCapacity()
	for range 3 {
		require.InDelta(t, -capacity/2, n.chargeAsSentinel(math.MaxUint64).GetBalance(), 2)
	}
	require.NotEmpty(t, n.Submit(owner, new(apiv1.ChargeAuditBudget)).RejectionReason)
	require.Nil(t, n.GetAuditAllowance(9))
}

func TestSentinelThatSpendsAllLeavesHalfOfThePoolToPanels(t *testing.T) {
	n := launchCourtNetwork(t)
	n.registerSentinel()
	for end := n.GetTime().Add(2 * epochLength); n.GetTime() < end; n.AdvanceRound() {
		n.chargeAsSentinel(uint64(max(0, n.GetAuditAllowance(1).GetBalance())))
	}
	status := n.GetStatus()
	require.InDelta(t, 0.5, float64(status.AuditBudgetCommitted)/float64(status.AuditBudgetLimit), 0.06)
}

func TestSentinelRecoversFromWhatItSpentBeforeAFallInLoad(t *testing.T) {
	n := launchCourtNetwork(t)
	n.registerSentinel()
	n.AdvanceRound()
	n.chargeAsSentinel(uint64(n.chargeAsSentinel(0).GetBalance()))
	n.MustSubmit(publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{600}})
	n.AdvanceEpochs(rules.WindowEpochs + 1)
	allowance := n.GetAuditAllowance(1)
	require.Positive(t, allowance.GetCapacity())
	require.InDelta(t, allowance.GetCapacity(), allowance.GetBalance(), 2)
}
