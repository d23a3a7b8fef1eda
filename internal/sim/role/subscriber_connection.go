package role

import (
	"bytes"
	"errors"
	"net"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// subscriberConnection applies a relay's policy to the frames that it writes to one ticket holder, and counts the
// frames of both directions. The behavior's mutex guards its fields, except writer.
type subscriberConnection struct {
	net.Conn
	behavior *relayBehavior
	writer   delayingWriter
	stream   *workload.Stream
	slot     protocol.Slot
	origin   netfault.Origin
	// isSampled marks a connection that stands for sampledConnectionRatio.
	isSampled bool

	subscription adversary.Subscription
	// policy is the one that knows subscription. A dropper's replaces the honest one at the launch.
	policy adversary.Policy
	// route is the one for which isPrimary holds.
	route     *apiv1.StreamRoute
	isPrimary bool
	// statedHead is the last message that the client was sent, or told that it would not get.
	statedHead   protocol.Sequence
	isStalled    bool
	earlierBatch wire.Frame
	// inbound is the start of a frame that the client is sending.
	inbound []byte
}

// output is what replaces the frames of one write.
type output struct {
	frames   []byte
	delay    time.Duration
	isClosed bool
	// onWritten counts frames that wait in the relay. Those of a connection that closes meanwhile are never sent.
	onWritten func([]byte)
	// The counts are messages.
	owedCount, droppedCount, servedCount int
}

func (o *output) addControl(frameType wire.FrameType, body wire.Control) {
	o.frames = append(o.frames, wire.EncodeControl(frameType, body)...)
}

func (o *output) addClose(code apiv1.CloseCode) {
	o.frames, o.isClosed = append(o.frames, newCloseFrame(code)...), true
}

func (c *subscriberConnection) isAuditor() bool {
	return c.subscription.Client != adversary.ClientSubscriber
}

func (c *subscriberConnection) refreshRouteLocked() {
	if route := c.behavior.snapshot.Routes[c.subscription.Stream]; route != c.route && route != nil {
		c.route, c.isPrimary = route, c.behavior.isPrimaryLocked(route, c.slot)
	}
}

func (c *subscriberConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.behavior.mutex.Lock()
	defer c.behavior.mutex.Unlock()
	c.inbound = bytes.Clone(splitFrames(append(c.inbound, buffer[:count]...), c.countFrameLocked))
	return count, err
}

// Write takes whole frames.
func (c *subscriberConnection) Write(frames []byte) (int, error) {
	result := c.transformFrames(frames)
	err := c.writer.writeAfter(result.frames, result.delay, result.onWritten)
	if result.isClosed {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return len(frames), err
}

func (c *subscriberConnection) transformFrames(frames []byte) (result output) {
	behavior := c.behavior
	behavior.mutex.Lock()
	defer behavior.mutex.Unlock()
	now := behavior.env.timeline.GetElapsed()
	c.refreshRouteLocked()
	if policy := behavior.getPolicyLocked(c.isSampled); policy != c.policy {
		c.policy = policy
		policy.OpenSubscription(&c.subscription)
	}
	availability := c.policy.GetAvailability(now, &c.subscription)
	result.frames = make([]byte, 0, len(frames))
	splitFrames(frames, func(frame wire.Frame) {
		header := decodeCarriedHeader(frame)
		if result.owedCount += header.MessageCount; availability == adversary.Available && !result.isClosed {
			c.applyPolicyLocked(&result, now, frame, header)
			return
		}
		behavior.recordFirstDropLocked(now)
		if result.droppedCount += header.MessageCount; !result.isClosed {
			c.withholdFrameLocked(&result, availability, frame)
		}
	})
	if result.delay > 0 || c.behavior.dropper != nil && time.Until(c.writer.getDueTime()) > 0 {
		result.onWritten = c.countFrames
	} else {
		splitFrames(result.frames, c.countFrameLocked)
	}
	if c.origin == netfault.OriginOther && c.isPrimary {
		behavior.recordDeliveriesLocked(now, result.owedCount, result.droppedCount)
		if behavior.servedSeries != "" {
			behavior.env.recorder.AddToSeries(behavior.servedSeries, int64(result.servedCount))
		}
	}
	return result
}

// decodeCarriedHeader returns the zero value for a frame that neither is nor carries a signed one.
func decodeCarriedHeader(frame wire.Frame) (header wire.Header) {
	if frame.Type() == wire.TypeRepairData {
		_, frame, _ = relayclient.DecodeRepairData(frame)
	}
	if frame != nil && frame.Type().IsSigned() {
		header, _ = frame.DecodeHeader()
	}
	return header
}

func (c *subscriberConnection) withholdFrameLocked(result *output, availability adversary.Availability, frame wire.Frame) {
	switch availability {
	case adversary.Refusing:
		result.addClose(apiv1.CloseCode_CLOSE_CODE_OVERLOADED)
	case adversary.Restarting:
		result.addClose(apiv1.CloseCode_CLOSE_CODE_SHUTTING_DOWN)
	default:
		if !c.isStalled && frame.Type() != wire.TypeSubscribeAck {
			result.addControl(wire.TypeStatus, &apiv1.Status{Stalled: true})
		}
		c.isStalled = true
		if _, isDelivery := getFrameKind(frame); !isDelivery && frame.Type() != wire.TypeStatus {
			c.addAnswerLocked(result, frame)
		}
	}
}

func getFrameKind(frame wire.Frame) (kind adversary.FrameKind, isDelivery bool) {
	switch frame.Type() {
	case wire.TypeBatch, wire.TypeRepairData:
		return adversary.FrameBatch, true
	case wire.TypeHeartbeat, wire.TypeRunEnd:
		return adversary.FrameHeartbeat, true
	case wire.TypeProbe:
		return adversary.FrameProbe, true
	default:
		return kind, false
	}
}

// addAnswerLocked passes on a frame of the relay's own, with a head and a status that agree with what the client was sent.
func (c *subscriberConnection) addAnswerLocked(result *output, frame wire.Frame) {
	var ack apiv1.SubscribeAck
	var pong apiv1.Pong
	switch {
	case frame.Type() == wire.TypeSubscribeAck && frame.DecodeControl(&ack) == nil:
		c.statedHead, ack.Stalled = protocol.Sequence(ack.AfterSequence), ack.Stalled || c.isStalled
		result.addControl(wire.TypeSubscribeAck, &ack)
	case frame.Type() == wire.TypePong && (c.isStalled || c.subscription.IsConcealing()) && frame.DecodeControl(&pong) == nil:
		pong.Head, pong.Stalled = uint64(c.statedHead), pong.Stalled || c.isStalled
		result.addControl(wire.TypePong, &pong)
	default:
		result.frames = append(result.frames, frame...)
	}
}

func (c *subscriberConnection) declareGapLocked(result *output, until protocol.Sequence) {
	if until > c.statedHead {
		result.addControl(wire.TypeGap, &apiv1.Gap{AfterSequence: uint64(c.statedHead), UntilSequence: uint64(until)})
		c.statedHead = until
	}
}

func (c *subscriberConnection) applyPolicyLocked(result *output, now time.Duration, frame wire.Frame, header wire.Header) {
	kind, isDelivery := getFrameKind(frame)
	if !isDelivery {
		c.addAnswerLocked(result, frame)
		return
	}
	if c.isStalled && frame.Type().IsSigned() {
		c.isStalled = false
		c.declareGapLocked(result, header.Previous)
		result.addControl(wire.TypeStatus, &apiv1.Status{})
	}
	delivery := adversary.Delivery{Now: now, Kind: kind, MessageCount: header.MessageCount}
	if c.behavior.dropper != nil && c.stream.MessagesPerS > 0 {
		delivery.RateRatio = c.stream.GetRate(int(now/time.Second)) / c.stream.MessagesPerS
	}
	action := c.policy.DecideDelivery(&c.subscription, delivery)
	if action != adversary.Forward {
		c.behavior.recordFirstDropLocked(now)
	}
	// The publish time is the ledger's, which a scenario may skew.
	timeLimit := c.stream.Tier.DeadlineS.Duration() + c.behavior.env.plan.GetMaxClockOffset()
	if action.IsLoss() {
		result.droppedCount += header.MessageCount
	} else if c.behavior.servedSeries != "" && c.writer.getDueTime().Sub(header.GetPublishTime()) <= timeLimit {
		result.servedCount += header.MessageCount
	}
	c.applyActionLocked(result, action, frame, header)
}

func (c *subscriberConnection) applyActionLocked(result *output, action adversary.Action, frame wire.Frame, header wire.Header) {
	isLiveBatch := frame.Type() == wire.TypeBatch
	switch {
	case action == adversary.Disconnect:
		result.addClose(apiv1.CloseCode_CLOSE_CODE_SLOW_READER)
	case !action.IsLoss() || action == adversary.Delay:
		if action == adversary.PrependInvalid && isLiveBatch {
			result.frames = appendAltered(result.frames, frame, wire.HeaderSize)
		} else if action == adversary.Delay {
			result.delay = c.subscription.GetLateDelay(c.stream.Tier.DeadlineS.Duration())
		}
		result.frames, result.isClosed = append(result.frames, frame...), action == adversary.Reset
		if isLiveBatch {
			if c.statedHead = header.GetHead(); c.behavior.dropper != nil {
				c.earlierBatch = append(c.earlierBatch[:0], frame...)
			}
		}
	case !isLiveBatch:
	case action == adversary.DeclareGap:
		c.statedHead = max(c.statedHead, header.Previous)
		c.declareGapLocked(result, header.GetHead())
	case action == adversary.Alter:
		result.frames = appendAltered(result.frames, frame, len(frame)-1)
	case action == adversary.Forge:
		result.frames = appendAltered(result.frames, frame, wire.HeaderSize) // The signature starts the body.
	case action == adversary.Replay:
		result.frames = append(result.frames, c.earlierBatch...)
	}
}

// appendAltered appends frame with the byte at index changed.
func appendAltered(frames []byte, frame wire.Frame, index int) []byte {
	frames = append(frames, frame...)
	frames[len(frames)-len(frame)+index]++
	return frames
}

func (c *subscriberConnection) countFrames(frames []byte) {
	c.behavior.mutex.Lock()
	defer c.behavior.mutex.Unlock()
	splitFrames(frames, c.countFrameLocked)
}

// countFrameLocked counts a frame of either direction on its line of the report.
func (c *subscriberConnection) countFrameLocked(frame wire.Frame) {
	recorder, frameType, weight := c.behavior.env.recorder, frame.Type(), int64(1)
	if c.isSampled {
		weight = sampledConnectionRatio
	}
	isRepair := frameType == wire.TypeRepair || frameType == wire.TypeRepairData || frameType == wire.TypeRepairEnd
	switch kind, isDelivery := getFrameKind(frame); {
	case frameType == wire.TypeProbe: // The peer's connection counts every hop.
	case frameType == wire.TypeReceipt:
		if receipt := new(apiv1.Receipt); frame.DecodeControl(receipt) == nil && len(receipt.Nonce) == 0 {
			recorder.AddAuditMessages(record.AuditLossReport, 1)
			c.behavior.env.addAuditBytes(len(frame) + recordOverheadBytes)
		}
	case isDelivery && kind == adversary.FrameHeartbeat, !c.isAuditor() && (frameType == wire.TypePing || frameType == wire.TypePong):
		recorder.AddToSeries(record.SeriesHeartbeats, weight)
	case c.isAuditor() && isDelivery:
		recorder.AddAuditMessages(record.AuditSampleDelivery, decodeCarriedHeader(frame).MessageCount)
	case c.isAuditor():
		recorder.AddAuditMessages(record.AuditSampleControl, 1)
	case isRepair || !c.isPrimary:
		recorder.AddToSeries(record.SeriesRepairMessages, weight*int64(max(1, decodeCarriedHeader(frame).MessageCount)))
		recorder.AddToSeries(record.SeriesRepairBytes, weight*int64(len(frame)))
	}
}
