package covert

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/retry"
)

const (
	// The look-ahead doubles after a batch that lasted under fastBatchEpochFraction, and halves after any other: a
	// short or slow audit wastes few tickets and a fast one makes few requests.
	initialLookahead       = 24
	maxLookahead           = 256
	fastBatchEpochFraction = 0.2
	maxSparesPerStream     = 8
)

// ticketStock holds tickets for an audit's next samples. A fresh sample never waits for the issuer: samples that were
// released together would exceed the rate that the threshold assumes.
type ticketStock struct {
	sampler    *Sampler
	target     *apiv1.AuditTarget
	isLow      chan struct{}
	firstBatch chan struct{}
	// requestCount is the number of ticket requests that no sample has been charged for.
	requestCount atomic.Int64

	mutex sync.Mutex
	// tickets and routes are keyed by the stream's index in target.
	tickets map[int][]*credentials
	routes  map[int]*apiv1.StreamRoute
	// spares serve cross-checks: one extra ticket of each stream, and tickets whose samples have ended.
	spares     map[int][]*credentials
	takenCount int
	lookahead  int
}

func newTicketStock(sampler *Sampler, target *apiv1.AuditTarget) *ticketStock {
	return &ticketStock{
		sampler: sampler, target: target, isLow: make(chan struct{}, 1), firstBatch: make(chan struct{}),
		tickets: map[int][]*credentials{}, spares: map[int][]*credentials{}, routes: map[int]*apiv1.StreamRoute{}, lookahead: initialLookahead,
	}
}

func (s *ticketStock) waitForFirstBatch(ctx context.Context) {
	select {
	case <-s.firstBatch:
	case <-ctx.Done():
	}
}

// takeTicket fetches the ticket of an aged sample, whose stream the audit does not announce.
func (s *ticketStock) takeTicket(ctx context.Context, request audit.SampleRequest) *credentials {
	if request.IsRecheck {
		return s.takeSpare(request.StreamIndex)
	}
	if index := request.StreamIndex; request.Age > 0 && s.fetchTickets(ctx, s.target.GetStreams()[index].GetServiceKey(), map[int]int{index: 1}) != nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Age == 0 {
		s.takenCount++
	}
	if 3*s.takenCount >= 2*s.lookahead {
		notify(s.isLow)
	}
	requiredExpiry := request.OpenedAt.Add(request.Age + request.Duration + audit.MaxClockOffset)
	stock := slices.DeleteFunc(s.tickets[request.StreamIndex], func(grant *credentials) bool {
		return protocol.Timestamp(grant.ticket.GetExpiresAtMs()) <= requiredExpiry
	})
	if len(stock) == 0 {
		delete(s.tickets, request.StreamIndex)
		notify(s.isLow)
		return nil
	}
	s.tickets[request.StreamIndex] = stock[1:]
	return stock[0]
}

// takeSpare returns nil when the stream has no spare ticket.
func (s *ticketStock) takeSpare(streamIndex int) *credentials {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	spares := s.spares[streamIndex]
	if len(spares) == 0 {
		return nil
	}
	s.spares[streamIndex] = spares[1:]
	return spares[0]
}

func (s *ticketStock) addSpare(streamIndex int, grant *credentials) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	spares := append(s.spares[streamIndex], grant)
	s.spares[streamIndex] = spares[max(0, len(spares)-maxSparesPerStream):]
}

func (s *ticketStock) takeRequestCount() int { return int(s.requestCount.Swap(0)) }

// maintainStock refills the stock until ctx ends. After a refill that left a shortage it pauses, for longer each time.
func (s *ticketStock) maintainStock(ctx context.Context, listUpcoming func(count int) []int) {
	failureCount := 0
	signalFirstBatch := sync.OnceFunc(func() { close(s.firstBatch) })
	for lookahead := initialLookahead; ; {
		isComplete, refilledAt := s.refillStock(ctx, listUpcoming(lookahead)), time.Now()
		signalFirstBatch()
		if isComplete {
			failureCount = 0
		} else {
			_ = retry.Sleep(ctx, retry.GetDelay(failureCount, 100*time.Millisecond, max(s.sampler.config.EpochLength/60, time.Second)))
			failureCount++
		}
		select {
		case <-s.isLow:
		case <-ctx.Done():
			return
		}
		if time.Since(refilledAt).Seconds() < fastBatchEpochFraction*s.sampler.config.EpochLength.Seconds() {
			lookahead = min(2*lookahead, maxLookahead)
		} else {
			lookahead = max(lookahead/2, initialLookahead)
		}
	}
}

// refillStock makes one request for each sponsor with an upcoming stream that lacks tickets.
func (s *ticketStock) refillStock(ctx context.Context, upcoming []int) (isComplete bool) {
	neededCounts := map[int]int{}
	for _, index := range upcoming {
		neededCounts[index]++
	}
	shortages := map[string]map[int]int{} // By service key, then by the stream's index.
	s.mutex.Lock()
	s.takenCount, s.lookahead = 0, len(upcoming)
	for index, neededCount := range neededCounts {
		if shortage := neededCount - len(s.tickets[index]); shortage > 0 {
			serviceKey := string(s.target.GetStreams()[index].GetServiceKey())
			if shortages[serviceKey] == nil {
				shortages[serviceKey] = map[int]int{}
			}
			shortages[serviceKey][index] = shortage
		}
	}
	s.mutex.Unlock()

	results := make(chan error, len(shortages))
	for serviceKey, counts := range shortages {
		go func() { results <- s.fetchTickets(ctx, []byte(serviceKey), counts) }()
	}
	isComplete = true
	for range shortages {
		if err := <-results; err != nil {
			isComplete = false
			if ctx.Err() == nil {
				s.sampler.config.Logger.Debug("cannot fetch audit tickets", "accused_id", s.target.GetRelay().GetRelayId(), "error", err)
			}
		}
	}
	return isComplete
}

func (s *ticketStock) fetchTickets(ctx context.Context, encodedKey []byte, counts map[int]int) error {
	serviceKey, err := identity.NewPublicKey(encodedKey)
	if err != nil {
		return fmt.Errorf("service_key of the audit target: %w", err)
	}
	request := &apiv1.IssueAuditTicketsRequest{RelayId: s.target.GetRelay().GetRelayId()}
	indexes, keys := map[uint32]int{}, map[uint32][]identity.PrivateKey{}
	for index, count := range counts {
		order := &apiv1.AuditTicketOrder{StreamId: s.target.GetStreams()[index].GetStreamId(), OmitRoute: s.hasRoute(index)}
		if !order.OmitRoute {
			count++ // The first batch brings a spare.
		}
		for range count {
			key := identity.GenerateKey()
			keys[order.StreamId], order.SubscriberKeys = append(keys[order.StreamId], key), append(order.SubscriberKeys, key.Public().Bytes())
		}
		indexes[order.StreamId], request.Orders = index, append(request.Orders, order)
	}
	s.requestCount.Add(1)
	address := s.sampler.issuers.chooseAddress(serviceKey, s.target)
	response, err := s.sampler.issuers.requestTickets(ctx, address, serviceKey, request)
	s.sampler.RecordTraffic(audit.KindTicketRequest, 1, 0)
	if err != nil {
		return fmt.Errorf("issuer %q: %w", address, err)
	}
	for _, batch := range response.GetBatches() {
		stream := batch.GetRoute().GetStreamId()
		if index, isOrdered := indexes[stream]; isOrdered && len(batch.GetTickets()) == len(keys[stream]) && s.addBatch(index, batch, keys[stream]) {
			delete(indexes, stream)
		}
	}
	if len(indexes) > 0 {
		s.sampler.issuers.forgetAddress(serviceKey) // Its view of the ledger may be behind.
		return fmt.Errorf("issuer %q served %d of %d streams", address, len(counts)-len(indexes), len(counts))
	}
	return nil
}

func (s *ticketStock) hasRoute(index int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.routes[index] != nil
}

func (s *ticketStock) addBatch(index int, batch *apiv1.AuditTicketBatch, keys []identity.PrivateKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	route := s.routes[index]
	isFirstBatch := route == nil
	if isFirstBatch {
		route = batch.GetRoute()
	}
	publisherKey, err := identity.NewPublicKey(route.GetPublisherKey())
	if err != nil {
		return false
	}
	s.routes[index] = route
	for position, ticket := range batch.GetTickets() {
		grant := &credentials{key: keys[position], ticket: ticket, route: route, publisherKey: publisherKey}
		if isFirstBatch && position == 0 {
			s.spares[index] = append(s.spares[index], grant)
		} else {
			s.tickets[index] = append(s.tickets[index], grant)
		}
	}
	return true
}
