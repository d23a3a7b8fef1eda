package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/streamjury/streamjury/subscriber"
	"github.com/streamjury/streamjury/test/robustness/history"
)

type subscriberOptions struct {
	// resumedAfter is nil for a subscription that starts at the next message.
	resumedAfter                  *history.Delivery
	pinsServiceKey, hasLiveBackup bool
	// startReading, unless it is nil, delays the first call of Next until it is closed.
	startReading <-chan struct{}
}

// findLastDelivery returns the newest message of the stream's first subscription, or nil if it has none.
func (r *run) findLastDelivery(s *stream) *history.Delivery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, subscription := range r.history.Subscriptions {
		if count := len(subscription.Deliveries); subscription.Stream == s.source.StreamName && count > 0 {
			last := subscription.Deliveries[count-1]
			return &last
		}
	}
	return nil
}

// startSubscriber records one subscription of a billed account until ctx ends.
func (r *run) startSubscriber(ctx context.Context, s *stream, options subscriberOptions) {
	account := fmt.Sprint("account-", int64(r.getElapsed()))
	request := subscriber.Request{Source: s.source, LiveBackup: options.hasLiveBackup, RefreshToken: func(context.Context) (string, error) {
		return signToken(*r.sponsor.tokenSecret.Load(), account, s.source.StreamName, tokenLifetime)
	}}
	if options.resumedAfter != nil {
		request.AfterSequence = subscriber.Sequence(options.resumedAfter.Sequence)
	}
	if options.pinsServiceKey {
		request.Source.ServiceKey = r.sponsor.serviceKey.Public()
	}
	r.pendingSubscriberCount.Add(1)
	r.background.Go(func() {
		subscription, err := r.subscribers.Subscribe(ctx, request)
		if err != nil {
			r.reportFailure("delivery", "subscribe to %s: %v", s.source.StreamName, err)
			r.pendingSubscriberCount.Add(-1)
			return
		}
		defer subscription.Close()
		record := &history.Subscription{Stream: s.source.StreamName, SubscribedAt: r.getElapsed(), ResumedAfter: options.resumedAfter}
		appendRecord(r, &r.history.Subscriptions, record)
		r.pendingSubscriberCount.Add(-1)
		if options.startReading != nil {
			<-options.startReading
		}
		r.recordMessages(ctx, subscription, record)
	})
}

func (r *run) recordMessages(ctx context.Context, subscription *subscriber.Subscription, record *history.Subscription) {
	watchdog := time.AfterFunc(recoveryTimeout, func() {
		if err := writeStallReport(r.Directory, func() string {
			return fmt.Sprintf("stream %s: %v %+v", record.Stream, subscription.GetStatus(), subscription.GetStats())
		}); err != nil && ctx.Err() == nil {
			r.reportFailure("delivery", "write %s: %v", stallFileName, err)
		}
	})
	defer watchdog.Stop()
	for {
		message, err := subscription.Next(ctx)
		watchdog.Reset(recoveryTimeout)
		if r.recordResult(record, message, err) {
			continue
		}
		r.mutex.Lock()
		record.FinalStatus = fmt.Sprintf("%v %+v", subscription.GetStatus(), subscription.GetStats())
		if record.IsEnded = errors.Is(err, subscriber.ErrUnknownStream); !record.IsEnded && ctx.Err() == nil {
			record.Errors = append(record.Errors, fmt.Sprintf("at %v: %v", r.getElapsed(), err))
		}
		r.mutex.Unlock()
		return
	}
}

// recordResult takes a result of Next, and returns false unless that is a message or a gap.
func (r *run) recordResult(record *history.Subscription, message subscriber.Message, err error) (isRecorded bool) {
	gap, isGap := errors.AsType[*subscriber.GapError](err)
	if isGap {
		appendRecord(r, &record.Gaps, history.Gap{
			At: r.getElapsed(), DeliveryCount: len(record.Deliveries), After: uint64(gap.After), Through: uint64(gap.Through), IsUncertain: gap.IsUncertain,
		})
	} else if err == nil {
		delivery := history.Delivery{At: r.getElapsed(), Sequence: uint64(message.Sequence), RelayID: uint32(message.Relay)}
		if _, err := fmt.Sscan(string(message.Payload), &delivery.Run, &delivery.Line); err != nil || string(message.Payload) != formatPayload(record.Stream, delivery.Run, delivery.Line) {
			delivery.Run = -1
		}
		appendRecord(r, &record.Deliveries, delivery)
	}
	return isGap || err == nil
}
