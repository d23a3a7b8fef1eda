package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

const (
	// minFollowDelay gives a publisher time to reconnect before a peer is dialed. It doubles after each attempt,
	// because the usual cause is a stopped publisher, which no peer can make up for.
	minFollowDelay = time.Second
	// followRate bounds the attempts per second over all streams, and separately those to fill a gap.
	followRate = 8
	// followedPeerCount peers are followed at once, and the first copy of each frame is taken. One honest peer among them
	// is enough, and nobody has to judge whether a peer is late.
	followedPeerCount = 3
)

// followerState lets a stream whose publisher link is cut take its frames from peers that still have a link.
type followerState struct {
	// isNeeded is set by the stream's first subscriber.
	isNeeded bool
	// peerIndex starts at random and rotates, so that each peer is tried before any is tried again.
	peerIndex int
	// cancelByPeer has each peer that is dialed or followed.
	cancelByPeer map[uint32]context.CancelFunc
	// stalledPeers are the followed peers that hear no publisher, in the order in which they said so.
	stalledPeers []uint32
	// currentCount counts the followed peers that hear the publisher, and whose backlog has arrived.
	currentCount int
	// dialCount and attempts are zero while the publisher link works.
	dialCount int
	attempts  followAttempts
	dialedAt  time.Time
}

type followAttempts struct {
	delay  time.Duration
	nextAt time.Time
	// isPublisherAbsent is set when a peer says that it has no publisher either, and hasFailed by any other end.
	isPublisherAbsent, hasFailed bool
	// gapWitnesses are the peers that could not continue from gapStart.
	gapWitnesses []uint32
	gapStart     protocol.Sequence
}

func (f *followerState) cancelAll() {
	for _, cancel := range f.cancelByPeer {
		cancel()
	}
}

func (f *followerState) removeStalledPeer(relayID uint32) {
	f.stalledPeers = slices.DeleteFunc(f.stalledPeers, func(id uint32) bool { return id == relayID })
}

// isCutOffLocked reports whether the stream is stalled although its publisher may be running.
func (st *stream) isCutOffLocked() bool {
	attempts := &st.follower.attempts
	isPublisherAbsent := attempts.isPublisherAbsent || len(st.follower.stalledPeers) > 0
	return st.isStalled && !st.log.HasRunEnded() && !isPublisherAbsent && (st.publisher != nil || attempts.hasFailed)
}

func (st *stream) listPeers() []*apiv1.RelayEndpoint {
	return st.route.Load().listPeers(st.server.nodeKey)
}

func (r *route) listPeers(nodeKey identity.PublicKey) []*apiv1.RelayEndpoint {
	own := r.findRelay(nodeKey)
	return slices.DeleteFunc(slices.Clone(r.GetRelays()), func(relay *apiv1.RelayEndpoint) bool { return relay.GetRelayId() == 0 || relay == own })
}

// checkFollowerLocked starts to follow one more peer when that is due, and stops once the publisher is back and timely.
func (st *stream) checkFollowerLocked(now time.Time) {
	f, attempts := &st.follower, &st.follower.attempts
	// After a change of the route, the publisher may not know of this relay yet.
	isUrgent := f.isNeeded && !st.hasHeardPublisher && f.currentCount == 0 && f.dialCount < followedPeerCount
	if st.isRefillDialDueLocked(now) {
		isUrgent, attempts.nextAt = true, time.Time{}
	}
	switch {
	case st.hasPublisher && !st.isClosed && st.isPublisherLateLocked(now):
		f.dialCount, *attempts = 0, followAttempts{}
		st.checkPeerTrialLocked(now)
	case st.hasPublisher || st.isClosed || !f.isNeeded && f.currentCount > 0: // Without a subscriber the peer's backlog is enough.
		f.cancelAll()
		f.dialCount, *attempts = 0, followAttempts{}
	case !f.isNeeded && !st.needsRefillLocked() || len(f.cancelByPeer)-len(f.stalledPeers) >= followedPeerCount:
	case attempts.nextAt.IsZero() && !isUrgent:
		attempts.delay = min(max(2*attempts.delay, minFollowDelay), st.server.config.getSilenceTimeout())
		attempts.nextAt = now.Add(attempts.delay + rand.N(attempts.delay/2+1))
	case now.After(attempts.nextAt) && st.allowFollowLocked():
		attempts.nextAt, f.dialedAt = time.Time{}, now
		f.dialCount++
		st.followNextPeerLocked()
	}
}

// followNextPeerLocked replaces a stalled peer at followedPeerCount, because that peer may be cut off from the publisher too.
func (st *stream) followNextPeerLocked() {
	f, peers := &st.follower, st.listPeers()
	for range peers {
		f.peerIndex = (f.peerIndex + 1) % len(peers)
		if id := peers[f.peerIndex].GetRelayId(); f.cancelByPeer[id] == nil && (f.isNeeded || !st.refill.peers[id].hasAnswered()) {
			if len(f.cancelByPeer) >= followedPeerCount && len(f.stalledPeers) > 0 {
				f.cancelByPeer[f.stalledPeers[0]]()
			}
			st.startFollowingLocked(peers[f.peerIndex])
			return
		}
	}
}

// dependsOnPeersLocked reports whether a subscriber's last frame came from a peer, and no publisher link has replaced that source. The
// next run may then reach only the peers too, so their feeds must stay open between runs. Other idle streams hold no connection.
func (st *stream) dependsOnPeersLocked() bool {
	return st.follower.isNeeded && !st.hasPublisher && st.unassignedAt.IsZero() && st.lateLink.fastestPeer != 0
}

func (st *stream) startFollowingLocked(peer *apiv1.RelayEndpoint) {
	isRefill := st.startRefillRequestLocked(peer.GetRelayId())
	followed := &followedPeer{peerFeed: peerFeed{stream: st, peer: peer}, awaitsPublisher: !isRefill && st.dependsOnPeersLocked(), contiguousUntil: st.log.GetHead()}
	// The Pong is queued behind the peer's backlog, so it marks the moment from which the relay is current.
	request := slices.Concat(
		wire.EncodeControl(wire.TypeFetch, &apiv1.Fetch{StreamId: uint32(st.id), AfterSequence: uint64(st.log.GetHead()), AwaitsPublisher: followed.awaitsPublisher}),
		wire.EncodeControl(wire.TypePing, &apiv1.Ping{}))
	st.follower.cancelByPeer[peer.GetRelayId()] = followed.start(request, followed.handleFrame, followed.recordEndLocked)
}

// followedPeer stops its silenceTimer while isStalled.
type followedPeer struct {
	peerFeed
	// contiguousUntil ends the range that the peer has sent without an omission. The log may have discarded a part of it, as
	// an earlier run's or a replaced key's, and then takes that part only to fill a gap.
	contiguousUntil protocol.Sequence
	// awaitsPublisher is Fetch.awaits_publisher, and isStalled is the peer's last Status.
	awaitsPublisher, isStalled bool
	// hasResumedWithoutFrame is true from the end of a stall until the next signed frame.
	hasResumedWithoutFrame    bool
	hasSentBacklog, isCurrent bool
	// outpacedAt is the arrival of the first of the peer's consecutive late copies, or zero.
	outpacedAt time.Time
}

// handleStatus allows one resumption for each signed frame, so that a peer cannot evade silenceTimer by changing its status.
func (p *followedPeer) handleStatus(status *apiv1.Status) error {
	if !p.awaitsPublisher || status.GetStalled() == p.isStalled || p.isStalled && p.hasResumedWithoutFrame {
		return fmt.Errorf("peer sent an unexpected Status with stalled = %t", status.GetStalled())
	}
	st, f := p.stream, &p.stream.follower
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if p.isStalled = status.GetStalled(); p.isStalled {
		p.silenceTimer.Stop()
		f.stalledPeers, f.attempts.isPublisherAbsent = append(f.stalledPeers, p.peer.GetRelayId()), true
	} else {
		p.hasResumedWithoutFrame = true
		p.resetSilenceTimer()
		f.removeStalledPeer(p.peer.GetRelayId())
	}
	p.setCurrentLocked(p.hasSentBacklog && !p.isStalled)
	return nil
}

func (p *followedPeer) setCurrentLocked(isCurrent bool) {
	st := p.stream
	if isCurrent && !p.isCurrent {
		st.follower.currentCount++
		st.follower.attempts = followAttempts{}
	} else if !isCurrent && p.isCurrent {
		st.follower.currentCount--
	}
	p.isCurrent = isCurrent
	st.updateStatusLocked(st.server.config.Now())
}

func (p *followedPeer) handleFrame(frame wire.Frame) error {
	st := p.stream
	switch {
	case frame.Type() == wire.TypeGap:
		return nil // The next signed frame proves it.
	case frame.Type() == wire.TypeStatus:
		return decodeAndHandle(frame, p.handleStatus)
	case frame.Type() == wire.TypePong && !p.hasSentBacklog:
		st.mutex.Lock()
		defer st.mutex.Unlock()
		p.hasSentBacklog = true
		p.setCurrentLocked(!p.isStalled)
		return nil
	}
	header, err := p.verifyFrame(frame)
	if err != nil {
		return err
	}
	if header.Previous <= p.contiguousUntil {
		p.contiguousUntil = max(p.contiguousUntil, header.GetHead())
	}
	if header.HasReplacedKey {
		return nil // An honest peer may retain it.
	}
	if p.hasResumedWithoutFrame = false; !p.isStalled {
		p.resetSilenceTimer()
	}
	return p.appendFrame(header, frame)
}

func (p *followedPeer) appendFrame(header wire.Header, frame wire.Frame) error {
	st, now := p.stream, p.stream.server.config.Now()
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if st.isClosed || st.route.Load().publisherKey != p.route.publisherKey {
		return fmt.Errorf("stream %d was closed or has another publisher key", st.id)
	}
	if header.Previous > p.contiguousUntil && st.log.Classify(header, protocol.NewTimestamp(now)) == relaycore.AcceptedAfterGap && !p.confirmGapLocked() {
		return fmt.Errorf("peer continued after sequence %d, expected %d", header.Previous, st.log.GetHead())
	}
	outcome := st.appendFrameLocked(header, frame, nil, now)
	st.lateLink.recordFrame(p.route, header, outcome, p.peer.GetRelayId(), now)
	if outcome != relaycore.Duplicate || !p.isCurrent || !st.isPeerOutpacedLocked(header, now) {
		p.outpacedAt = time.Time{}
	} else if p.outpacedAt.IsZero() {
		p.outpacedAt = now
	} else if now.Sub(p.outpacedAt) > p.route.getDeadline()/2 { // One stall delivers its late copies at once.
		return fmt.Errorf("peer sent first sequence %d late, and the publisher link is timely", header.FirstSequence)
	}
	return nil
}

// confirmGapLocked reports whether enough peers lack the messages after the head that the relay gives them up.
func (p *followedPeer) confirmGapLocked() bool {
	attempts, head := &p.stream.follower.attempts, p.stream.log.GetHead()
	if attempts.gapStart != head {
		attempts.gapStart, attempts.gapWitnesses = head, nil
	}
	if !slices.Contains(attempts.gapWitnesses, p.peer.GetRelayId()) {
		attempts.gapWitnesses = append(attempts.gapWitnesses, p.peer.GetRelayId())
		attempts.delay, attempts.nextAt = 0, time.Time{}
	}
	return head == 0 || p.stream.acceptsRefillGapLocked() || len(attempts.gapWitnesses) >= min(followedPeerCount, len(p.stream.listPeers()))
}

func (p *followedPeer) recordEndLocked(cause error) {
	st := p.stream
	delete(st.follower.cancelByPeer, p.peer.GetRelayId())
	st.follower.removeStalledPeer(p.peer.GetRelayId())
	closed, isClosed := errors.AsType[*relayclient.CloseError](cause)
	hasAnswered := isClosed && closed.Code == errNoPublisher.code
	if st.endRefillRequestLocked(p.peer.GetRelayId(), hasAnswered, hasAnswered && !closed.IsUnproven); hasAnswered {
		st.follower.attempts.isPublisherAbsent = true
		if !p.awaitsPublisher && st.dependsOnPeersLocked() && !errors.Is(cause, context.Canceled) {
			st.startFollowingLocked(p.peer)
		}
	} else {
		st.follower.attempts.hasFailed = true
	}
	p.setCurrentLocked(false)
}
