package relay

import (
	"errors"
	"fmt"
	"net"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay/eventloop"
)

const (
	// maxReasonLength keeps a Close frame small when its reason quotes a client's input.
	maxReasonLength = 256
	// maxRequestBytes is above the size of every frame of a subscriber or peer.
	maxRequestBytes = 1 << 10
	// maxFramingBytes is above what TLS and WebSocket add to one frame.
	maxFramingBytes = 64
)

var errUnreadAnswers = newRefusal(apiv1.CloseCode_CLOSE_CODE_SLOW_READER, "client does not read the answers to its requests")

// role is what a connection's first frame made it. Its methods run on the connection's shard, and an error from one
// closes the connection.
type role interface {
	start() error
	handleFrames(frames []wire.Frame) error
	handleWritable()
	// checkTimeouts returns when it is needed again, or now for the next check. Before that it is called only after
	// requestCheck or requestAllChecks.
	checkTimeouts(now time.Time) (nextAt time.Time, err error)
	// stop is called once, also after a failed start.
	stop()
}

// connection is one client, and the eventloop.Handler of its socket.
type connection struct {
	socket        eventloop.Socket
	shard         *shard
	role          role
	remoteAddress net.Addr
	onAuthorized  func()
	quota         *eventloop.InputQuota
	// acknowledgedBytes is the total at the last countAcknowledgedBytes.
	acknowledgedBytes uint64
	// hasSentClose is set by the Close frame, after which no frame is sent or handled.
	hasSentClose, isReleased bool
	isCheckDue               bool
}

// refusal is an error that ends a connection with a specific close code.
type refusal struct {
	code       apiv1.CloseCode
	reason     string
	headProof  wire.HeadProof
	isUnproven bool
}

func newRefusal(code apiv1.CloseCode, format string, arguments ...any) *refusal {
	return &refusal{code: code, reason: fmt.Sprintf(format, arguments...)}
}

func (r *refusal) Error() string { return r.reason }

// newCloseFrame uses the code MALFORMED unless cause is a refusal.
func newCloseFrame(cause error) *apiv1.Close {
	frame := &apiv1.Close{Code: apiv1.CloseCode_CLOSE_CODE_MALFORMED, Reason: fmt.Sprintf("%.*s", maxReasonLength, cause)}
	if refused, isRefusal := errors.AsType[*refusal](cause); isRefusal {
		frame.Code, frame.HeadProof, frame.IsUnproven = refused.code, refused.headProof, refused.isUnproven
	}
	return frame
}

func newUnexpectedFrameError(frame wire.Frame) error {
	return fmt.Errorf("%w: type %d is not valid on this connection", wire.ErrMalformedFrame, frame.Type())
}

// decodeAndHandle passes the body of a control frame to handle.
func decodeAndHandle[Body any, Pointer interface {
	*Body
	wire.Control
}](frame wire.Frame, handle func(Pointer) error) error {
	body := Pointer(new(Body))
	if err := frame.DecodeControl(body); err != nil {
		return err
	}
	return handle(body)
}

// refusedRole is the role of a client whose first frame was not authorized.
type refusedRole struct{ cause error }

func (r refusedRole) start() error                                   { return r.cause }
func (r refusedRole) handleFrames([]wire.Frame) error                { return r.cause }
func (r refusedRole) handleWritable()                                {}
func (r refusedRole) checkTimeouts(now time.Time) (time.Time, error) { return now, r.cause }
func (r refusedRole) stop()                                          {}

func (c *connection) HandleOpen(socket eventloop.Socket) {
	c.socket = socket
	if handshake, isRead := socket.ReadProgress(); isRead {
		c.shard.output.recordWrite(int(handshake.SentBytes))
	}
	c.shard.connections[c] = struct{}{}
	c.requestCheck()
	if err := c.role.start(); err != nil {
		c.closeWithReason(err)
	}
}

func (c *connection) HandleFrames(frames []wire.Frame) {
	if c.hasSentClose {
		return
	}
	for _, frame := range frames {
		c.quota.Refund(min(len(frame), maxRequestBytes) + maxFramingBytes)
	}
	if err := c.role.handleFrames(frames); err != nil {
		c.closeWithReason(err)
	}
}

func (c *connection) HandleWritable() { c.role.handleWritable() }

func (c *connection) HandleFailure(cause error) {
	if errors.Is(cause, wire.ErrMalformedFrame) {
		c.sendClose(cause)
	}
	c.release()
}

// recordAuthorization tells the Listener, once, that the client has shown a valid ticket or key.
func (c *connection) recordAuthorization() {
	if c.onAuthorized != nil {
		c.onAuthorized()
		c.onAuthorized = nil
	}
}

func (c *connection) sendFrames(frames []byte) {
	if !c.hasSentClose {
		c.shard.output.recordWrite(len(frames))
		c.socket.Send(frames)
	}
}

func (c *connection) sendControl(frameType wire.FrameType, body wire.Control) {
	c.sendFrames(wire.EncodeControl(frameType, body))
}

// sendClose leaves the socket open. Closing it would let the client's next frame cause a TCP reset, which discards
// what the client has not read yet.
func (c *connection) sendClose(cause error) {
	if c.hasSentClose {
		return
	}
	frame := newCloseFrame(cause)
	c.shard.closeCounts[frame.Code]++
	c.shard.server.config.Logger.Debug("closing connection", "address", c.remoteAddress, "code", frame.Code, "reason", frame.Reason)
	c.sendControl(wire.TypeClose, frame)
	c.hasSentClose = true
}

func (c *connection) closeWithReason(cause error) {
	c.sendClose(cause)
	c.release()
}

// postClose may be called on any goroutine.
func (c *connection) postClose(cause error) {
	c.shard.Post(func() { c.closeWithReason(cause) })
}

func (c *connection) release() {
	if c.isReleased {
		return
	}
	c.hasSentClose, c.isReleased = true, true
	delete(c.shard.connections, c)
	c.role.stop()
	c.socket.Close()
}
