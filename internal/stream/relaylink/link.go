// Package relaylink runs one subscription's connection to one relay, and turns its frames into the events of package
// subscribercore. Subscribers and auditors share it, so that a relay cannot tell them apart by their frames.
package relaylink

import (
	"context"
	"fmt"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// maxQueuedBytes bounds the frames that wait for a relay that does not read.
const maxQueuedBytes = 64 << 10

// Verifier checks a stream's signed frames, as *wire.Verifier does.
type Verifier interface {
	VerifyFrame(wire.Frame) (wire.Header, error)
	VerifyProof(wire.HeadProof) (wire.Header, error)
}

// Config describes one connection.
type Config struct {
	Dial         transport.DialFunc
	Relay        *apiv1.RelayEndpoint
	UseWebSocket bool
	Network      protocol.NetworkID
	// Key is the ticket's subscriber key.
	Key      identity.PrivateKey
	Ticket   *apiv1.Ticket
	Mode     subscribercore.Mode
	Verifier Verifier
	// IsRedundant is Subscribe.redundant.
	IsRedundant bool
	// HandleEvent receives the events in order and one at a time. The link reads nothing while it blocks. The last
	// event is always LinkClosed. An event's Frame is valid only during the call.
	HandleEvent func(subscribercore.LinkEvent)
	// HandleOffer, unless nil, is called when Borrow may succeed: after a failed one, and once after the handshake.
	HandleOffer func()
	// TrustsChains checks batches with a wire.Chain.
	TrustsChains bool
	// HandleRoute, unless nil, receives each Route frame without a check, in turn with HandleEvent.
	HandleRoute func(wire.Frame)
	// AnswerProbe returns the signed receipt for a probe, or nil to leave it unanswered. It is called in turn with HandleEvent.
	AnswerProbe func(nonce []byte) *apiv1.Receipt
}

// Link is one connection. Its methods do not block, and any goroutine may call them. It has no timeout for dials and
// reads: a subscribercore.Link says when to close it.
type Link struct {
	config   Config
	lifetime context.Context
	cancel   context.CancelCauseFunc

	mutex sync.Mutex
	// connection is nil until the relay has accepted the subscription.
	connection *relayclient.Connection
	queue      []byte
	isWriting  bool
	reading    reading
}

// Open starts to dial, and returns at once. The link ends when ctx does.
func Open(ctx context.Context, config Config) *Link {
	ctx, cancel := context.WithCancelCause(ctx)
	link := &Link{config: config, lifetime: ctx, cancel: cancel, reading: reading{isRequested: true}}
	go link.subscribe(ctx)
	return link
}

// Close ends the link. Events that were already read may still follow.
func (l *Link) Close() { l.cancel(nil) }

// SetMode ends the live feed and starts the one that mode selects.
func (l *Link) SetMode(mode subscribercore.Mode) { l.sendControl(wire.TypeSetMode, encodeMode(mode)) }

// SendPing asks for a Pong.
func (l *Link) SendPing() { l.sendControl(wire.TypePing, &apiv1.Ping{}) }

// SetRedundant replaces Config.IsRedundant. The relay answers with a Pong.
func (l *Link) SetRedundant(isRedundant bool) {
	l.sendControl(wire.TypePing, &apiv1.Ping{Redundant: &isRedundant})
}

// RequestRepair asks for the batches with messages in (after, until].
func (l *Link) RequestRepair(after, until protocol.Sequence) {
	l.sendControl(wire.TypeRepair, &apiv1.Repair{AfterSequence: uint64(after), UntilSequence: uint64(until)})
}

// RenewTicket replaces the connection's ticket.
func (l *Link) RenewTicket(ticket *apiv1.Ticket) {
	l.sendControl(wire.TypeRenew, &apiv1.Renew{Ticket: ticket})
}

// SendReport sends a loss report about another relay.
func (l *Link) SendReport(report *apiv1.Receipt) { l.sendControl(wire.TypeReceipt, report) }

func encodeMode(mode subscribercore.Mode) *apiv1.SetMode {
	return &apiv1.SetMode{Start: apiv1.Start(mode.Start), AfterSequence: uint64(mode.After), SinceMicros: mode.SinceMicros}
}

func (l *Link) sendControl(frameType wire.FrameType, body wire.Control) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) > maxQueuedBytes {
		l.cancel(fmt.Errorf("relay %d has left %d bytes unread, limit is %d", l.config.Relay.GetRelayId(), len(l.queue), maxQueuedBytes))
		return
	}
	l.queue = append(l.queue, wire.EncodeControl(frameType, body)...)
	l.startWriterLocked()
}

func (l *Link) setConnection(connection *relayclient.Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connection = connection
	l.startWriterLocked()
}

func (l *Link) startWriterLocked() {
	if l.connection == nil || l.isWriting || len(l.queue) == 0 {
		return
	}
	l.isWriting = true
	go func() {
		for frames := l.takeQueue(); frames != nil; frames = l.takeQueue() {
			if l.connection.WriteWithoutTimeout(frames) != nil {
				return // The reader gets the frames that the relay sent before it closed, and then the error.
			}
		}
	}()
}

func (l *Link) takeQueue() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frames := l.queue
	l.queue, l.isWriting = nil, frames != nil
	return frames
}
