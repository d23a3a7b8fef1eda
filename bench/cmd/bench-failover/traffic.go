package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/bench/internal/network"
	"github.com/streamjury/streamjury/bench/internal/relaybench"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	concurrentSubscribeCount = 64
	drainTimeout             = time.Minute
)

// traffic is the publisher and every subscription.
type traffic struct {
	options   *options
	publisher *publisher.Publisher
	client    *subscriber.Client
	receivers []*receiver
	// publishedCounts is by stream index.
	publishedCounts []uint64
	isAfterFault    atomic.Bool
	// ctx ends with the first failure of any subscription.
	ctx     context.Context
	fail    context.CancelCauseFunc
	readers sync.WaitGroup
}

// receiver's plain fields may be read once traffic.readers have ended.
type receiver struct {
	streamIndex             int
	receivedCount           atomic.Uint64
	primary                 subscriber.RelayID
	stall, stallBeforeFault time.Duration
}

func startTraffic(ctx context.Context, o *options, running *network.Network, source *publisher.Publisher) (*traffic, error) {
	t := &traffic{options: o, publisher: source, client: subscriber.NewClient(subscriber.Config{}), publishedCounts: make([]uint64, o.Streams)}
	t.ctx, t.fail = context.WithCancelCause(ctx)
	var subscribing errgroup.Group
	subscribing.SetLimit(concurrentSubscribeCount)
	for index := range o.Subscribers {
		r := &receiver{streamIndex: index % o.Streams}
		t.receivers = append(t.receivers, r)
		subscribing.Go(func() error {
			subscription, err := t.client.Subscribe(t.ctx, subscriber.Request{Source: running.GetSource(r.streamIndex), LiveBackup: o.LiveBackup})
			if err == nil {
				t.readers.Go(func() {
					t.fail(t.receiveMessages(r, subscription))
					subscription.Close()
				})
			}
			return err
		})
	}
	if err := subscribing.Wait(); err != nil {
		t.stop()
		return nil, err
	}
	return t, nil
}

func (t *traffic) stop() {
	t.fail(nil)
	t.readers.Wait()
	t.client.Close()
}

// fillPayload writes the content of a stream's message number index, which a receiver can recompute.
func fillPayload(payload []byte, streamIndex int, index uint64) {
	var word [8]byte
	binary.LittleEndian.PutUint64(word[:], index<<20|uint64(streamIndex))
	for rest := payload; len(rest) > 0; {
		rest = rest[copy(rest, word[:]):]
	}
}

func (t *traffic) receiveMessages(r *receiver, subscription *subscriber.Subscription) error {
	r.primary = subscription.GetStats().PrimaryRelay
	expected := make([]byte, t.options.PayloadSize)
	for {
		message, err := subscription.Next(t.ctx)
		if err != nil {
			return err
		}
		index := r.receivedCount.Load()
		if fillPayload(expected, r.streamIndex, index); !bytes.Equal(message.Payload, expected) {
			return fmt.Errorf("stream %d delivered sequence %d, which is not its message number %d", r.streamIndex, message.Sequence, index)
		}
		if t.isAfterFault.Load() {
			r.stall = max(r.stall, time.Since(message.PublishedAt))
		} else {
			r.stallBeforeFault = max(r.stallBeforeFault, time.Since(message.PublishedAt))
		}
		r.receivedCount.Add(1)
	}
}

// publishMessages publishes for duration, and returns the number of deliveries that this makes due.
func (t *traffic) publishMessages(duration time.Duration) (int, error) {
	o := t.options
	workload := relaybench.Workload{StreamCount: o.Streams, ConnectionCount: o.Subscribers}
	payload, messageCount, startedAt := make([]byte, o.PayloadSize), 0, time.Now()
	for offset, streamIndex := range workload.DrawMessages(o.Rate, duration, rand.New(rand.NewPCG(rand.Uint64(), 0))) {
		time.Sleep(offset - time.Since(startedAt))
		fillPayload(payload, streamIndex, t.publishedCounts[streamIndex])
		if _, err := t.publisher.Publish(t.ctx, publisher.StreamID(streamIndex+1), payload); err != nil {
			t.fail(err)
			break
		}
		t.publishedCounts[streamIndex]++
		messageCount++
	}
	return messageCount * o.Subscribers / o.Streams, context.Cause(t.ctx)
}

// waitForDeliveries stops the traffic once every subscription has received every message of its stream.
func (t *traffic) waitForDeliveries() error {
	deadline := time.Now().Add(drainTimeout)
	for _, r := range t.receivers {
		for expectedCount := t.publishedCounts[r.streamIndex]; r.receivedCount.Load() < expectedCount; {
			if retry.Sleep(t.ctx, 10*time.Millisecond) != nil {
				return context.Cause(t.ctx)
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("a subscriber of stream %d has %d of %d messages after %s", r.streamIndex, r.receivedCount.Load(), expectedCount, drainTimeout)
			}
		}
	}
	t.fail(nil)
	t.readers.Wait()
	return nil
}
