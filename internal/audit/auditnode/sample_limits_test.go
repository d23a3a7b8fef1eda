package auditnode

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

func TestOnlyFramesWithoutProgressAreSlowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameCount = surplusFrameBurst + 10*surplusFramesPerSecond
		measureReading := func(getEvents func(index int) []subscribercore.LinkEvent) time.Duration {
			limiter, startedAt := newFrameLimiter(time.Now().Add(-time.Minute)), time.Now()
			for index := range frameCount {
				for _, event := range getEvents(index) {
					limiter.waitAfterFrame(t.Context(), event)
				}
			}
			return time.Since(startedAt)
		}
		newBatch := func(index int, publishedAt time.Time) subscribercore.LinkEvent {
			return subscribercore.LinkEvent{Kind: subscribercore.LinkFrame, Header: wire.Header{FirstSequence: protocol.Sequence(index), PublishedAtMicros: publishedAt.UnixMicro()}}
		}
		now := time.Now()
		require.Zero(t, measureReading(func(index int) []subscribercore.LinkEvent {
			return []subscribercore.LinkEvent{newBatch(index, now), {Kind: subscribercore.LinkGap}}
		}))
		for name, getEvent := range map[string]func(int) subscribercore.LinkEvent{
			"invalid":  func(int) subscribercore.LinkEvent { return subscribercore.LinkEvent{Kind: subscribercore.LinkInvalid} },
			"replayed": func(int) subscribercore.LinkEvent { return newBatch(1, now) },
			"history":  func(index int) subscribercore.LinkEvent { return newBatch(index, now.Add(-time.Hour)) },
		} {
			require.Greater(t, measureReading(func(index int) []subscribercore.LinkEvent { return []subscribercore.LinkEvent{getEvent(index)} }), 9*time.Second, name)
		}
	})
}

func TestPauseOfTheAuditorDoesNotExpireASamplesTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.UnixMilli(1_000_000)
		clock, wakeTime := sampleClock{startTime: start, startedAt: time.Now(), latest: start}, start.Add(2*time.Second)
		time.Sleep(time.Second)
		require.Equal(t, start.Add(time.Second), clock.advanceTime(wakeTime))
		time.Sleep(time.Minute)
		require.Equal(t, start.Add(time.Second), clock.advanceTime(wakeTime))
		time.Sleep(2 * time.Second)
		require.Equal(t, start.Add(3*time.Second), clock.advanceTime(wakeTime), "each timer is extended once, so a sample ends")
	})
}
