package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
)

// virtualTimer is a timer.Precise for one goroutine in a synctest bubble.
type virtualTimer struct{ firesAt time.Time }

func (v *virtualTimer) Reset(delay time.Duration) { v.firesAt = time.Now().Add(delay) }
func (v *virtualTimer) Wait() bool                { time.Sleep(time.Until(v.firesAt)); return true }
func (v *virtualTimer) Close()                    {}

func TestTickerFiresEachSecondAndOnceForEachRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ticks := newTicker(new(virtualTimer))
		requireTick := func(expectedMs int, checksConnections, checksStreams bool) {
			fired, _ := ticks.waitForTick()
			require.Equal(t, tick{ticks.startedAt.Add(time.Duration(expectedMs) * time.Millisecond), checksConnections, checksStreams}, fired)
		}
		requireTick(250, false, true)
		requireTick(1000, true, false)
		time.Sleep(300 * time.Millisecond)
		ticks.requestTick()
		time.Sleep(300 * time.Millisecond)
		ticks.requestTick()
		requireTick(1500, false, true)
		ticks.requestTick()
		time.Sleep(3 * time.Second)
		requireTick(1750, true, true)
		for _, second := range []int{5, 6, 7, 8} {
			requireTick(1000*second, true, second == 8)
		}
	})
}

func TestOnlyAStreamWithATimelyPublisherAndNoPeerNeedsNoTick(t *testing.T) {
	now := time.Now()
	for name, change := range map[string]func(*stream){
		"":             func(*stream) {},
		"no publisher": func(st *stream) { st.hasPublisher = false },
		"late frame":   func(st *stream) { st.lateLink.lateReceivedAt = now },
		"silence": func(st *stream) {
			st.publisherSeenAt = now.Add(maintenanceInterval - st.server.config.getSilenceTimeout())
		},
		"followed peer": func(st *stream) { st.follower.cancelByPeer = map[uint32]context.CancelFunc{1: nil} },
		"ring":          func(st *stream) { st.ringPeers = map[uint32]*ringPeer{1: nil} },
		"fill":          func(st *stream) { st.filler.isRunning = true },
		"failed fill":   func(st *stream) { st.filler.retryAt = now },
		"drain":         func(st *stream) { st.unassignedAt = now },
	} {
		server := &Server{config: Config{EpochLength: time.Minute}, ticker: &ticker{timer: new(virtualTimer)}}
		st := &stream{server: server, hasPublisher: true, publisherSeenAt: now}
		st.route.Store(new(route))
		change(st)
		st.requestTickLocked(now)
		require.Equal(t, name != "", server.ticker.isRequested.Load(), name)
	}
}

func TestFirstLateFrameRequestsATick(t *testing.T) {
	server := &Server{config: Config{EpochLength: time.Minute, Now: time.Now}, ticker: &ticker{timer: new(virtualTimer)}}
	assigned := &route{StreamRoute: &apiv1.StreamRoute{DeadlineMs: 5000}}
	st, run := newStream(server, assigned), wiretest.Stream{Key: identity.GenerateKey(), ID: 1}.StartFirstRun()
	link, publishedAt := new(publisherLink), time.Now()
	for _, delay := range []time.Duration{0, assigned.getDeadline()} {
		frame := run.SignHeartbeat(publishedAt.Add(delay / 4))
		header, err := frame.DecodeHeader()
		require.NoError(t, err)
		link.receivedAt = publishedAt.Add(delay)
		link.appendFrame(st, assigned, header, frame)
		require.Equal(t, delay > 0, server.ticker.isRequested.Load(), delay)
	}
}

func TestLinkGetsEachTickBeforeItsPingAndUntilThePong(t *testing.T) {
	now := time.Now()
	for silence, expectsTick := range map[time.Duration]bool{0: false, time.Second: false, 1500 * time.Millisecond: true, time.Minute: true} {
		server := &Server{ticker: &ticker{timer: new(virtualTimer)}}
		link := &publisherLink{
			connection: &connection{shard: &shard{server: server}, hasSentClose: true}, receivedAt: now.Add(-silence), meanInterval: 2 * time.Second / pingSilenceFactor,
		}
		link.checkLiveness(now)
		require.Equal(t, expectsTick, server.ticker.isRequested.Load(), silence)
	}
}
