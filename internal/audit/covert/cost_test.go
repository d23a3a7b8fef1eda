package covert

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/transport"
)

func TestAuditWithALocalIssuerRequestsNoTicket(t *testing.T) {
	f := newFixture(t, applyAlways(relay.ActionDrop))
	f.sampler.config.LocalIssuer = f
	ballot := f.runJuror(t, apiv1.PanelKind_PANEL_KIND_FIRST_JURY, apiv1.Charge_CHARGE_DROPPING, testEpoch)
	require.Equal(t, apiv1.Finding_FINDING_GUILTY, ballot.Finding)
	require.Zero(t, f.ticketRequestCount.Load())
}

func TestOneRequestCoversTheStreamsOfEveryShard(t *testing.T) {
	f := newFixture(t, nil)
	f.takeSample(t, plain) // The auditor learns which shard answers.
	target := f.target.CloneVT()
	for id := range uint32(3) {
		stream := f.target.Streams[0].CloneVT()
		stream.StreamId, stream.IssuerAddress = 2+id, f.route.Relays[id%2].Address
		target.Streams = append(target.Streams, stream)
	}
	stock := newTicketStock(f.sampler, target)
	require.True(t, stock.refillStock(t.Context(), []int{0, 1, 2, 3}))
	require.Equal(t, 1, stock.takeRequestCount())
}

func TestAgedSampleGetsATicketThatWasNotAnnounced(t *testing.T) {
	f := newFixture(t, nil)
	current := newSession(f.sampler, f.target, newTicketStock(f.sampler, f.target), f)
	require.Equal(t, audit.OutcomeServed, f.takeSampleIn(t, current, audit.SampleRequest{Age: publishInterval}).Outcome)
}

func TestAuditorLeavesAShardThatFails(t *testing.T) {
	f := newFixture(t, nil)
	f.sampler.issuers.addresses.Add(f.serviceKey.Public(), f.route.Relays[0].Address)
	stock := newTicketStock(f.sampler, f.target)
	require.False(t, stock.refillStock(t.Context(), []int{0}))
	require.True(t, stock.refillStock(t.Context(), []int{0}))
}

func TestTargetIsReadBeforeAMissCountsAndNeverInACleanAudit(t *testing.T) {
	f := newFixture(t, nil)
	f.sampler.config.EpochLength = time.Hour
	current := f.newSession(t, f.target)
	current.targetReadAt = time.Now().Add(-time.Hour)
	current.refreshTarget(t.Context(), audit.OutcomeServed)
	require.Zero(t, f.targetReadCount.Load())
	current.refreshTarget(t.Context(), audit.OutcomeMissed)
	current.refreshTarget(t.Context(), audit.OutcomeMissed)
	require.EqualValues(t, 1, f.targetReadCount.Load())
}

func TestSampleOverheadInBytes(t *testing.T) {
	f := newFixture(t, applyAlways(relay.ActionDrop))
	f.takeSampleIn(t, newSession(f.sampler, f.target, localTickets{issuer: f, target: f.target}, f), plain)
	require.Less(t, f.meteredBytes.Load(), int64(1250+131), "the head proof and its field header take 131 bytes")
}

func TestSampleDoesNotResumeWhenItsHandshakeOutlastsItsWindow(t *testing.T) {
	current := newSession(nil, nil, nil, nil)
	current.recordPong(testStream, audit.NewTrace(7, false), time.Hour)
	for range 100 {
		require.Zero(t, current.chooseAfterSequence(audit.SampleRequest{Stream: testStream, Duration: time.Hour}))
	}
}

func TestLongBacklogIsNoFailureAndIsNotRequestedAgain(t *testing.T) {
	f := newFixture(t, nil)
	require.Eventually(t, func() bool { return f.relays[0].GetStatistics().ReceivedCount > 2*maxIdleFrames }, 30*time.Second, publishInterval)
	current := f.newSession(t, f.target)
	current.random = rand.New(constantSource{}) // Every sample that may resume does.
	current.lastHeads[testStream] = observedHead{head: 1, observedAt: time.Now().Add(time.Hour)}
	result := f.takeSampleIn(t, current, plain)
	require.Equal(t, audit.OutcomeServed, result.Outcome)
	require.Greater(t, result.Cost, 2*maxIdleFrames)
	require.Zero(t, current.chooseAfterSequence(audit.SampleRequest{Stream: testStream, Duration: time.Hour}))
}

// constantSource makes Float64 return almost 0.
type constantSource struct{}

func (constantSource) Uint64() uint64 { return 1<<63 | 1<<20 }

// slowReader is the socket of an auditor on an overloaded host.
type slowReader struct {
	net.Conn
	delay time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.delay)
	return r.Conn.Read(buffer)
}

func TestSlowAuditorMetersEveryMessageThatTheRelaySent(t *testing.T) {
	var sentCount atomic.Int64
	f := newFixture(t, func(*relay.SubscriptionInfo, relay.Delivery) relay.Decision {
		sentCount.Add(1)
		return relay.Decision{}
	})
	f.sampler.config.AuditDial = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := transport.ResolveDial(nil)(ctx, network, address)
		return slowReader{Conn: socket, delay: 5 * publishInterval}, err
	}
	for _, request := range []audit.SampleRequest{plain, crossChecked} {
		f.takeSample(t, request)
		require.Equal(t, sentCount.Load(), f.meteredDeliveryCount.Load(), "%+v", request)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	f.newSession(t, f.target).takeSample(ctx, audit.SampleRequest{Stream: testStream, Duration: time.Minute})
	require.Equal(t, sentCount.Load(), f.meteredDeliveryCount.Load(), "the audit ended during the sample")
}
