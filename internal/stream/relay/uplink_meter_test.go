package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/stream/relay/eventloop"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// timedSocket acknowledges each write at once, or never.
type timedSocket struct {
	eventloop.Socket
	isPrompt bool
	progress eventloop.Progress
}

func (s *timedSocket) IsBlocked() bool                          { return false }
func (s *timedSocket) ReadProgress() (eventloop.Progress, bool) { return s.progress, true }

func (s *timedSocket) Send(frames []byte) {
	if s.progress.SentBytes += uint64(len(frames)); s.isPrompt {
		s.progress.AcknowledgedBytes = s.progress.SentBytes
	}
}

// writingSocket writes to the subscribers in the same task as the publisher's Ping, so no scheduling leaves a sample without them.
type writingSocket struct {
	*timedSocket
	subscribers []*connection
}

func (s writingSocket) Send(frames []byte) {
	s.timedSocket.Send(frames)
	for _, c := range s.subscribers {
		c.shard.timed.addSubscriberWrite(c)
		c.sendFrames(frames)
	}
}

func TestUplinkIsCongestedOnlyIfEveryPathIsDelayed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isPublisherPrompt, isCongested bool
		areSubscribersPrompt           []bool
	}{
		"every path":          {isCongested: true, areSubscribersPrompt: []bool{false, false}},
		"every subscriber":    {isPublisherPrompt: true, areSubscribersPrompt: []bool{false, false}},
		"publisher and some":  {areSubscribersPrompt: []bool{true, false}},
		"the publisher alone": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &Server{ctx: t.Context()}
			sh, err := startShard(s, 0)
			require.NoError(t, err)
			defer sh.Stop()
			s.shards = []*shard{sh}
			publisher := writingSocket{timedSocket: &timedSocket{isPrompt: test.isPublisherPrompt}}
			for _, isPrompt := range test.areSubscribersPrompt {
				publisher.subscribers = append(publisher.subscribers, &connection{shard: sh, socket: &timedSocket{isPrompt: isPrompt}})
			}
			sh.publishers[&publisherLink{connection: &connection{shard: sh, socket: publisher}}] = struct{}{}
			require.Equal(t, test.isCongested, s.sampleUplink().QueueDelay >= relaycore.CongestedDelay)
		})
	}
}

func TestOutputOfAPauseDelaysNoFeedAfterIt(t *testing.T) {
	clock := outputClock{startedAt: time.Now()}
	clock.setByteRate(0, 1)
	require.Greater(t, clock.addBytes(1e6), 24*time.Hour)
	clock.setByteRate(1e6, 0)
	require.LessOrEqual(t, clock.addBytes(0), time.Second)
}
