package relay

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// route is an immutable StreamRoute with its keys decoded.
type route struct {
	*apiv1.StreamRoute
	publisherKey, serviceKey identity.PublicKey
	verifier                 *wire.Verifier
	// replacedKey, the publisher key before publisherKey, may end its run until replacedKeyExpiry.
	replacedKey       identity.PublicKey
	replacedKeyExpiry time.Time
	// tickets accepts only serviceKey.
	tickets ticket.Stream
	// nodeKey signs the tickets with which the relay samples itself.
	nodeKey identity.PublicKey
	// The connections that previousServiceKey admitted stay open until previousServiceKeyExpiry.
	previousServiceKey       identity.PublicKey
	previousServiceKeyExpiry time.Time
}

func (s *Server) decodeRoute(encoded *apiv1.StreamRoute) (*route, error) {
	publisherKey, publisherErr := identity.NewPublicKey(encoded.GetPublisherKey())
	serviceKey, serviceErr := identity.NewPublicKey(encoded.GetServiceKey())
	if err := errors.Join(publisherErr, serviceErr); err != nil {
		return nil, err
	}
	r := &route{StreamRoute: encoded, publisherKey: publisherKey, serviceKey: serviceKey, nodeKey: s.nodeKey, tickets: ticket.NewStream(s.config.Network, encoded)}
	r.verifier = wire.NewRouteVerifier(s.config.Network, encoded)
	r.previousServiceKey, _ = identity.NewPublicKey(encoded.GetPreviousServiceKey())
	return r, nil
}

func (r *route) findRelay(nodeKey identity.PublicKey) *apiv1.RelayEndpoint {
	index := slices.IndexFunc(r.GetRelays(), func(relay *apiv1.RelayEndpoint) bool { return bytes.Equal(relay.GetNodeKey(), nodeKey[:]) })
	if index < 0 {
		return nil
	}
	return r.GetRelays()[index]
}

func (r *route) getDeadline() time.Duration {
	return time.Duration(r.GetDeadlineMs()) * time.Millisecond
}

func (r *route) acceptsPublisher(key identity.PublicKey, now time.Time) bool {
	return key == r.publisherKey || key == r.replacedKey && now.Before(r.replacedKeyExpiry)
}

// isKeyOfGeneration takes a key that acceptsPublisher.
func (r *route) isKeyOfGeneration(key identity.PublicKey, generation wire.Generation) bool {
	return (key == r.publisherKey) == (generation >= r.verifier.GetFirstGeneration())
}

// authorizePeer admits the stream's relays and its sponsor's service key, and to the fetch of a range also its publisher.
func (r *route) authorizePeer(key identity.PublicKey, isRange bool) error {
	if r.findRelay(key) == nil && key != r.serviceKey && (!isRange || key != r.publisherKey) {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "key %s is not a relay of stream %d", key, r.GetStreamId())
	}
	return nil
}

// access is what a verified ticket grants.
type access struct {
	subscriberKey, serviceKey identity.PublicKey
	slot                      protocol.Slot
	expiry                    time.Time
	isBestEffort              bool
	batchLimit, relayID       uint32
	revocationTag             uint64
}

func (r *route) verifyTicket(shown *apiv1.Ticket, now time.Time) (access, error) {
	granted := access{serviceKey: r.serviceKey, isBestEffort: shown.GetBestEffort(), slot: protocol.Slot(shown.GetSlot()), expiry: protocol.Timestamp(shown.GetExpiresAtMs()).Time()}
	granted.batchLimit, granted.relayID, granted.revocationTag = shown.GetBatchLimit(), shown.GetRelayId(), shown.GetRevocationTag()
	tickets := r.tickets
	if ticket.IsSelfIssued(shown) {
		tickets.ServiceKeys = []identity.PublicKey{r.nodeKey}
	}
	var err error
	if granted.subscriberKey, err = tickets.Authenticate(shown); err != nil && r.previousServiceKey != (identity.PublicKey{}) {
		previous := r.tickets
		granted.serviceKey, previous.ServiceKeys = r.previousServiceKey, []identity.PublicKey{r.previousServiceKey}
		if key, previousErr := previous.Authenticate(shown); previousErr == nil {
			granted.subscriberKey, err = key, nil
		}
	}
	if err != nil {
		return access{}, newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "%v", err)
	}
	_, err = r.checkAccess(granted, now)
	return granted, err
}

func (r *route) checkAccess(granted access, now time.Time) (endAt time.Time, err error) {
	switch {
	case !now.Before(granted.expiry):
		return now, newRefusal(apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED, "ticket expired at %s", granted.expiry.UTC().Format(time.RFC3339))
	case granted.serviceKey == r.serviceKey:
		return granted.expiry, nil
	case granted.serviceKey == r.previousServiceKey && now.Before(r.previousServiceKeyExpiry):
		return slices.MinFunc([]time.Time{granted.expiry, r.previousServiceKeyExpiry}, time.Time.Compare), nil
	default:
		return now, newReplacedKeyRefusal(granted)
	}
}

func newReplacedKeyRefusal(granted access) error {
	return newRefusal(apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED, "service key %s of the ticket has been replaced", granted.serviceKey)
}

// verifyReceipt returns the subscriber key.
func (r *route) verifyReceipt(receipt *apiv1.Receipt, now time.Time) (identity.PublicKey, error) {
	tickets := r.tickets
	if now.Before(r.previousServiceKeyExpiry) {
		tickets.ServiceKeys = []identity.PublicKey{r.serviceKey, r.previousServiceKey}
	}
	return tickets.VerifyReceipt(receipt, protocol.NewTimestamp(now))
}

// SetRoutes replaces the set of streams that the relay carries, and ignores routes that do not list its node key.
// A stream that is gone drains: its subscribers get everything that the relay has, and are then told to move.
// The caller must not modify the routes afterward.
func (s *Server) SetRoutes(routes []*apiv1.StreamRoute) {
	now := s.config.Now()
	assigned := make(map[protocol.StreamID]*route, len(routes))
	var declaredCapacity uint32
	for _, encoded := range routes {
		if r, err := s.decodeRoute(encoded); err != nil {
			s.config.Logger.Warn("ignoring route with an invalid key", "stream", encoded.GetStreamId(), "error", err)
		} else if own := r.findRelay(s.nodeKey); own != nil {
			assigned[r.tickets.ID], declaredCapacity = r, max(declaredCapacity, protocol.GetRelayCapacity(own.GetCapacity()), own.GetFormerCapacity())
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.ticker.requestTick()
	defer s.requestAllChecks()
	s.declaredCapacity = int(protocol.GetRelayCapacity(declaredCapacity))
	var added []*stream
	for id, st := range s.streams {
		if r := assigned[id]; r != nil && !st.canContinue(r) {
			s.removeStreamLocked(st, now)
			continue
		} else if r != nil && !st.unassignedAt.IsZero() {
			added = append(added, st)
		}
		st.setRoute(assigned[id], now)
	}
	for id, r := range assigned {
		if s.streams[id] == nil {
			s.streams[id] = newStream(s, r)
			s.streamCount.Add(1)
			added = append(added, s.streams[id])
		}
	}
	s.requestRecordedEnds(added)
}

// canContinue reports whether the stream's log belongs to the stream that updated describes, and verifies under its keys.
func (st *stream) canContinue(updated *route) bool {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	current := st.route.Load()
	return updated.tickets.Scope == current.tickets.Scope && (updated.publisherKey == current.publisherKey || st.log.IsVerifiable(updated.verifier))
}

// setRoute starts to drain the stream when updated is nil. Subscriptions and history outlast a change of keys.
func (st *stream) setRoute(updated *route, now time.Time) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	defer st.acceptPendingRouteLocked()
	if updated == nil {
		if st.unassignedAt.IsZero() {
			st.unassignedAt = now
		}
		return
	}
	current := st.route.Load()
	if updated.previousServiceKey == current.previousServiceKey {
		updated.previousServiceKeyExpiry = current.previousServiceKeyExpiry
	} else {
		updated.previousServiceKeyExpiry = now.Add(st.server.config.getRenewalTimeout())
	}
	for _, peer := range current.GetRelays() { // After a move the publisher may not know of this relay.
		if key, err := identity.NewPublicKey(peer.GetNodeKey()); err == nil && updated.findRelay(key) == nil {
			st.hasHeardPublisher = false
		}
	}
	if !st.unassignedAt.IsZero() {
		st.hasHeardPublisher = st.hasHeardPublisher && !st.isClosed
		st.log.MarkHeadOutdated()
		st.restartRefillLocked()
	}
	st.unassignedAt, st.isClosed = time.Time{}, false
	updated.replacedKey, updated.replacedKeyExpiry = current.replacedKey, current.replacedKeyExpiry
	if updated.publisherKey != current.publisherKey {
		updated.replacedKey, updated.replacedKeyExpiry = current.publisherKey, now.Add(wire.DrainDelay)
		st.signedRoute, st.pendingRoute = nil, nil
		st.follower.cancelAll()
		previousBytes := st.log.GetByteCount()
		st.log.EvictThrough(min(updated.verifier.GetUnverifiableEnd(), st.log.GetHead()))
		st.updateByteCountsLocked(previousBytes)
		st.recordBacklogLocked(now) // Each subscriber discards the new key's batches until its next grant.
	}
	st.route.Store(updated)
}

func (s *Server) removeExpiredStream(st *stream, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Every writer of unassignedAt holds Server.mutex.
	if s.streams[st.id] == st && !st.unassignedAt.IsZero() {
		s.removeStreamLocked(st, now)
	}
}

// removeStreamLocked frees the history. Each feed closes itself at its next check.
func (s *Server) removeStreamLocked(st *stream, now time.Time) {
	delete(s.streams, st.id)
	s.streamCount.Add(-1)
	st.mutex.Lock()
	defer st.mutex.Unlock()
	st.isRemoved.Store(true)
	st.isClosed = true
	st.follower.cancelAll()
	st.dismissPublisherLocked()
	st.trimLogLocked(now)
	st.scheduleFanOutsLocked()
}

func (s *Server) getStream(id protocol.StreamID) (*stream, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	st := s.streams[id]
	if st == nil {
		return nil, newRefusal(apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, "relay does not carry stream %d", id)
	}
	return st, nil
}

func (st *stream) newClosedRefusal() error {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	return &refusal{code: apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, reason: fmt.Sprintf("relay no longer carries stream %d", st.id), headProof: st.log.ProveHead()}
}
