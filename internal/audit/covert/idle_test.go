package covert

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
)

// countingLock counts how often a driver takes its audits' lock.
type countingLock struct {
	sync.Mutex
	lockCount int
}

func (l *countingLock) Lock() {
	l.Mutex.Lock()
	l.lockCount++
}

func TestIdleAuditCostsNothingAndStillEndsAtOnce(t *testing.T) {
	const epochLength = 10_000 * time.Hour // No sample is due during the test.
	f := newFixture(t, nil)
	f.sampler.config.LocalIssuer = f
	f.target.Streams[0].SponsorId, f.target.Streams[0].MessagesPerEpoch = 1, 1e9
	sentinel, now := audit.NewSentinel(epochLength, 1, NewSecretRandom()), f.sampler.GetTime()
	sentinel.SetTraffic(now, audit.Traffic{DeliveriesPerEpoch: 1e12})
	for source := range uint64(10) {
		sentinel.AddReport(now, audit.Report{Accused: accusedID, Source: source, MissedCount: 100})
	}
	relay, _ := sentinel.SelectSuspect(now)
	require.Equal(t, protocol.RelayID(accusedID), relay)
	examination, lock, finished := sentinel.StartAudit(now, relay, f.target), new(countingLock), make(chan struct{})
	go func() {
		defer close(finished)
		f.sampler.Run(t.Context(), f.target, examination, lock)
	}()

	time.Sleep(500 * time.Millisecond)
	lock.Lock()
	require.LessOrEqual(t, lock.lockCount, 3, "SetWakeup, one Poll and this call")
	examination.ShortenDeadline(f.sampler.GetTime())
	lock.Unlock()
	<-finished
	require.Zero(t, f.meteredCount.Load()+f.targetReadCount.Load())
}
