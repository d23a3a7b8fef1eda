package cli

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/streamjury/streamjury/internal/platform/monitor"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/publisher"
)

const (
	confirmationPollInterval = 250 * time.Millisecond
	// maxReadyConfirmationDelay is twice a stream's default deadline.
	maxReadyConfirmationDelay = 10 * time.Second
)

// confirmer is the part of a Publisher that publishProgress uses.
type confirmer interface {
	Flush(ctx context.Context) error
	WaitForConfirmation(ctx context.Context, id publisher.StreamID, sequence publisher.Sequence) error
	ListStreams() map[publisher.StreamID]string
}

// publishProgress counts the messages of `publish`. One goroutine calls its record methods.
type publishProgress struct {
	// readCount includes a message for which Publish waits. failedCount has the refused and the unconfirmed ones.
	readCount, failedCount, confirmedCount atomic.Uint64
	// lastReadAtMs is 0 before the first message. waitingSinceMs is 0 while every message that was read has its result, and
	// a stream is left whose last message has not failed.
	lastReadAtMs, waitingSinceMs atomic.Int64

	mutex  sync.Mutex
	queued map[publisher.StreamID]queuedMessages
}

type queuedMessages struct {
	count uint64
	last  publisher.Sequence
}

func (p *publishProgress) recordRead() {
	p.readCount.Add(1)
	p.lastReadAtMs.Store(time.Now().UnixMilli())
}

func (p *publishProgress) recordQueued(id publisher.StreamID, sequence publisher.Sequence) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queued == nil {
		p.queued = map[publisher.StreamID]queuedMessages{}
	}
	p.queued[id] = queuedMessages{p.queued[id].count + 1, sequence}
}

func (p *publishProgress) takeQueued() (queued map[publisher.StreamID]queuedMessages) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queued, p.queued = p.queued, nil
	return queued
}

// recordRefusal ends the wait for the confirmation of a message that was read.
func (p *publishProgress) recordRefusal() { p.failedCount.Add(1) }

// trackConfirmations waits for the messages so far, again and again until ctx ends.
func (p *publishProgress) trackConfirmations(ctx context.Context, sender confirmer) {
	failedIDs, hasLiveStream := map[publisher.StreamID]bool{}, true
	for retry.Sleep(ctx, confirmationPollInterval) == nil {
		if hasLiveStream && p.readCount.Load() == p.confirmedCount.Load()+p.failedCount.Load() {
			p.waitingSinceMs.Store(0)
			continue
		}
		p.waitingSinceMs.CompareAndSwap(0, time.Now().UnixMilli())
		queued := p.takeQueued()
		if len(queued) == 0 {
			continue
		}
		flushError := sender.Flush(ctx)
		for id, messages := range queued {
			if flushError == nil || sender.WaitForConfirmation(ctx, id, messages.last) == nil {
				p.confirmedCount.Add(messages.count)
				delete(failedIDs, id)
			} else {
				p.failedCount.Add(messages.count)
				failedIDs[id] = true
			}
		}
		isLive := func(id publisher.StreamID) bool { return !failedIDs[id] }
		if hasLiveStream = len(failedIDs) == 0 || slices.ContainsFunc(slices.Collect(maps.Keys(sender.ListStreams())), isLive); hasLiveStream {
			p.waitingSinceMs.Store(0)
		}
	}
}

func (p *publishProgress) getConfirmationDelay() time.Duration {
	if sinceMs := p.waitingSinceMs.Load(); sinceMs != 0 {
		return time.Since(time.UnixMilli(sinceMs))
	}
	return 0
}

func (p *publishProgress) checkReadiness() error {
	if delay := p.getConfirmationDelay(); delay > maxReadyConfirmationDelay {
		return fmt.Errorf("a message has been unconfirmed for %v", delay.Round(time.Second))
	}
	return nil
}

func (p *publishProgress) registerMetrics(registerer prometheus.Registerer, streamName string) {
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"stream": streamName}, prometheus.WrapRegistererWithPrefix("streamjury_publish_", registerer)))
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "messages_total", Help: "Lines read from standard input."},
		func() float64 { return float64(p.readCount.Load()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "confirmed_messages_total", Help: "Messages that a majority of the stream's relays has confirmed."},
		func() float64 { return float64(p.confirmedCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "confirmation_delay_seconds", Help: "Time for which a message has waited for its confirmation; 0 for none."},
		func() float64 { return p.getConfirmationDelay().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "last_message_timestamp_seconds", Help: "Unix time of the last line; 0 before the first."},
		func() float64 { return float64(p.lastReadAtMs.Load()) / 1000 })
}

// publishMonitor outlives a signal, so that the wait for the last confirmations is visible.
type publishMonitor struct {
	health *monitor.Monitor
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// startPublishMonitor serves an endpoint that is not ready until trackProgress.
func startPublishMonitor(s *session, listener net.Listener) *publishMonitor {
	logger := s.newLogger()
	m := &publishMonitor{health: monitor.New(logger)}
	m.ctx, m.cancel = context.WithCancel(context.WithoutCancel(s.ctx))
	m.tasks.Go(func() {
		if err := m.health.Serve(m.ctx, listener); err != nil {
			logger.Error("the monitor has stopped", "error", err)
		}
	})
	return m
}

func (m *publishMonitor) trackProgress(progress *publishProgress, streamName string, sender confirmer) {
	progress.registerMetrics(m.health.Registry, streamName)
	m.health.SetReadinessCheck(progress.checkReadiness)
	m.health.SetReady(true)
	m.tasks.Go(func() { progress.trackConfirmations(m.ctx, sender) })
}

func (m *publishMonitor) stop() {
	m.cancel()
	m.tasks.Wait()
}
