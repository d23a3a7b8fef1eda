package publishercore

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
)

var largePayload = strings.Repeat("x", 10_000)

func newPayloads(count, size int) []string {
	payloads := make([]string, count)
	for index := range payloads {
		payloads[index] = fmt.Sprintf("%0*d", size, index)
	}
	return payloads
}

func TestIdleStreamSendsAtOnceAndBusyStreamAtTheInterval(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishAll("a")
	p.runDueRound()
	p.publishAll("b", "c")
	w.advanceTime(stepDuration)
	require.Equal(t, []string{"a"}, w.readStream(0, 0))
	w.advanceTime(batchInterval - stepDuration)
	require.Equal(t, []string{"a", "b", "c"}, w.readStream(0, 0))
	require.Len(t, w.listFrames(0, wire.TypeBatch), 2)
}

func TestBatchesGrowOnlyWhileNoRelayKeepsUp(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	var payloads []string
	publishForASecond := func() (batchCount int) {
		previousCount := len(p.history.batches)
		for range time.Second / batchInterval {
			payloads = append(payloads, fmt.Sprint(len(payloads)))
			p.publishAll(payloads[len(payloads)-1])
			w.advanceTime(batchInterval)
		}
		return len(p.history.batches) - previousCount
	}
	for index := 1; index < relayCount; index++ {
		p.links[index].nextTurnAt = w.now.Add(time.Minute)
	}
	publishForASecond()
	require.EqualValues(t, time.Second/batchInterval, publishForASecond(), "one prompt relay")

	p.links[0].nextTurnAt = w.now.Add(2 * time.Second)
	publishForASecond()
	require.EqualValues(t, time.Second/congestedBatchInterval, publishForASecond(), "no prompt relay")

	publishForASecond()
	require.EqualValues(t, time.Second/batchInterval, publishForASecond(), "after recovery")
	require.Equal(t, payloads, w.readStream(0, 0))
}

func TestHeartbeatsFollowSilenceAndTheEndOfABurst(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	w.advanceTime(2*wire.GetHeartbeatInterval(epochLength) + time.Second)
	require.Len(t, w.listFrames(0, wire.TypeHeartbeat), 3)

	for batchCount, expectedType := range map[int]wire.FrameType{wire.BurstBatchCount - 1: wire.TypeBatch, wire.BurstBatchCount: wire.TypeHeartbeat} {
		w.advanceTime(time.Second)
		for range batchCount {
			w.advanceTime(wire.BurstInterval - stepDuration)
			p.publishAll("a")
		}
		w.advanceTime(wire.BurstInterval)
		require.Equal(t, expectedType, w.relays[0].log.GetLatest().Type)
	}
	w.advanceTime(time.Second)
	require.Len(t, w.listFrames(0, wire.TypeHeartbeat), 4)
}

func TestConfirmationNeedsAMajorityWithoutGaps(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishAll("a", "b")
	head := p.RequestConfirmation(w.now)
	for relay, ack := range map[protocol.RelayID]*apiv1.StreamAck{
		1: {Head: uint64(head)},
		2: {Head: 1 << 62},
		3: {Head: uint64(head), GapEnd: uint64(head - 1)},
		4: {Head: uint64(head - 2)},
	} {
		require.NoError(t, p.HandleAck(w.now, relay, ack))
	}
	isFinal, err := p.CheckConfirmation(head)
	require.False(t, isFinal)
	require.ErrorIs(t, err, ErrUnconfirmed)

	require.NoError(t, p.HandleAck(w.now, 4, &apiv1.StreamAck{Head: uint64(head - 1)}))
	_, err = p.CheckConfirmation(head)
	require.NoError(t, err)
	require.Equal(t, head, p.findFeed(2).acknowledged, "an overstated head must not cover later messages")
}

func TestMajorityWithAGapGetsItResent(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.disconnectRelays(0, 1, 2)
	p.publishAll(newPayloads(100, 10_000)...)
	w.advanceTime(time.Second)
	for index := range 3 {
		w.relays[index].receiveFrame(w.relays[4].log.GetLatest(), w.relays[4].frames[len(w.relays[4].frames)-1])
		require.NotZero(t, w.relays[index].log.GetGapEnd())
	}
	p.connectRelays(0, 1, 2)
	require.NoError(t, p.flushMessages())
}

func TestHalfOpenConnectionsLoseNothing(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	for index := range p.links {
		p.links[index].isSilent = true
	}
	count := p.publishFor(30*time.Second, largePayload)
	require.InDelta(t, maxUnconfirmedBytes, count*len(largePayload), 2*wire.MaxBatchSize)
	require.ErrorIs(t, p.flushMessages(), ErrUnconfirmed)
	require.ErrorContains(t, errors.Join(p.warnings...), "no majority has answered")

	p.connectRelays(0, 1, 2, 3, 4)
	require.NoError(t, p.flushMessages())
	require.Len(t, w.readStream(0, 0), count)
}

func TestLivenessPingsAndThenGivesUp(t *testing.T) {
	var liveness Liveness
	now := time.Unix(1, 0)
	needsPing, err := liveness.Check(now)
	require.NoError(t, err)
	require.False(t, needsPing)

	liveness.RecordWrite(now)
	now = now.Add(time.Hour) // The publisher was paused.
	needsPing, err = liveness.Check(now)
	require.NoError(t, err)
	require.True(t, needsPing)

	now = now.Add(ProgressTimeout)
	liveness.RecordWrite(now)
	_, err = liveness.Check(now)
	require.Error(t, err, "further writes must not postpone the timeout")
	liveness.RecordRead()
	_, err = liveness.Check(now)
	require.NoError(t, err)
}

func TestBurstLargerThanTheBudgetReachesEveryRelay(t *testing.T) {
	const budgetSize = 16 << 20
	w := newWorld(t)
	p := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.Budget = NewBudget(budgetSize) })
	payloads := newPayloads(30_000, 1000)
	for _, payload := range payloads {
		p.publishAll(payload)
		require.LessOrEqual(t, p.history.getSize(), int64(budgetSize/2+2*wire.MaxBatchSize))
	}
	p.closeCleanly()
	require.NoError(t, p.flushMessages())
	require.EqualValues(t, budgetSize, p.config.Budget.freeBytes.Load())
	for relay := range relayCount {
		require.Equal(t, payloads, w.readStream(relay, 0))
	}
}

func TestSlowMajorityCausesBackpressureAndNoLoss(t *testing.T) {
	w := newWorld(t)
	p := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.Budget = NewBudget(2 << 20) })
	for index := 1; index < relayCount; index++ {
		p.links[index].turnInterval = 500 * time.Millisecond
	}
	payloads := newPayloads(500, 10_000)
	p.publishConfirmed(payloads...)
	require.Equal(t, payloads, w.readStream(4, 0))
}

func TestBlockedStreamsLeaveMemoryForOthers(t *testing.T) {
	const budgetSize = 4 << 20
	budget := NewBudget(budgetSize)
	shareBudget := func(config *Config, _ *Route) { config.Budget = budget }
	for range 4 {
		blocked := newWorld(t).startConfiguredPublisher(shareBudget)
		blocked.disconnectRelays(0, 1, 2, 3, 4)
		require.Positive(t, blocked.publishFor(time.Second, largePayload))
	}
	require.Positive(t, budget.freeBytes.Load())
	newWorld(t).startConfiguredPublisher(shareBudget).publishConfirmed(newPayloads(2*budgetSize/10_000, 10_000)...)
}

func TestConfirmedHistoryOfQuietStreamsLeavesMemoryForABusyOne(t *testing.T) {
	const budgetSize = 2 << 20
	budget := NewBudget(budgetSize)
	shareBudget := func(config *Config, _ *Route) { config.Budget = budget }
	for range 60 {
		newWorld(t).startConfiguredPublisher(shareBudget).publishConfirmed(newPayloads(4, 10_000)...)
	}
	busy := newWorld(t).startConfiguredPublisher(shareBudget)
	busy.disconnectRelays(0, 1, 2, 3, 4)
	require.GreaterOrEqual(t, busy.publishFor(time.Second, largePayload)*len(largePayload), budgetSize/4-wire.MaxBatchSize)
	busy.connectRelays(0, 1, 2, 3, 4)
	require.NoError(t, busy.flushMessages())
}

func TestBusyStreamYieldsItsTurnAndBoundsItsQueue(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishAll(newPayloads(300, 10_000)...)
	queuedSize := 0
	for range 300 {
		frames, _ := p.AppendFrames(w.now, 1, nil)
		require.Less(t, len(frames), 2*wire.MaxBatchSize)
		queuedSize += len(frames)
	}
	require.InDelta(t, maxInFlightBytes, queuedSize, 2*wire.MaxBatchSize)
}

func TestBackpressureSlowsOnlyToTheDeclaredRate(t *testing.T) {
	for declaredRate, expectedRate := range map[uint32]float64{0: defaultByteRate / 1003.0, 50: 50} {
		w := newWorld(t)
		w.relays[0].hasBackpressure = true
		p := w.startConfiguredPublisher(func(_ *Config, route *Route) { route.DeclaredRate = declaredRate })
		p.publishFor(2*rateWindow, largePayload[:1000])
		require.InEpsilon(t, 4*expectedRate, p.publishFor(4*time.Second, largePayload[:1000]), 0.01)
		p.disconnectRelays(0)
		require.Greater(t, p.publishFor(stepDuration, largePayload[:1000]), 3000)
	}
}

func TestBackpressureCannotHoldDownAStreamWithoutADeclaredRate(t *testing.T) {
	w := newWorld(t)
	p := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.Budget = NewBudget(16 << 20) })
	// offerFor offers twice defaultByteRate.
	offerFor := func(duration time.Duration) (refusedCount int) {
		for end := w.now.Add(duration); w.now.Before(end); w.advanceTime(stepDuration) {
			if p.tryPublish(largePayload) != nil {
				refusedCount++
			}
			for index := range w.relays {
				w.relays[index].frames = nil
			}
		}
		return refusedCount
	}
	w.relays[0].hasBackpressure = true
	require.Positive(t, offerFor(wire.BackpressureWindow/2), "a burst of 60 MB is slowed")
	offerFor(wire.BackpressureWindow)
	require.Zero(t, offerFor(10*time.Second))
}

func TestStreamKeepsFlowingThroughAMinorityAndFlushFails(t *testing.T) {
	w := newWorld(t)
	p := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.Budget = NewBudget(2 << 20) })
	p.publishConfirmed("confirmed")
	confirmed := p.RequestConfirmation(w.now)
	p.disconnectRelays(1, 2, 3, 4)
	payloads := newPayloads(500, 10_000)
	p.publishAll(payloads...)
	p.connectRelays(1, 2, 3, 4)
	w.advanceTime(time.Second)

	require.Equal(t, payloads, w.readStream(0, confirmed))
	require.Contains(t, w.readStream(1, 0), "<missing>")
	require.ErrorContains(t, p.flushMessages(), "buffer overflowed")
	_, err := p.CheckConfirmation(confirmed)
	require.NoError(t, err)
	require.False(t, p.confirmation.isPending(), "the stream must return to full speed")
}

func TestRestartedRelayGetsRecentHistory(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed(newPayloads(1500, 10_000)...)
	w.restartRelays(0)
	w.waitUntil(func() bool {
		return w.relays[0].log.GetGapEnd() != 0 && w.relays[0].log.GetGapEnd() == p.getReplayStart()
	})
	require.InEpsilon(t, maxReplayBytes, w.relays[0].log.GetByteCount(), 0.02)
	require.Equal(t, p.history.batches[len(p.history.batches)-1].frame, w.relays[0].frames[0], "the latest batch comes first")

	w.restartRelays(0, 1, 2, 3, 4)
	w.waitUntil(func() bool { return w.relays[0].log.GetHead() == p.history.head })
	require.InEpsilon(t, maxReplayBytes, len(w.readStream(0, 0))*10_000, 0.02, "without a peer that has the history, it comes in order")

	w.advanceTime(wire.GetRetentionTime(epochLength) + wire.GetHeartbeatInterval(epochLength))
	require.Len(t, p.history.batches, 1, "only the last value stays")
	w.restartRelays(0)
	w.waitUntil(func() bool { return w.relays[0].log.GetHead() == p.history.head })
}

func TestRefusingRelayIsAttachedAgain(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	w.relays[0].isRefusing = true
	p.publishConfirmed("a")
	w.advanceTime(time.Minute)
	w.relays[0].isRefusing = false
	w.advanceTime(ProgressTimeout + time.Second)
	require.Equal(t, []string{"a"}, w.readStream(0, 0))
}

func TestServiceLeavesOutTheTimeOfASilentRelay(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	start := w.now
	p.links[0].isSilent = true
	w.advanceTime(time.Minute)
	p.connectRelays(0)
	w.advanceTime(time.Minute + time.Second)
	served := map[protocol.RelayID]time.Duration{}
	for _, period := range p.TakeService() {
		require.False(t, period.Start.Before(start))
		served[period.Relay] += period.End.Sub(period.Start).Round(time.Second)
	}
	require.Equal(t, time.Minute, served[1])
	require.Equal(t, 2*time.Minute, served[2])
}

func TestPayloadKeyFollowsTheHourAndTheServiceKey(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	for _, key := range []identity.PrivateKey{serviceKey, serviceKey, identity.NewKeyFromSeed([32]byte{3})} {
		route := p.route
		var err error
		route.Secret, err = payloadkey.NewIssuerSecret(key, publisherKey.Public())
		require.NoError(t, err)
		if route.Secret == p.route.Secret {
			w.now = w.now.Add(time.Hour)
		} else {
			p.SetRoute(w.now, route)
		}
		p.publishConfirmed("a")
		expectedID, payloadKey := route.Secret.DeriveKey(protocol.StreamScope{}, payloadkey.GetHour(w.now))
		batches := w.listFrames(0, wire.TypeBatch)
		header, err := batches[len(batches)-1].DecodeHeader()
		require.NoError(t, err)
		require.Equal(t, expectedID, header.KeyID)
		_, err = wiretest.DecryptBatch(batches[len(batches)-1], payloadKey)
		require.NoError(t, err)
	}
}

// BenchmarkPublish measures the core's cost for each 200-byte message to 5 relays, by the messages in a batch.
func BenchmarkPublish(b *testing.B) {
	for _, batchSize := range []int{1, 20, 150} {
		b.Run(fmt.Sprint("batch_size=", batchSize), func(b *testing.B) {
			w := newWorld(b)
			p, payload, buffer := w.startPublisher(), make([]byte, 200), []byte(nil)
			for b.Loop() {
				if p.builder.GetMessageCount() == batchSize {
					p.SealBatch(w.now)
				}
				if _, err := p.PublishMessage(w.now, wire.Message{Subject: "eq.AAPL", Payload: payload}); err != nil {
					b.Fatal(err)
				}
				for _, relay := range p.TakeActions().Writable {
					buffer, _ = p.AppendFrames(w.now, relay, buffer[:0])
					_ = p.HandleAck(w.now, relay, &apiv1.StreamAck{Head: uint64(p.history.head)})
				}
			}
		})
	}
}
