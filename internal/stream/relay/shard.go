package relay

import (
	"math/rand/v2"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/stream/relay/eventloop"
)

// shard is one event loop with its connections. Its fields are used only on that loop.
type shard struct {
	*eventloop.Loop
	server      *Server
	index       int
	connections map[*connection]struct{}
	publishers  map[*publisherLink]struct{}
	fanOuts     map[*fanOut]struct{}
	checks      connectionChecks
	replay      replayQueue
	output      outputQueue
	timed       timedWrites
	delay       delayMeter
	counters    Counters
	closeCounts map[apiv1.CloseCode]uint64
}

func startShard(server *Server, index int) (*shard, error) {
	loop, err := eventloop.Start()
	if err != nil {
		return nil, err
	}
	sh := &shard{
		Loop: loop, server: server, index: index,
		connections: make(map[*connection]struct{}), publishers: make(map[*publisherLink]struct{}),
		fanOuts: make(map[*fanOut]struct{}), closeCounts: make(map[apiv1.CloseCode]uint64),
	}
	sh.replay.shard, sh.output.shard = sh, sh
	return sh, nil
}

func (s *Server) pickShard() *shard { return s.shards[rand.IntN(len(s.shards))] }

func (sh *shard) checkPublishers() {
	for link := range sh.publishers {
		link.checkLiveness(sh.server.config.Now())
		link.checkTimedAck()
		link.sendAck()
	}
}

func (sh *shard) closeConnections() {
	for group := range sh.fanOuts {
		flushFeeds(group.feeds)
	}
	for c := range sh.connections {
		c.closeWithReason(errShuttingDown)
	}
}
