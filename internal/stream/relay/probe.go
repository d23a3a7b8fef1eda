package relay

import (
	"bytes"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

const (
	// probeTimeout bounds the wait for a subscriber's receipt.
	probeTimeout = 5 * time.Second
	// minProbeInterval keeps peers from making one subscriber answer faster than its credit allows.
	minProbeInterval = time.Second
	// maxPendingProbes is shared by all peers.
	maxPendingProbes = 1024
)

var errComplete = newRefusal(apiv1.CloseCode_CLOSE_CODE_COMPLETE, "")

// pendingProbe is the role of a peer's connection that waits for a subscriber's receipt.
type pendingProbe struct {
	*connection
	stream   *stream
	key      identity.PublicKey
	request  *apiv1.Probe
	deadline time.Time
	hasSlot  bool
	// target is nil until the probe is forwarded.
	target *subscriber
}

func (s *Server) authorizeProbe(c *connection, key identity.PublicKey, frame wire.Frame) (role, error) {
	var probe apiv1.Probe
	if err := frame.DecodeControl(&probe); err != nil {
		return nil, err
	}
	nonce, err := relayclient.DecodeProbe(frame)
	if err != nil {
		return nil, err
	}
	st, err := s.authorizePeer(c, probe.GetStreamId(), key, false)
	if err != nil {
		return nil, err
	}
	// Copying the known fields keeps a peer from passing arbitrary bytes to the subscriber.
	request := &apiv1.Probe{StreamId: probe.GetStreamId(), Slot: probe.GetSlot(), Nonce: nonce}
	return &pendingProbe{connection: c, stream: st, key: key, request: request, deadline: s.config.Now().Add(probeTimeout)}, nil
}

func (p *pendingProbe) start() error {
	s, st := p.stream.server, p.stream
	p.shard.counters.ProbeCount++
	s.mutex.Lock()
	p.hasSlot = s.probes.Acquire(p.key)
	s.mutex.Unlock()
	if !p.hasSlot {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_OVERLOADED, "key %s has too many unanswered probes", p.key)
	}
	st.mutex.Lock()
	defer st.mutex.Unlock()
	sub, now, head := st.findNearestSubscriberLocked(protocol.Slot(p.request.GetSlot())), s.config.Now(), st.log.GetHead()
	if sub == nil {
		return errComplete
	}
	if now.Sub(sub.probedAt) < minProbeInterval {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_OVERLOADED, "the subscriber was probed less than %s ago", minProbeInterval)
	}
	p.target, sub.probes, sub.probedAt = sub, append(sub.probes, p), now
	sub.shard.Post(func() {
		sub.shard.counters.ForwardedProbeCount++
		sub.queueFrame(head, wire.TypeProbe, p.request)
		sub.flush()
	})
	return nil
}

// findNearestSubscriberLocked returns the live subscriber whose slot is the first at or after slot, wrapping around.
func (st *stream) findNearestSubscriberLocked(slot protocol.Slot) (nearest *subscriber) {
	for _, sub := range st.subscribers {
		if sub.isLive && sub.access.slot != ticket.SelfSlot && (nearest == nil || sub.access.slot-slot < nearest.access.slot-slot) {
			nearest = sub
		}
	}
	return nearest
}

// returnReceipt passes a receipt to the peer that waits for it, which verifies it. A late receipt is ignored.
func (sub *subscriber) returnReceipt(receipt *apiv1.Receipt) {
	sub.stream.mutex.Lock()
	defer sub.stream.mutex.Unlock()
	index := slices.IndexFunc(sub.probes, func(p *pendingProbe) bool { return bytes.Equal(p.request.GetNonce(), receipt.GetNonce()) })
	if index < 0 {
		return
	}
	answered := sub.probes[index]
	sub.probes = slices.Delete(sub.probes, index, index+1)
	sub.shard.counters.ReturnedReceiptCount++
	answered.shard.Post(func() {
		answered.sendControl(wire.TypeReceipt, receipt)
		answered.closeWithReason(errComplete)
	})
}

func (p *pendingProbe) stop() {
	s := p.stream.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p.hasSlot {
		s.probes.Release(p.key)
	}
	if p.target != nil {
		p.stream.mutex.Lock()
		defer p.stream.mutex.Unlock()
		p.target.probes = slices.DeleteFunc(p.target.probes, func(other *pendingProbe) bool { return other == p })
	}
}

func (p *pendingProbe) handleFrames(frames []wire.Frame) error {
	return newUnexpectedFrameError(frames[0])
}

func (p *pendingProbe) handleWritable() {}

func (p *pendingProbe) checkTimeouts(now time.Time) (time.Time, error) {
	if now.After(p.deadline) {
		return now, newRefusal(apiv1.CloseCode_CLOSE_CODE_SLOW_READER, "no receipt within %s", probeTimeout)
	}
	return now, nil
}
