package subscriber

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/failover"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relayclient"
	"github.com/streamjury/streamjury/internal/wire"
)

type (
	// Sequence numbers a message. It increases by 1 while the publisher runs, and jumps forward at a restart.
	Sequence = protocol.Sequence
	// RelayID identifies a relay on the ledger.
	RelayID = protocol.RelayID
)

// Message is one verified message.
type Message struct {
	Sequence Sequence
	// PublishedAt is the publisher's clock.
	PublishedAt time.Time
	// Payload belongs to the caller.
	Payload []byte
	// Relay delivered this copy.
	Relay RelayID
}

// Stats counts a subscription's recovery work and audit traffic.
type Stats struct {
	RepairedMessages, Failovers, Receipts, LossReports, Pings, Checkpoints uint64
}

// Subscription is one ticket and one relay connection. Close and GetStats may be called from any goroutine;
// Next from one at a time.
type Subscription struct {
	client          *Client
	key             identity.PrivateKey
	keeper          *grantKeeper
	disableReceipts bool

	// The goroutine in Next owns the following fields.
	grant *grant
	// head is the sequence number up to which nothing more is due. It is 0 only while no relay has proved a start.
	head Sequence
	// ready holds accepted messages and gaps that Next has not returned; repairs bound it by maxRepairMessages.
	ready   []delivery
	link    *link
	records map[RelayID]*relayRecord
	report  *apiv1.Receipt
	// outageReportedAt is the time of the last report of an unavailable relay.
	outageReportedAt time.Time
	liveness         liveness
	lateness         lateness
	standby          standby
	// watchedDone is the Done channel whose closing interrupts reads, until stopWatching is called.
	watchedDone <-chan struct{}

	// mutex guards the following fields, which other goroutines use to interrupt a read.
	mutex        sync.Mutex
	connection   *relayclient.Connection
	stopWatching func() bool
	stats        Stats

	lifetime context.Context
	cancel   context.CancelFunc
	isClosed atomic.Bool
}

type delivery struct {
	message Message
	gap     *GapError
}

func newSubscription(client *Client, key identity.PrivateKey, keeper *grantKeeper, request Request) *Subscription {
	s := &Subscription{
		client: client, key: key, keeper: keeper, disableReceipts: request.DisableReceipts,
		head: request.AfterSequence, records: map[RelayID]*relayRecord{}, stopWatching: func() bool { return false },
	}
	s.grant, _ = keeper.getGrant()
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	return s
}

// Next returns the next message. Failover and repair happen inside it, so call it continually.
// After a *GapError or an error of ctx, the subscription remains usable and has skipped nothing else.
func (s *Subscription) Next(ctx context.Context) (Message, error) {
	s.watchContext(ctx)
	for len(s.ready) == 0 {
		err := s.advance(ctx)
		if s.isClosed.Load() {
			return Message{}, ErrClosed
		}
		if err != nil && len(s.ready) == 0 {
			return Message{}, err
		}
	}
	next := s.ready[0]
	if len(s.ready) == 1 {
		s.ready = s.ready[:0]
	} else {
		s.ready = s.ready[1:]
	}
	if next.gap != nil {
		return Message{}, next.gap
	}
	return next.message, nil
}

// advance handles one frame, timeout or reconnection.
func (s *Subscription) advance(ctx context.Context) error {
	if s.link == nil {
		return s.connect(ctx, false)
	}
	connection := s.link.connection
	isLive := !connection.HasFrame()
	var readStart time.Time
	if isLive {
		readStart = time.Now()
		if s.maintainLink(readStart); s.link == nil || s.link.connection != connection {
			return nil
		}
		// A deadline in the past would fail the read even with data waiting, as after a slow caller.
		connection.SetReadDeadline(getLatest(s.getReadDeadline(), readStart.Add(minReadTimeout)))
		// An interruption that came before the new deadline would otherwise be lost.
		if err := ctx.Err(); err != nil || len(s.standby.outcome) > 0 {
			return err
		}
	}
	frame, err := connection.ReadFrame()
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = s.handleSilence()
	case err == nil:
		now := time.Now()
		s.liveness.recordFrame(now)
		err = s.handleFrame(ctx, frame, isLive && now.Sub(readStart) > minReadTimeout)
		// Frames that bring nothing new could otherwise keep every read from timing out.
		if l := &s.liveness; err == nil && l.progressAt.Before(l.lastFrameAt) {
			s.startDueComparison(l.lastFrameAt)
		}
	}
	if err != nil && s.link != nil {
		s.leaveRelay(err)
	}
	return ctx.Err()
}

// handleFrame returns an error when the subscription must leave the relay. hasWaited is true when the frame was
// not already queued, so that any lateness is not the caller's.
func (s *Subscription) handleFrame(ctx context.Context, frame wire.Frame, hasWaited bool) error {
	switch frame.Type() {
	case wire.TypeMessage, wire.TypeCheckpoint:
		return s.handleSignedFrame(ctx, frame, hasWaited)
	case wire.TypeStatus:
		var status apiv1.Status
		if err := frame.DecodeControl(&status); err != nil {
			return err
		}
		s.liveness.setStalled(status.GetStalled(), time.Now())
		return nil
	case wire.TypePong:
		var pong apiv1.Pong
		if err := frame.DecodeControl(&pong); err != nil {
			return err
		}
		return s.repairClaimedGap(ctx, Sequence(pong.GetHead()))
	case wire.TypePing:
		return s.link.connection.AnswerPing(frame)
	case wire.TypeProbe:
		return s.answerProbe(frame)
	default:
		return fmt.Errorf("%w: unexpected type %d on a subscription", wire.ErrMalformedFrame, frame.Type())
	}
}

func (s *Subscription) handleSignedFrame(ctx context.Context, frame wire.Frame, hasWaited bool) error {
	message, err := s.verifyFrame(frame)
	if err != nil {
		return err
	}
	isMessage := frame.Type() == wire.TypeMessage
	precedingPosition := message.Sequence
	if isMessage {
		precedingPosition--
	}
	if precedingPosition > s.head {
		s.recordGap(message.Previous)
		if err := s.repairBefore(ctx, message.Previous, precedingPosition); err != nil {
			return err
		}
	}
	s.link.hasSentMessage = s.link.hasSentMessage || isMessage
	if isMessage && message.Sequence <= s.head {
		return nil
	}
	now := time.Now()
	s.liveness.recordProgress(message, isMessage, now)
	record := s.link.record
	if !isMessage {
		s.updateStats(func(stats *Stats) { stats.Checkpoints++ })
	} else {
		s.acceptMessage(message, s.link.relayID)
		record.recordDelivery()
		if s.liveness.getLateness(message, now) <= s.grant.deadline {
			s.lateness.recordTimelyDelivery(now)
		} else if hasWaited && !s.link.isRecentBacklog(message.Sequence, now) {
			if record.lateCount++; record.lateCount >= failover.MaxLateCount {
				s.startLatenessTest(now)
			}
		}
	}
	return record.checkService()
}

// verifyFrame authenticates a Message or Checkpoint frame of this stream.
func (s *Subscription) verifyFrame(frame wire.Frame) (wire.Message, error) {
	message, err := frame.DecodeMessage()
	if err != nil {
		return wire.Message{}, err
	}
	if message.Stream != s.grant.stream || !s.client.signatures.verifyFrame(frame, s.grant.publisher, s.grant.network) {
		return wire.Message{}, fmt.Errorf("%w: stream %d, sequence %d", errForgedMessage, message.Stream, message.Sequence)
	}
	return message, nil
}

func (s *Subscription) acceptMessage(message wire.Message, relay RelayID) {
	s.head = message.Sequence
	s.ready = append(s.ready, delivery{message: Message{
		Sequence: message.Sequence, PublishedAt: message.GetPublishTime(), Payload: bytes.Clone(message.Payload), Relay: relay,
	}})
}

// watchContext makes the end of ctx interrupt reads. It registers once for a context that the caller reuses.
func (s *Subscription) watchContext(ctx context.Context) {
	if ctx.Done() == s.watchedDone {
		return
	}
	s.watchedDone = ctx.Done()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopWatching()
	s.stopWatching = context.AfterFunc(ctx, s.interruptRead)
}

func (s *Subscription) interruptRead() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != nil {
		s.connection.SetReadDeadline(time.Now())
	}
}

// bindContext returns a context that also ends at Close.
func (s *Subscription) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.lifetime, cancel)
	return ctx, func() { stop(); cancel() }
}

func (s *Subscription) updateStats(update func(*Stats)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.stats)
}

// GetStats returns the counts so far.
func (s *Subscription) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stats
}

// Close ends the subscription, makes a blocked Next return ErrClosed, and releases the ticket.
func (s *Subscription) Close() {
	if s.isClosed.Swap(true) {
		return
	}
	s.cancel()
	s.mutex.Lock()
	s.stopWatching()
	if s.connection != nil {
		s.connection.Close()
	}
	s.mutex.Unlock()
	s.keeper.releaseTicket()
}
