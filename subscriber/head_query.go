package subscriber

import (
	"context"
	"math"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/wire"
)

// startQueryCount other relays are asked for a start when the first relay has no signed frame.
const startQueryCount = 2

// queryHeads asks relays at the same time for a proof of their last message up to until. It returns the valid
// answers. It reads only immutable fields of s, so it may run outside Next.
func (s *Subscription) queryHeads(ctx context.Context, g *grant, relays []*apiv1.RelayEndpoint, until Sequence, pass int) []wire.ProvenHead {
	plan := dialPlan{grant: g, timeout: s.client.dials.getPassTimeout(pass), request: &apiv1.Subscribe{
		Ticket: g.ticket, AfterSequence: uint64(until), UntilSequence: uint64(until),
	}}
	var (
		queries sync.WaitGroup
		mutex   sync.Mutex
		answers []wire.ProvenHead
	)
	for _, relay := range relays {
		queries.Go(func() {
			opened, err := s.dialRelay(ctx, plan, relay, func() {})
			if err != nil {
				return
			}
			opened.closeConnection()
			if proven, err := opened.headProof.Verify(g.publisher, g.network, g.stream); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers = append(answers, proven)
			}
		})
	}
	queries.Wait()
	return answers
}

// findStart returns a sequence number that the publisher has provably reached, or 0. A relay can only make it too
// low, which costs older messages and loses none.
func (s *Subscription) findStart(ctx context.Context) Sequence {
	start := s.link.provenHead.Sequence
	if len(s.link.headProof) == 0 {
		others := s.listOtherRelays()
		for _, answer := range s.queryHeads(ctx, s.grant, others[:min(startQueryCount, len(others))], math.MaxUint64, 0) {
			start = max(start, answer.Sequence)
		}
	}
	return start
}
