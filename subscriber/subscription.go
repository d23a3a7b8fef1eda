package subscriber

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/timer"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// releaseTimeout bounds the requests to the issuer in Close.
	releaseTimeout = 2 * time.Second
	// maxTimerLead is how early a subscription's timer may be. Each frame postpones the wake time, and a busy stream's lies
	// further ahead than this, so its timer neither fires nor moves for each frame.
	maxTimerLead = wire.BurstInterval
)

var timers timer.Queue

// Subscription receives one stream. It reads, repairs and reconnects in the background, whether or not Next is being
// called, until its queue is full. Next may be called from one goroutine at a time, and the other methods from any.
type Subscription struct {
	client  *Client
	request Request
	key     identity.PrivateKey
	issuer  *issuerclient.Session
	logger  *slog.Logger
	// lifetime ends with the core, and started is closed when the core has fixed its start.
	lifetime context.Context
	cancel   context.CancelFunc
	started  chan struct{}
	isClosed atomic.Bool
	// isWatched means that a Watchlist polls the subscription, and nothing calls Next.
	isWatched bool
	receipts  *receiptSender
	// The goroutine in Next owns reader.
	reader reader

	// mutex guards the following fields. Whichever goroutine has an event steps the core and executes its actions.
	mutex    sync.Mutex
	hasEnded bool
	// isBeforeLive is true from the start until the core has delivered what preceded it, through backlogEnd.
	isBeforeLive bool
	backlogEnd   Sequence
	core         *subscribercore.Subscription
	timer        *timer.Timer
	timerAt      time.Time
	grant        *grant
	ticket       *apiv1.Ticket
	// formerRelays has the endpoints of the relays that have left the route, and that the core may still dial.
	formerRelays []*apiv1.RelayEndpoint
	// series holds the tickets that the primary is shown before that of the first grant.
	series  ticket.Series
	renewal renewalState
	links   map[RelayID]*link
	// borrowed is the link that Next reads, and polls the queue after. isNextReading is true until that has an event.
	borrowed      *link
	isNextReading bool
	watch         contextWatch
	// linkErr is the latest failure of a link, and endErr what Next returns after the last message.
	linkErr, endErr error
	queue           deliveryQueue
	statusLog       statusLog
	stats           Stats
}

// signal wakes one waiting goroutine, or the next one to wait.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func newSubscription(client *Client, request Request, mode subscribercore.Mode, patterns []wire.Pattern) *Subscription {
	s := &Subscription{
		client: client, request: request, key: identity.GenerateKey(), logger: client.config.Logger.With("stream", request.Source.StreamName),
		started: make(chan struct{}), reader: reader{patterns: patterns, since: request.getSince(), cursor: request.AfterSequence}, links: map[RelayID]*link{},
		core: subscribercore.NewSubscription(subscribercore.Config{Mode: mode, HasLiveBackup: request.LiveBackup, Random: rand.Float64, Budget: &client.budget}),
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.issuer = client.issuers.NewSession(request.Source.IssuerAddress, request.Source.ServiceKey, request.Source.StreamName, s.key)
	s.issuer.SetSource(request.Source.listFallbackAddresses(), request.Source.MinSerial)
	s.issuer.UsesWebSocket = request.UseWebSocket
	s.receipts = newReceiptSender(s.submitReceipt, s.getRenewalProgress)
	s.queue.wake, s.queue.resumed.L, s.queue.freeBytes = make(signal, 1), &s.mutex, &client.freeBytes
	s.queue.notify = s.wakeNextLocked
	s.timer, s.renewal.longTicketTimer, s.statusLog.timer = timers.NewTimer(s.handleTimer), timers.NewTimer(s.showDueLongTicket), timers.NewTimer(s.logStatus)
	return s
}

// getTime reads the client's clock, which no step of the wall clock affects.
func (s *Subscription) getTime() time.Time {
	return time.Unix(0, 0).Add(time.Since(s.client.createdAt))
}

func (s *Subscription) start(ctx context.Context) error {
	// The request would grow the stack of the caller, which goes on to wait in Next.
	var request errgroup.Group
	request.Go(func() error {
		message, err := s.requestFirstGrant(ctx)
		if err == nil {
			s.applyGrant(message, nil)
			s.scheduleRenewals()
		}
		return err
	})
	if err := request.Wait(); err != nil {
		return err
	}
	select {
	case <-s.started:
		return nil
	case <-s.lifetime.Done():
		return s.GetStatus().Cause
	case <-ctx.Done():
		return fmt.Errorf("%w: %s", ctx.Err(), s.GetStatus())
	}
}

func (s *Subscription) handleTimer() {
	processGate.acquireLastSlot()
	if s.lockWithSlot() {
		defer processGate.releaseSlot()
	}
	defer s.mutex.Unlock()
	s.timerAt = time.Time{}
	s.stepLocked(subscribercore.Event{Kind: subscribercore.EventTick})
}

func (s *Subscription) stepLocked(event subscribercore.Event) {
	now := s.getTime()
	s.executeActionsLocked(s.core.Step(now, event))
	if s.queue.size >= s.queue.getLimit() && !s.queue.isPaused && (s.borrowed == nil || s.isNextReading) {
		s.queue.isPaused = true
		s.stepLocked(subscribercore.Event{Kind: subscribercore.EventPause})
	}
	if wakeAt := s.core.GetWakeTime(); !wakeAt.IsZero() && (s.timerAt.IsZero() || wakeAt.Before(s.timerAt) || wakeAt.Sub(s.timerAt) > maxTimerLead) {
		s.timerAt = wakeAt
		s.timer.Reset(wakeAt.Sub(now))
	}
	s.watchStateLocked()
}

func (s *Subscription) executeActionsLocked(actions []subscribercore.Action) {
	for index := range actions {
		s.executeLocked(&actions[index])
	}
	if s.isBeforeLive && s.core.GetHead() >= s.backlogEnd {
		s.isBeforeLive = false
		s.queue.push(delivery{endsBacklog: true})
	}
}

func (s *Subscription) executeLocked(action *subscribercore.Action) {
	switch action.Kind {
	case subscribercore.ActionDeliver:
		s.stats.Batches++
		s.stats.Messages += uint64(action.Header.MessageCount)
		s.stats.Bytes += uint64(len(action.Frame))
		key, hasKey := s.grant.findPayloadKey(action.Header.KeyID)
		s.queue.push(delivery{header: action.Header, frame: action.Frame, after: action.After, relay: action.Relay, key: key, hasKey: hasKey})
	case subscribercore.ActionGap:
		s.queue.push(delivery{gap: &GapError{After: action.After, Through: action.Until, IsUncertain: action.IsUncertain}})
	case subscribercore.ActionStart:
		s.reader.firstCursor = getFirstCursor(s.grant.stream.ID)
		s.backlogEnd = s.reader.start(s.request, action, s.core.GetStartHead())
		s.isBeforeLive = s.reader.lastValues != nil || !s.request.getSince().IsZero()
		close(s.started)
	case subscribercore.ActionClaim:
		s.drawReceiptLocked(action.Relay, action.Claim)
	case subscribercore.ActionEnd:
		s.endErr, s.hasEnded = cmp.Or(s.endErr, ErrClosed), true
		s.cancel()
		s.renewal.stopTimer()
		s.watch.stop()
		for _, pending := range []*timer.Timer{s.timer, s.renewal.longTicketTimer, s.statusLog.timer} {
			pending.Stop()
		}
		s.queue.notify()
	default:
		s.executeOnLinkLocked(action)
	}
}

// Close ends the subscription and makes Next return ErrClosed. It sends the last receipts and releases the ticket, and
// waits at most two seconds for the issuer.
func (s *Subscription) Close() {
	if s.isClosed.Swap(true) {
		return
	}
	s.mutex.Lock()
	s.stepLocked(subscribercore.Event{Kind: subscribercore.EventClose})
	for len(s.queue.deliveries) > 0 {
		s.queue.removeFirst()
	}
	s.mutex.Unlock()
	s.client.subscriptionCount.Add(-1)
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	s.receipts.flush(ctx)
	if err := s.issuer.ReleaseTicket(ctx); err != nil {
		s.logger.Debug("ticket release failed", "error", err)
	}
}
