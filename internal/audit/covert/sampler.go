// Package covert runs audits over the network: it obtains audit tickets, opens covert subscriptions
// through the subscribers' own connection code, confirms failures with a witness, and meters every message.
package covert

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/transport"
)

// Ledger is what a Sampler needs to know of the ledger.
type Ledger interface {
	GetAuditTarget(ctx context.Context, relay protocol.RelayID) (*apiv1.AuditTarget, error)
	// IsConnected is false while the auditor cannot reach a majority of the ledger.
	IsConnected() bool
	// IsSharedOutage is true while more than 15% of stake is absent.
	IsSharedOutage() bool
}

// Config configures a Sampler.
type Config struct {
	Network     protocol.NetworkID
	EpochLength time.Duration
	// Certificate holds the node key or service key with which the auditor asks issuers for tickets.
	Certificate tls.Certificate
	Ledger      Ledger
	// LocalIssuer, unless nil, issues every ticket in place of the remote issuers.
	LocalIssuer LocalIssuer
	// Dial reaches issuers. AuditDial reaches the audited relays, and defaults to Dial.
	Dial      transport.DialFunc
	AuditDial transport.DialFunc
	// Meter may be nil.
	Meter   audit.Meter
	Now     func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Sampler runs any number of audits at once. It is safe for concurrent use.
type Sampler struct {
	config  Config
	issuers *remoteIssuers
	metrics metrics
}

// NewSampler returns a Sampler, which connects on first use.
func NewSampler(config Config) *Sampler {
	if config.AuditDial == nil {
		config.AuditDial = config.Dial
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	sampler := &Sampler{config: config, metrics: newMetrics(config.Metrics)}
	sampler.issuers = newRemoteIssuers(sampler.NewMeteredDial(config.Dial, audit.KindTicketRequest), config.Certificate)
	return sampler
}

// Close closes the connections to issuers.
func (s *Sampler) Close() { s.issuers.pool.Close() }

// NewSecretRandom returns a generator that nobody else can predict, as the times and streams of samples require.
func NewSecretRandom() *rand.Rand {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return rand.New(rand.NewChaCha8(seed))
}

// GetTime returns the auditor's clock.
func (s *Sampler) GetTime() protocol.Timestamp { return protocol.NewTimestamp(s.config.Now()) }

// RecordTraffic counts audit messages in the metrics and the Meter.
func (s *Sampler) RecordTraffic(kind audit.MessageKind, messageCount, byteCount int) {
	if messageCount == 0 && byteCount == 0 {
		return
	}
	s.metrics.messages.WithLabelValues(string(kind)).Add(float64(messageCount))
	s.metrics.bytes.WithLabelValues(string(kind)).Add(float64(byteCount))
	if s.config.Meter != nil {
		s.config.Meter(kind, messageCount, byteCount)
	}
}

// NewMeteredDial returns a dialer that records every byte of its connections as traffic of kind.
func (s *Sampler) NewMeteredDial(dial transport.DialFunc, kind audit.MessageKind) transport.DialFunc {
	return transport.NewCountingDial(dial, func(byteCount int) { s.RecordTraffic(kind, 0, byteCount) })
}

// Run samples target until examination is done or ctx ends, and returns once every sample is recorded. It holds
// lock during each call of examination, because audits of one Selector share their budget.
func (s *Sampler) Run(ctx context.Context, target *apiv1.AuditTarget, examination *audit.Audit, lock sync.Locker) {
	s.metrics.runningAudits.Inc()
	defer s.metrics.runningAudits.Dec()
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()

	shared := lockedAudit{audit: examination, lock: lock}
	var tickets ticketSource = localTickets{issuer: s.config.LocalIssuer, target: target}
	if s.config.LocalIssuer == nil {
		stock := newTicketStock(s, target)
		tasks.Go(func() { stock.maintainStock(ctx, shared.listUpcomingStreams) })
		stock.waitForFirstBatch(ctx)
		tickets = stock
	}
	session := newSession(s, target, tickets, shared)

	recorded := make(chan struct{}, 1)
	lock.Lock()
	examination.SetWakeup(func() { notify(recorded) })
	lock.Unlock()
	runSample := func(request audit.SampleRequest) {
		result := session.takeSample(ctx, request)
		s.metrics.countSample(result.Outcome)
		lock.Lock()
		if s.config.Ledger.IsSharedOutage() {
			examination.DiscardUnavailability()
		}
		examination.Record(s.GetTime(), request, result)
		lock.Unlock()
		notify(recorded)
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		lock.Lock()
		now := s.GetTime()
		for request, isDue := examination.Poll(now); isDue; request, isDue = examination.Poll(now) {
			tasks.Go(func() { runSample(request) })
		}
		nextTime := examination.GetNextTime()
		lock.Unlock()
		if nextTime == audit.Never {
			return
		}
		timer.Reset(nextTime.Sub(now))
		select {
		case <-timer.C:
		case <-recorded:
		case <-ctx.Done():
		}
	}
}

// lockedAudit calls an Audit from outside the loop of Run.
type lockedAudit struct {
	audit *audit.Audit
	lock  sync.Locker
}

func (a lockedAudit) listUpcomingStreams(count int) []int {
	a.lock.Lock()
	defer a.lock.Unlock()
	return a.audit.ListUpcomingStreams(count)
}

func (a lockedAudit) needsTarget() bool {
	a.lock.Lock()
	defer a.lock.Unlock()
	return a.audit.NeedsTarget()
}

func (a lockedAudit) updateTarget(target *apiv1.AuditTarget) {
	a.lock.Lock()
	defer a.lock.Unlock()
	a.audit.UpdateTarget(target)
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
