package relay

import (
	"context"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// A blocked publisher link shows its delay only afterwards, and a short deadline leaves no time to find a timely peer then.
// Each relay of such a stream therefore always fetches from the next relay of the route, so the first copy of a batch
// that reaches any relay goes around the ring. The ring only advances batches that the publisher link will deliver too:
// it changes no run, opens no gap and ends no stall.

// ringPeer is the state of the fetch from one later relay of the route.
type ringPeer struct {
	// cancel is nil while the peer is neither dialed nor connected.
	cancel context.CancelFunc
	// retryDelay is 0 unless the peer has failed since its last signed frame.
	retryDelay time.Duration
	retryAt    time.Time
}

// needsPeerRingLocked reports whether half of the deadline, which isFrameLate leaves, is too short for the trial of one peer.
func (st *stream) needsPeerRingLocked() bool {
	deadline := st.route.Load().getDeadline()
	return deadline > 0 && deadline/2 < maintenanceInterval+pongTimeout &&
		st.hasPublisher && st.unassignedAt.IsZero() && (st.follower.isNeeded || len(st.fetches) > 0)
}

// listRingPeers returns the peers in the route's order, from the one after this relay.
func (st *stream) listRingPeers() []*apiv1.RelayEndpoint {
	assigned := st.route.Load()
	relays := assigned.GetRelays()
	ownIndex := slices.Index(relays, assigned.findRelay(st.server.nodeKey))
	if ownIndex < 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(relays[ownIndex+1:], relays[:ownIndex]), func(peer *apiv1.RelayEndpoint) bool { return peer.GetRelayId() == 0 })
}

// checkPeerRingLocked fetches from the first peer that has not failed, and retries those before it.
func (st *stream) checkPeerRingLocked(now time.Time) {
	var neededIDs []uint32
	if st.needsPeerRingLocked() {
		for _, peer := range st.listRingPeers() {
			id := peer.GetRelayId()
			if st.ringPeers[id] == nil {
				st.ringPeers[id] = new(ringPeer)
			}
			state := st.ringPeers[id]
			// A peer serves one live fetch of each relay, so a second would replace the follower's.
			if state.cancel == nil && st.follower.cancelByPeer[id] == nil && !now.Before(state.retryAt) && st.server.ringLimiter.Allow() {
				st.startRingFetchLocked(peer, state)
			}
			if neededIDs = append(neededIDs, id); state.retryDelay == 0 {
				break
			}
		}
	}
	for id, state := range st.ringPeers {
		if slices.Contains(neededIDs, id) {
			continue
		}
		if delete(st.ringPeers, id); state.cancel != nil {
			state.cancel()
		}
	}
}

func (st *stream) startRingFetchLocked(peer *apiv1.RelayEndpoint, state *ringPeer) {
	request := wire.EncodeControl(wire.TypeFetch, &apiv1.Fetch{StreamId: uint32(st.id), AfterSequence: uint64(st.log.GetHead())})
	fetch := &ringFetch{peerFeed{stream: st, peer: peer}, state}
	state.cancel = fetch.start(request, fetch.handleFrame, fetch.recordEndLocked)
}

type ringFetch struct {
	peerFeed
	state *ringPeer
}

func (f *ringFetch) handleFrame(frame wire.Frame) error {
	if frame.Type() == wire.TypeGap {
		return nil
	}
	header, err := f.verifyFrame(frame)
	if err != nil {
		return err
	}
	f.resetSilenceTimer()
	st, now := f.stream, f.stream.server.config.Now()
	st.mutex.Lock()
	defer st.mutex.Unlock()
	f.state.retryDelay = 0
	isCurrentRun := st.hasPublisher && !st.isClosed && !header.HasReplacedKey && st.route.Load().publisherKey == f.route.publisherKey && header.GetRun() == st.log.GetRun()
	if !isCurrentRun || header.Type != wire.TypeBatch || st.log.Classify(header, protocol.NewTimestamp(now)) != relaycore.Accepted {
		return nil
	}
	if outcome := st.appendFrameLocked(header, frame, nil, now); st.isPublisherLateLocked(now) {
		st.lateLink.recordFrame(f.route, header, outcome, f.peer.GetRelayId(), now)
	}
	return nil
}

func (f *ringFetch) recordEndLocked(error) {
	st, state := f.stream, f.state
	if state.cancel = nil; st.follower.cancelByPeer[f.peer.GetRelayId()] == nil {
		state.retryDelay = min(max(2*state.retryDelay, minFollowDelay), st.server.config.getSilenceTimeout())
		state.retryAt = st.server.config.Now().Add(state.retryDelay)
	}
}
