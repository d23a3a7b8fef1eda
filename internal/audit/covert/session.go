package covert

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// resumeFraction of the samples that can do so cheaply name an earlier head, as a subscriber that reconnects does.
	resumeFraction = 0.25
	// maxResumeCount is the most messages that a window may hold for a later sample to resume from its head.
	maxResumeCount = 4
	// targetTimeout bounds the time that a sample's result waits for the ledger.
	targetTimeout = 2 * time.Second
)

// targetReader is the part of an audit that follows the accused's AuditTarget.
type targetReader interface {
	needsTarget() bool
	updateTarget(target *apiv1.AuditTarget)
}

// session is what one audit has learned about its accused.
type session struct {
	sampler *Sampler
	target  *apiv1.AuditTarget
	tickets ticketSource
	reader  targetReader

	// targetMutex serializes refreshTarget, and guards targetReadAt.
	targetMutex  sync.Mutex
	targetReadAt time.Time

	mutex  sync.Mutex
	random *rand.Rand
	// accusedEndpoint follows the ledger, because a relay could otherwise end any audit by changing its address.
	accusedEndpoint *apiv1.RelayEndpoint
	// removedStreams have left the accused since the audit began.
	removedStreams map[protocol.StreamID]bool
	lastHeads      map[protocol.StreamID]observedHead
	// minLatencies estimate the offset of each publisher's clock.
	minLatencies map[identity.PublicKey]time.Duration
	// minRoundTrip is 0 until a Pong has arrived.
	minRoundTrip time.Duration
}

type observedHead struct {
	head       protocol.Sequence
	observedAt time.Time
}

func newSession(sampler *Sampler, target *apiv1.AuditTarget, tickets ticketSource, reader targetReader) *session {
	return &session{
		sampler: sampler, target: target, tickets: tickets, reader: reader, targetReadAt: time.Now(),
		random: NewSecretRandom(), accusedEndpoint: target.GetRelay(), removedStreams: map[protocol.StreamID]bool{},
		lastHeads: map[protocol.StreamID]observedHead{}, minLatencies: map[identity.PublicKey]time.Duration{},
	}
}

// refreshTarget rereads a target that is too old to judge a sample with outcome: a relay rightly refuses a stream
// that has left it, and one that has gained traffic may lose more. An audit that has seen no fault reads nothing.
func (s *session) refreshTarget(ctx context.Context, outcome audit.Outcome) {
	maxAge, ledger := audit.GetTargetInterval(s.sampler.config.EpochLength), s.sampler.config.Ledger
	if outcome == audit.OutcomeUnavailable {
		maxAge /= 2
	} else if outcome != audit.OutcomeMissed && !s.reader.needsTarget() {
		return
	}
	s.targetMutex.Lock()
	defer s.targetMutex.Unlock()
	if time.Since(s.targetReadAt) < maxAge || !ledger.IsConnected() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	current, err := ledger.GetAuditTarget(ctx, protocol.RelayID(s.target.GetRelay().GetRelayId()))
	if s.targetReadAt = time.Now(); err == nil {
		s.adoptTarget(current)
		s.reader.updateTarget(current)
	}
}

// adoptTarget records the accused's address and the streams that have left it.
func (s *session) adoptTarget(current *apiv1.AuditTarget) {
	isAssigned := map[uint32]bool{}
	for _, stream := range current.GetStreams() {
		isAssigned[stream.GetStreamId()] = true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.accusedEndpoint = current.GetRelay()
	for _, stream := range s.target.GetStreams() {
		if !isAssigned[stream.GetStreamId()] {
			s.removedStreams[protocol.StreamID(stream.GetStreamId())] = true
		}
	}
}

func (s *session) getAccusedEndpoint() *apiv1.RelayEndpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.accusedEndpoint
}

func (s *session) isRemoved(stream protocol.StreamID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.removedStreams[stream]
}

// chooseAfterSequence returns 0, or a head so recent that the backlog holds about one message.
func (s *session) chooseAfterSequence(request audit.SampleRequest) protocol.Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	setupTime := (1 + subscribeRoundTripCount) * s.minRoundTrip // The TCP handshake comes first.
	if last := s.lastHeads[request.Stream]; time.Since(last.observedAt) < request.Duration-setupTime && s.random.Float64() < resumeFraction {
		return last.head
	}
	return 0
}

// chooseWitness returns another relay of the route, or nil when there is none.
func (s *session) chooseWitness(route *apiv1.StreamRoute) *apiv1.RelayEndpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, position := range s.random.Perm(len(route.GetRelays())) {
		if relay := route.GetRelays()[position]; relay.GetRelayId() != 0 && relay.GetRelayId() != s.target.GetRelay().GetRelayId() {
			return relay
		}
	}
	return nil
}

func (s *session) getRoundTrip() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.minRoundTrip
}

func (s *session) recordPong(stream protocol.StreamID, trace *audit.Trace, roundTrip time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A stream that runs far above its reported rate would have a long backlog.
	if delete(s.lastHeads, stream); len(trace.GetArrivals()) <= maxResumeCount {
		s.lastHeads[stream] = observedHead{head: trace.GetHead(), observedAt: time.Now()}
	}
	if s.minRoundTrip == 0 || roundTrip < s.minRoundTrip {
		s.minRoundTrip = roundTrip
	}
}

func (s *session) countWindow(trace *audit.Trace, requested, observed time.Duration) (deliveredCount, missedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return trace.CountWindow(requested, observed, s.random)
}

// isPossiblyLate reports whether a message took about deadline longer than the publisher's fastest one. The publisher
// may be the cause, so this only prompts witnessed samples.
func (s *session) isPossiblyLate(publisher identity.PublicKey, arrivals []audit.Arrival, deadline time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isLate := false
	for _, arrival := range arrivals {
		latency := arrival.ArrivedAt.Sub(arrival.PublishedAt)
		minLatency, isKnown := s.minLatencies[publisher]
		if !isKnown {
			minLatency = audit.MaxClockOffset
		}
		s.minLatencies[publisher] = min(minLatency, latency)
		isLate = isLate || latency-minLatency > deadline*9/10
	}
	return isLate
}
