package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/nats-io/nats.go"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	latestToken = ".latest."
	// maxLatestRequests may wait for their streams. A further request gets an error.
	maxLatestRequests = 4096
	// A stream's requests get latestJoinBurst subscriptions of their own, and then share one for each tableLifetime. That stays far
	// below an account's 1,024 joins in three epochs.
	latestJoinBurst    = 128
	tableLifetime      = 15 * time.Second
	outputPollInterval = 50 * time.Millisecond

	subjectHeader = "Streamjury-Subject"
	// endHeader marks the last reply, and has the sequence number after which the live messages follow the values.
	endHeader   = "Streamjury-End"
	errorHeader = "Streamjury-Error"
)

// latestService answers the requests for last values.
type latestService struct {
	*natsOutput
	slots *slotPool
	tasks sync.WaitGroup

	// mutex guards the next two fields. It is acquired before that of a latestSubscription.
	mutex         sync.Mutex
	subscriptions map[string]*latestSubscription
	joinLimiters  *lru.LRU[string, *rate.Limiter]
}

type latestRequest struct {
	reply   string
	pattern wire.Pattern
	// minCursor is where the output was. The client may have subscribed only there, and would miss messages
	// if the answer ended earlier.
	minCursor subscriber.Sequence
	deadline  time.Time
}

// latestSubscription serves the requests of one stream.
type latestSubscription struct {
	streamName string
	// cancel ends it, and passes its requests to its successor.
	cancel context.CancelFunc

	mutex    sync.Mutex
	table    lastValueTable
	requests []latestRequest
	// hasEnded means that the table answers no further request.
	hasEnded bool
}

// answerLatestRequests replies to each request with a stream's last values, until ctx ends.
func (n *natsOutput) answerLatestRequests(ctx context.Context, requests <-chan *nats.Msg) {
	service := &latestService{natsOutput: n, slots: newSlotPool(maxLatestRequests), subscriptions: map[string]*latestSubscription{}}
	service.joinLimiters, _ = lru.NewLRU[string, *rate.Limiter](maxClientSubscriptions, nil) // It fails only for a size below 1.
	defer service.tasks.Wait()
	receiveUntil(ctx.Done(), requests, func(request *nats.Msg) {
		if n.mayReply(request) {
			if err := service.handleRequest(ctx, request); err != nil {
				service.sendEnd(request.Reply, nats.Header{}, err)
			}
		}
	})
}

// handleRequest takes the subject PREFIX.latest.NAME or PREFIX.latest.NAME._.SUBJECT.
func (s *latestService) handleRequest(ctx context.Context, message *nats.Msg) error {
	name, subject, subjectErr := parseInputSubject(strings.TrimPrefix(message.Subject, s.NATS.Prefix+latestToken))
	pattern, patternErr := wire.ParsePattern(subject)
	if err := cmp.Or(ctx.Err(), subjectErr, patternErr); err != nil {
		return err
	}
	request := latestRequest{reply: message.Reply, pattern: pattern, deadline: time.Now().Add(s.Timeout)}
	if norm.NFC.IsNormalString(name) {
		return s.addRequest(ctx, name, request)
	} else if !s.slots.tryAcquire(name, false) {
		return errTooManyRequests
	}
	s.tasks.Go(func() { // The wait for the issuer must delay no other request.
		resolved := s.resolveStreamName(ctx, name)
		s.slots.releaseSlot(name)
		if err := s.addRequest(ctx, resolved, request); err != nil {
			s.sendEnd(request.reply, nats.Header{}, err)
		}
	})
	return nil
}

func (s *latestService) addRequest(ctx context.Context, name string, request latestRequest) error {
	if len(s.selectStreams(name).Sources) == 0 || protocol.IsWildcard(name) {
		return fmt.Errorf("the gateway's watchlist has no stream %q", name)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.subscriptions[name]
	if current != nil {
		current.mutex.Lock()
		defer current.mutex.Unlock()
	}
	if !s.slots.tryAcquire(name, false) {
		return errTooManyRequests
	}
	request.minCursor, _ = s.getForwardedCursor(name)
	if current == nil || current.table.isLive && s.allowJoinLocked(name) {
		s.startSubscriptionLocked(ctx, name, []latestRequest{request})
		return nil
	}
	current.requests = append(current.requests, request)
	s.answerRequestsLocked(current)
	return nil
}

func (s *latestService) allowJoinLocked(streamName string) bool {
	limiter, exists := s.joinLimiters.Get(streamName)
	if !exists {
		limiter = rate.NewLimiter(rate.Every(tableLifetime), latestJoinBurst)
		s.joinLimiters.Add(streamName, limiter)
	}
	return limiter.Allow()
}

// startSubscriptionLocked replaces the stream's subscription.
func (s *latestService) startSubscriptionLocked(ctx context.Context, streamName string, requests []latestRequest) {
	if replaced := s.subscriptions[streamName]; replaced != nil {
		replaced.cancel()
	}
	lifetime, cancel := context.WithCancel(ctx)
	started := &latestSubscription{
		streamName: streamName, cancel: cancel, requests: requests, table: lastValueTable{bySubject: map[string]subscriber.Message{}},
	}
	s.subscriptions[streamName] = started
	s.Metrics.latestSubscriptions.Inc()
	s.tasks.Go(func() {
		defer cancel()
		selected := s.selectStreams(streamName)
		selected.StartAtLatest = true
		watchlist, _ := s.sharedReceiver.StartWatch(selected) // The request is valid.
		defer watchlist.Close()
		s.endSubscription(ctx, started, s.followStream(lifetime, started, watchlist))
	})
}

// followStream returns nil if the subscription was live.
func (s *latestService) followStream(lifetime context.Context, subscription *latestSubscription, watchlist *subscriber.Watchlist) error {
	ctx, cancel := context.WithTimeout(lifetime, s.Timeout)
	defer cancel()
	for isLive := false; ; {
		next, err := watchlist.Next(ctx)
		if next.Kind == subscriber.EventLive {
			err = s.waitForOutput(ctx, subscription)
		}
		subscription.mutex.Lock()
		hasEnded := err != nil || ctx.Err() != nil || !subscription.table.applyEvent(&next)
		subscription.hasEnded = hasEnded
		s.answerRequestsLocked(subscription)
		subscription.mutex.Unlock()
		if hasEnded && isLive {
			return nil
		} else if hasEnded {
			return cmp.Or(err, next.Err, ctx.Err())
		} else if next.Kind == subscriber.EventLive {
			ctx, cancel = context.WithTimeout(lifetime, tableLifetime)
			defer cancel()
			isLive = true
		}
	}
}

// waitForOutput holds back the answers while the output has yet to start the stream at its next message, which may lie beyond them.
func (s *latestService) waitForOutput(ctx context.Context, subscription *latestSubscription) error {
	cursor, hasStarted := s.getForwardedCursor(subscription.streamName)
	for ; !hasStarted && !s.hasResumed.Load(); cursor, hasStarted = s.getForwardedCursor(subscription.streamName) {
		if err := retry.Sleep(ctx, outputPollInterval); err != nil {
			return fmt.Errorf("wait until the NATS output has subscribed: %w", err)
		}
	}
	subscription.mutex.Lock()
	defer subscription.mutex.Unlock()
	for index, request := range subscription.requests {
		subscription.requests[index].minCursor = cmp.Or(request.minCursor, cursor)
	}
	return nil
}

// endSubscription answers the remaining requests with err, or passes them to a new subscription.
func (s *latestService) endSubscription(ctx context.Context, ended *latestSubscription, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.subscriptions[ended.streamName] == ended {
		delete(s.subscriptions, ended.streamName)
	}
	ended.requests = slices.DeleteFunc(ended.requests, func(request latestRequest) bool {
		failure := cmp.Or(err, ctx.Err())
		if failure == nil && time.Now().After(request.deadline) {
			failure = fmt.Errorf("the last values have not reached sequence %d within %v", request.minCursor, s.Timeout)
		}
		if failure != nil {
			s.sendEnd(request.reply, nats.Header{}, failure)
			s.slots.releaseSlot(ended.streamName)
		}
		return failure != nil
	})
	if successor := s.subscriptions[ended.streamName]; successor != nil {
		successor.mutex.Lock()
		defer successor.mutex.Unlock()
		successor.requests = append(successor.requests, ended.requests...)
		s.answerRequestsLocked(successor)
	} else if len(ended.requests) > 0 {
		s.startSubscriptionLocked(ctx, ended.streamName, ended.requests)
	}
}

// answerRequestsLocked needs the mutex of subscription.
func (s *latestService) answerRequestsLocked(subscription *latestSubscription) {
	table := &subscription.table
	if !table.isLive || subscription.hasEnded {
		return
	}
	subscription.requests = slices.DeleteFunc(subscription.requests, func(request latestRequest) bool {
		if table.cursor < request.minCursor {
			return false
		}
		defer s.slots.releaseSlot(subscription.streamName)
		for _, value := range table.listValues(request.pattern) {
			header := nats.Header{sequenceHeader: {strconv.FormatUint(uint64(value.Sequence), 10)}, subjectHeader: {value.Subject}}
			if err := s.connection.PublishMsg(&nats.Msg{Subject: request.reply, Header: header, Data: value.Payload}); err != nil {
				s.sendEnd(request.reply, nats.Header{}, err)
				return true
			}
		}
		s.sendEnd(request.reply, nats.Header{endHeader: {strconv.FormatUint(uint64(table.cursor), 10)}}, table.gaps)
		return true
	})
}

func (s *latestService) sendEnd(reply string, end nats.Header, err error) {
	if err != nil {
		end.Set(errorHeader, strconv.Quote(err.Error()))
	}
	_ = s.connection.PublishMsg(&nats.Msg{Subject: reply, Header: end}) // Without a reply the request times out.
}
