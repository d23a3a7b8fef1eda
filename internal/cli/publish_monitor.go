package cli

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/streamjury/streamjury/internal/platform/monitor"
	"github.com/streamjury/streamjury/internal/platform/retry"
)

const (
	confirmationPollInterval = 250 * time.Millisecond
	// maxReadyConfirmationDelay is twice a stream's default deadline.
	maxReadyConfirmationDelay = 10 * time.Second
)

// publishProgress counts the messages of `publish`. One goroutine calls its record methods.
type publishProgress struct {
	// readCount includes a message for which Publish waits, and queuedCount does not.
	readCount, queuedCount, refusedCount, confirmedCount atomic.Uint64
	// lastReadAtMs is 0 before the first message. waitingSinceMs is 0 while every message that was read is confirmed.
	lastReadAtMs, waitingSinceMs atomic.Int64
}

func (p *publishProgress) recordRead() {
	p.readCount.Add(1)
	p.lastReadAtMs.Store(time.Now().UnixMilli())
}

func (p *publishProgress) recordQueued() { p.queuedCount.Add(1) }

// recordRefusal ends the wait for the confirmation of a message that was read.
func (p *publishProgress) recordRefusal() { p.refusedCount.Add(1) }

// trackConfirmations calls flush for the messages so far, again and again until ctx ends.
func (p *publishProgress) trackConfirmations(ctx context.Context, flush func(context.Context) error) {
	for retry.Sleep(ctx, confirmationPollInterval) == nil {
		if p.readCount.Load() == p.confirmedCount.Load()+p.refusedCount.Load() {
			p.waitingSinceMs.Store(0)
			continue
		}
		p.waitingSinceMs.CompareAndSwap(0, time.Now().UnixMilli())
		if queuedCount := p.queuedCount.Load(); queuedCount > p.confirmedCount.Load() && flush(ctx) == nil {
			p.confirmedCount.Store(queuedCount)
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

func (m *publishMonitor) trackProgress(progress *publishProgress, streamName string, flush func(context.Context) error) {
	progress.registerMetrics(m.health.Registry, streamName)
	m.health.SetReadinessCheck(progress.checkReadiness)
	m.health.SetReady(true)
	m.tasks.Go(func() { progress.trackConfirmations(m.ctx, flush) })
}

func (m *publishMonitor) stop() {
	m.cancel()
	m.tasks.Wait()
}
