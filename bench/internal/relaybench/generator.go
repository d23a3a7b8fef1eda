package relaybench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"
)

const (
	concurrentDialCount = 32
	// drainTimeout is how long after its last publication a step may take to deliver everything.
	drainTimeout = time.Minute
	// maxPublishSize bounds the due messages that one write coalesces.
	maxPublishSize = 64 << 10
)

// generator is one publisher and the subscribers of a workload, connected to one broker.
type generator struct {
	broker    broker
	workload  Workload
	publisher *tls.Conn
	receivers []*receiver
	pollers   []*poller
	workers   sync.WaitGroup
	random    *rand.Rand
	// ctx ends with the first failure of any connection.
	ctx  context.Context
	fail context.CancelCauseFunc
}

// StepResult describes one step, in which every delivery arrived intact and in order.
type StepResult struct {
	DeliveriesPerSecond float64 `json:"deliveries_per_s"`
	P50Milliseconds     float64 `json:"p50_ms"`
	P99Milliseconds     float64 `json:"p99_ms"`
	// CPUMicrosPerDelivery is the server's user and system time.
	CPUMicrosPerDelivery float64 `json:"cpu_us_per_delivery"`
	DeliveriesPerRecord  float64 `json:"deliveries_per_tls_record"`
}

func (r StepResult) String() string {
	return fmt.Sprintf("%9.0f deliveries/s  p50 %6.2f ms  p99 %7.2f ms  %5.2f µs CPU per delivery  %6.2f deliveries per TLS record",
		r.DeliveriesPerSecond, r.P50Milliseconds, r.P99Milliseconds, r.CPUMicrosPerDelivery, r.DeliveriesPerRecord)
}

func connectGenerator(ctx context.Context, b broker, workload Workload, seed uint64) (*generator, error) {
	g := &generator{
		broker: b, workload: workload, receivers: make([]*receiver, workload.ConnectionCount),
		random: rand.New(rand.NewPCG(seed, 0)),
	}
	g.ctx, g.fail = context.WithCancelCause(ctx)
	var err error
	if g.publisher, err = b.connectPublisher(g.ctx); err != nil {
		return nil, fmt.Errorf("connect publisher: %w", err)
	}
	g.workers.Go(func() { g.fail(newReceiver(b, g.publisher, 0).receiveFrames()) })
	context.AfterFunc(g.ctx, func() { _ = g.publisher.NetConn().Close() })
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		created, err := newPoller()
		if err != nil {
			g.close()
			return nil, err
		}
		g.pollers = append(g.pollers, created)
		g.workers.Go(func() { g.fail(created.pollReceivers(g.ctx)) })
	}
	var dials errgroup.Group
	dials.SetLimit(concurrentDialCount)
	for index := range g.receivers {
		dials.Go(func() error {
			streamIndex := index % workload.StreamCount
			connection, err := b.connectSubscriber(g.ctx, streamIndex)
			if err != nil {
				return fmt.Errorf("connect subscriber %d: %w", index, err)
			}
			g.receivers[index] = newReceiver(b, connection, streamIndex)
			// Each stream's subscribers are spread over all pollers.
			return g.pollers[index/workload.StreamCount%len(g.pollers)].addReceiver(g.receivers[index])
		})
	}
	if err := dials.Wait(); err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

func (g *generator) close() {
	g.fail(nil)
	g.workers.Wait()
	for _, stopped := range g.pollers {
		stopped.close()
	}
}

// runStep publishes at a fixed mean rate and waits for every delivery.
func (g *generator) runStep(deliveriesPerSecond float64, duration time.Duration) (StepResult, error) {
	current := &step{schedule: newSchedule(g.broker, g.workload, deliveriesPerSecond, duration, g.random), done: make(chan struct{})}
	for _, r := range g.receivers {
		r.beginStep(current)
	}
	runtime.GC() // A step allocates little, so no collection then interrupts the generator.
	before, err := g.broker.getProcess().GetUsage()
	if err != nil {
		return StepResult{}, err
	}
	auditCtx, stopAudit := context.WithCancel(g.ctx)
	auditErrs := make(chan error)
	go func() { auditErrs <- g.broker.runAudit(auditCtx) }()
	current.startsAt = time.Now()
	err = g.publishMessages(current.schedule)
	stopAudit()
	if err = errors.Join(err, <-auditErrs); err != nil {
		g.fail(err)
	}
	select {
	case <-current.done:
	case <-g.ctx.Done():
		return StepResult{}, context.Cause(g.ctx)
	case <-time.After(drainTimeout):
		return StepResult{}, fmt.Errorf("%d subscribers lack messages %s after the last publication", current.pendingCount.Load(), drainTimeout)
	}
	after, err := g.broker.getProcess().GetUsage()
	return g.summarizeStep(current.schedule, duration, after.CPUTime-before.CPUTime), err
}

func (g *generator) publishMessages(s *schedule) error {
	var batch []byte
	for pending := s.frames; len(pending) > 0; {
		elapsed := time.Since(s.startsAt)
		for batch = batch[:0]; len(pending) > 0 && pending[0].offset <= elapsed && len(batch) < maxPublishSize; pending = pending[1:] {
			batch = append(batch, pending[0].published...)
		}
		if len(batch) == 0 {
			sleepPrecisely(pending[0].offset - elapsed)
		} else if _, err := g.publisher.Write(batch); err != nil {
			return err
		}
	}
	return nil
}

func (g *generator) summarizeStep(s *schedule, duration, cpuTime time.Duration) StepResult {
	histogram := hdrhistogram.New(1, (2 * drainTimeout).Microseconds(), 3)
	recordCount := 0
	for _, r := range g.receivers {
		r.mutex.Lock()
		recordCount += r.recordCount
		for index, arrival := range r.arrivals {
			for _, offset := range s.byStream[r.streamIndex][index].messageOffsets {
				_ = histogram.RecordValue(min(arrival-offset, 2*drainTimeout).Microseconds()) // The value is within the histogram's range.
			}
		}
		r.mutex.Unlock()
	}
	deliveryCount := float64(histogram.TotalCount())
	return StepResult{
		DeliveriesPerSecond:  deliveryCount / duration.Seconds(),
		P50Milliseconds:      float64(histogram.ValueAtQuantile(50)) / 1000,
		P99Milliseconds:      float64(histogram.ValueAtQuantile(99)) / 1000,
		CPUMicrosPerDelivery: float64(cpuTime.Microseconds()) / deliveryCount,
		DeliveriesPerRecord:  deliveryCount / float64(recordCount),
	}
}
