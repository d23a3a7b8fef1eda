package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/streamjury/streamjury/subscriber"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// The kinds of reader use Next in different ways, because it reads the connection on its caller's goroutine.
const (
	blockingReader = "blocking"
	// pollingReader gives each call a timeout of a few milliseconds.
	pollingReader = "polling"
	// pausingReader stops for up to 3 s, with the smallest queue.
	pausingReader = "pausing"
	// closingReader closes its subscription from another goroutine every few seconds.
	closingReader = "closing"
	backupReader  = "live backup"

	// callOverrunLimit is how long Next may continue after its context or its subscription has ended.
	callOverrunLimit = 10 * time.Second
)

var readerKinds = []string{blockingReader, pollingReader, pausingReader, closingReader, backupReader}

type cursorReader struct {
	*run
	record *history.Reader
	random *rand.Rand
}

// followName records one history.Reader until ctx ends.
func (r *run) followName(ctx context.Context, s *recordedStream, kind string, isComplete bool) {
	account := fmt.Sprint("reader-", int64(r.getElapsed()), kind)
	c := &cursorReader{r, &history.Reader{Kind: kind, IsComplete: isComplete}, r.newRandom(account, 0)}
	c.record.Stream = s.name
	subscribers := r.subscribers
	if kind == pausingReader || c.random.IntN(2) == 0 { // A client with one link to a stream skips the shared verifier.
		subscribers = subscriber.NewClient(subscriber.Config{BufferSize: 1})
		defer subscribers.Close()
	}
	request := subscriber.Request{Source: r.streams[0].source, LiveBackup: kind == backupReader, RefreshToken: func(context.Context) (string, error) {
		return signToken(*r.sponsor.tokenSecret.Load(), account, s.name, tokenLifetime)
	}}
	request.Source.StreamName = s.name
	for ; ctx.Err() == nil; sleepFor(ctx, pollInterval) {
		subscription, err := subscribers.Subscribe(ctx, request)
		if err == nil {
			if c.record.SubscribedAt == 0 {
				c.record.SubscribedAt, c.record.Incarnation = r.getElapsed(), int(s.incarnation.Load())
				appendRecord(r, &r.history.Readers, c.record)
			}
			err = c.readMessages(ctx, subscription)
			request.AfterSequence = subscription.GetCursor()
			subscription.Close()
		}
		if ctx.Err() == nil && !errors.Is(err, subscriber.ErrUnknownStream) && !errors.Is(err, subscriber.ErrClosed) {
			appendRecord(r, &c.record.Errors, fmt.Sprintf("at %v: %v", r.getElapsed(), err))
		}
	}
}

func (c *cursorReader) readMessages(ctx context.Context, subscription *subscriber.Subscription) error {
	// overrun fires if Next is still running callOverrunLimit after it had to return.
	overrun := time.AfterFunc(time.Hour, func() {
		c.reportFailure("liveness", "Next of a %s reader of %s has not returned for %v", c.record.Kind, c.record.Stream, callOverrunLimit)
	})
	defer overrun.Stop()
	if c.record.Kind == closingReader {
		delay := drawDuration(c.random, 0, 8*time.Second)
		overrun.Reset(delay + callOverrunLimit)
		defer time.AfterFunc(delay, subscription.Close).Stop()
	}
	defer func() {
		c.record.FinalStatus = fmt.Sprintf("%v %+v", subscription.GetStatus(), subscription.GetStats())
	}()
	for ctx.Err() == nil {
		callCtx, cancel := ctx, func() {}
		if c.record.Kind == pollingReader {
			callCtx, cancel = context.WithTimeout(ctx, drawDuration(c.random, 0, 20*time.Millisecond))
			overrun.Reset(callOverrunLimit)
		} else if c.record.Kind == pausingReader && c.random.IntN(300) == 0 {
			sleepFor(ctx, time.Duration(min(3, c.random.ExpFloat64()/10)*float64(time.Second)))
		}
		message, err := subscription.Next(callCtx)
		cancel()
		if !c.recordResult(&c.record.Subscription, message, err) && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	return ctx.Err()
}
