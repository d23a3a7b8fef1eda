package covert

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/wire"
)

var (
	plain        = audit.SampleRequest{}
	witnessed    = audit.SampleRequest{Witnessed: true}
	crossChecked = audit.SampleRequest{CrossChecked: true}
)

func TestHonestRelayIsServedAndEveryMessageIsMetered(t *testing.T) {
	f := newFixture(t, nil)
	cost := 0
	for _, request := range []audit.SampleRequest{plain, witnessed, crossChecked, {Age: 100 * time.Millisecond}} {
		result := f.takeSample(t, request)
		require.Equal(t, audit.OutcomeServed, result.Outcome, "%+v", request)
		require.Positive(t, result.DeliveredCount)
		require.Greater(t, result.Cost, audit.SampleOverhead+result.DeliveredCount)
		cost += result.Cost
	}
	require.EqualValues(t, cost, f.meteredCount.Load())
	require.Greater(t, f.meteredBytes.Load(), int64(6*1000), "six TLS handshakes")
}

func TestDroppedMessageIsAMiss(t *testing.T) {
	result := newFixture(t, applyAlways(relay.ActionDrop)).takeSample(t, plain)
	require.Equal(t, audit.OutcomeMissed, result.Outcome)
	require.False(t, result.IsConcealed)
}

func TestOverstatedHeadIsNotServed(t *testing.T) {
	f := newFixture(t, applyAlways(relay.ActionDrop))
	f.isOverstating.Store(true)
	require.Equal(t, audit.OutcomeUnavailable, f.takeSample(t, plain).Outcome)
}

func TestAlteredOrReplayedMessageIsAMiss(t *testing.T) {
	var first wire.Frame
	for name, replace := range map[string]func(wire.Frame) []byte{
		"altered": func(frame wire.Frame) []byte { return bytes.Replace(frame, []byte("payload"), []byte("altered"), 1) },
		"replayed": func(frame wire.Frame) []byte {
			if first == nil {
				first = bytes.Clone(frame)
			}
			return first
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, func(_ *relay.SubscriptionInfo, delivery relay.Delivery) relay.Decision {
				return relay.Decision{Action: relay.ActionReplace, Replacement: replace(delivery.Frame)}
			})
			require.Equal(t, audit.OutcomeMissed, f.takeSample(t, plain).Outcome)
		})
	}
}

func TestStaleHeadIsAMissUnderACrossCheckAndUnavailableBeforeAWitness(t *testing.T) {
	f := newFixture(t, applyAlways(relay.ActionConceal))
	require.Equal(t, audit.OutcomeServed, f.takeSample(t, plain).Outcome)
	require.Equal(t, audit.OutcomeUnavailable, f.takeSample(t, witnessed).Outcome)
	result := f.takeSample(t, crossChecked)
	require.Equal(t, audit.OutcomeMissed, result.Outcome)
	require.True(t, result.IsConcealed)
}

func TestConcealmentThatEndsBeforeTheDeadlineIsUnavailable(t *testing.T) {
	f := newFixture(t, func(subscription *relay.SubscriptionInfo, delivery relay.Delivery) relay.Decision {
		if delivery.Now.Sub(subscription.StartedAt) < 2*time.Second {
			return relay.Decision{Action: relay.ActionConceal}
		}
		return relay.Decision{}
	})
	f.target.Streams[0].DeadlineMs = time.Minute.Milliseconds()
	require.Equal(t, audit.OutcomeUnavailable, f.takeSample(t, witnessed).Outcome)
}

func TestLateMessageIsUnavailable(t *testing.T) {
	require.Equal(t, audit.OutcomeUnavailable, newFixture(t, applyAlways(relay.ActionDelay)).takeSample(t, witnessed).Outcome)
}

func TestOnlyAnAgedSampleSeesLossOnOldSubscriptions(t *testing.T) {
	const age = 5 * time.Second
	f := newFixture(t, func(subscription *relay.SubscriptionInfo, delivery relay.Delivery) relay.Decision {
		if delivery.Now.Sub(subscription.StartedAt) > age {
			return relay.Decision{Action: relay.ActionDrop}
		}
		return relay.Decision{}
	})
	require.Equal(t, audit.OutcomeServed, f.takeSample(t, plain).Outcome)
	require.Equal(t, audit.OutcomeMissed, f.takeSample(t, audit.SampleRequest{Age: age}).Outcome)
}

func TestStallCountsOnlyWhenAWitnessProvesNewerMessages(t *testing.T) {
	f := newFixture(t, applyAlways(relay.ActionDrop))
	f.isStalled.Store(true)
	require.Eventually(t, func() bool { return f.relays[0].GetStatistics().StalledStreamCount == 1 }, 30*time.Second, publishInterval)
	require.Equal(t, audit.OutcomeUnavailable, f.takeSample(t, witnessed).Outcome)
	f.isPublisherStopped.Store(true)
	f.takeSample(t, plain) // The last message in flight arrives meanwhile.
	require.Equal(t, audit.OutcomeInconclusive, f.takeSample(t, witnessed).Outcome)
}

// An auditor's own timeouts must not count against the accused.
func TestRefusalIsInconclusiveForAnIsolatedAuditor(t *testing.T) {
	f := newFixture(t, nil)
	f.isRefusing.Store(true)
	require.Equal(t, audit.OutcomeUnavailable, f.takeSample(t, witnessed).Outcome)
	f.isLedgerDown.Store(true)
	require.Equal(t, audit.OutcomeInconclusive, f.takeSample(t, witnessed).Outcome, "no ledger")
	f.isLedgerDown.Store(false)
	f.isSharedOutage.Store(true)
	require.Equal(t, audit.OutcomeInconclusive, f.takeSample(t, witnessed).Outcome, "shared outage")
	f.isSharedOutage.Store(false)
	require.NoError(t, f.relays[1].Close())
	require.Equal(t, audit.OutcomeInconclusive, f.takeSample(t, witnessed).Outcome, "no witness")
	ballot := f.runJuror(t, apiv1.PanelKind_PANEL_KIND_SCREENING, apiv1.Charge_CHARGE_UNAVAILABLE, time.Second)
	require.Equal(t, apiv1.Finding_FINDING_ABSTAIN, ballot.Finding)
}

func TestRefusalOfAReassignedStreamDoesNotCount(t *testing.T) {
	f := newFixture(t, nil)
	f.isStreamReassigned.Store(true)
	f.isRefusing.Store(true)
	current := f.newSession(t, f.target)
	current.targetReadAt = time.Now().Add(-audit.GetTargetInterval(testEpoch))
	require.Equal(t, audit.OutcomeInconclusive, f.takeSampleIn(t, current, witnessed).Outcome)
}

func TestAuditFollowsAChangeOfAddress(t *testing.T) {
	f := newFixture(t, applyAlways(relay.ActionDrop))
	earlier := f.target.CloneVT()
	earlier.Relay.Address = f.route.Relays[1].Address
	current := f.newSession(t, earlier)
	current.adoptTarget(f.target)
	require.Equal(t, audit.OutcomeMissed, f.takeSampleIn(t, current, plain).Outcome)
}

func TestAuditContinuesAfterTheIssuerFails(t *testing.T) {
	f := newFixture(t, applyAlways(relay.ActionDrop))
	f.issuerFailureCount.Store(2)
	ballot := f.runJuror(t, apiv1.PanelKind_PANEL_KIND_FIRST_JURY, apiv1.Charge_CHARGE_DROPPING, testEpoch)
	require.Equal(t, apiv1.Finding_FINDING_GUILTY, ballot.Finding)
	require.True(t, ballot.ObservedLoss)
}

func TestJurorAcquitsAnHonestRelay(t *testing.T) {
	ballot := newFixture(t, nil).runJuror(t, apiv1.PanelKind_PANEL_KIND_FIRST_JURY, apiv1.Charge_CHARGE_DROPPING, testEpoch)
	require.Equal(t, apiv1.Finding_FINDING_INNOCENT, ballot.Finding)
	require.Zero(t, ballot.Samples.MissCount)
}

func TestFloodOfRetainedMessagesEndsTheSample(t *testing.T) {
	var f *fixture
	f = newFixture(t, func(_ *relay.SubscriptionInfo, delivery relay.Delivery) relay.Decision {
		live, _ := delivery.Frame.DecodeMessage()
		var flood []byte
		for range 200 {
			flood = append(flood, wire.SignMessage(f.publisherKey, testNetwork, live)...)
			live.Previous, live.Sequence, live.PublishedAtMicros = live.Sequence, live.Sequence+1, live.PublishedAtMicros+time.Minute.Microseconds()
		}
		return relay.Decision{Action: relay.ActionReplace, Replacement: flood}
	})
	result := f.takeSample(t, plain)
	require.Equal(t, audit.OutcomeUnavailable, result.Outcome)
	require.Less(t, result.Cost, 2*minFloodCount)
	require.GreaterOrEqual(t, f.meteredDeliveryCount.Load(), int64(200), "the flood is metered although the audit does not pay for it")
}
