package subscriber

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/retry"
)

// runEndCacheSize bounds the publisher restarts whose query results a Client keeps.
const runEndCacheSize = 4096

// runEnd is the last message that any relay has had from before a publisher's restart.
type runEnd struct {
	// sequence is 0 when no relay has had one.
	sequence Sequence
	// isConfirmed is false when the answer rests on fewer than two relays of a stream that has more.
	isConfirmed bool
}

type runEndKey struct {
	network   protocol.NetworkID
	publisher identity.PublicKey
	stream    protocol.StreamID
	position  Sequence
}

type runEndQuery struct {
	// result is valid once done is closed.
	result runEnd
	done   chan struct{}
}

// runEndCache runs one query for all of a client's subscriptions to the same stream.
type runEndCache = lru.Cache[runEndKey, *runEndQuery]

func newRunEndCache() *runEndCache {
	cache, _ := lru.New[runEndKey, *runEndQuery](runEndCacheSize) // It fails only for a size below 1.
	return cache
}

// findRunEnd asks every relay for its last message up to position. One honest answer suffices, because an answer is
// signed by the publisher and can only be too low.
func (s *Subscription) findRunEnd(ctx context.Context, position Sequence) (runEnd, error) {
	s.grant, _ = s.keeper.getGrant()
	g, created := s.grant, &runEndQuery{done: make(chan struct{})}
	key := runEndKey{network: g.network, publisher: g.publisher, stream: g.stream, position: position}
	query, exists, _ := s.client.runEnds.PeekOrAdd(key, created)
	if !exists {
		query = created
		go func() {
			defer close(created.done)
			// Other subscriptions may wait for the result, so only the dials' timeouts end the query.
			if created.result = s.queryRunEnd(context.WithoutCancel(ctx), g, position); !created.result.isConfirmed {
				s.client.runEnds.Remove(key)
			}
		}()
	}
	select {
	case <-query.done:
		return query.result, nil
	case <-ctx.Done():
		return runEnd{}, ctx.Err()
	case <-s.lifetime.Done():
		return runEnd{}, s.lifetime.Err()
	}
}

// queryRunEnd repeats the query, up to minRepairPasses times, until most relays answer.
func (s *Subscription) queryRunEnd(ctx context.Context, g *grant, position Sequence) (end runEnd) {
	for pass := 0; ; pass++ {
		answers := s.queryHeads(ctx, g, g.relays, position, pass)
		for _, answer := range answers {
			if answer.IsMessage && answer.Sequence <= position {
				end.sequence = max(end.sequence, answer.Sequence)
			}
		}
		end.isConfirmed = end.isConfirmed || len(answers) >= min(2, len(g.relays))
		if len(answers) > len(g.relays)/2 || pass+1 == minRepairPasses {
			return end
		}
		time.Sleep(retry.GetDelay(pass, 500*time.Millisecond, 2*time.Second))
	}
}
