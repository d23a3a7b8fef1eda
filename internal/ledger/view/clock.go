package view

import (
	"context"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/agreed"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// lateRoundsPerQuery is the number of consecutive late rounds after which the view queries the ledger's time.
	lateRoundsPerQuery = 2
)

// networkClock carries the ledger's time forward on the monotonic clock, so a step of the wall clock does not move it.
// It starts at the wall clock, and jumps only when an update contradicts it.
type networkClock struct {
	roundLength time.Duration

	mutex sync.Mutex
	// The clock read anchorTime at the monotonic instant anchoredAt.
	anchorTime, anchoredAt time.Time
	latestLedgerTime       protocol.Timestamp
	laggingCount           int
	// A query that started at queriedAt returned the round of queriedTime, so every later round was sealed after queriedAt.
	queriedAt   time.Time
	queriedTime protocol.Timestamp
}

func newNetworkClock(wallTime time.Time, roundLength time.Duration) *networkClock {
	return &networkClock{roundLength: roundLength, anchorTime: wallTime.Round(0), anchoredAt: time.Now()}
}

func (c *networkClock) getTime() (now time.Time, isSynchronized bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.anchorTime.Add(time.Since(c.anchoredAt)), c.latestLedgerTime != 0 && c.laggingCount == 0
}

// observeRound takes the time of the ledger's last sealed round, and returns the correction that it caused. A late round
// may have been delayed by a pause or a lagging node, so it sets the clock back only as far as a query proves.
func (c *networkClock) observeRound(ledgerTime protocol.Timestamp) (correction time.Duration, needsQuery bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ledgerTime == c.latestLedgerTime {
		return 0, false
	}
	c.latestLedgerTime = ledgerTime
	lag, maxLag := c.anchorTime.Add(time.Since(c.anchoredAt)).Sub(ledgerTime.Time()), c.roundLength+agreed.MaxUpdateDelay
	switch {
	case lag <= maxLag:
		correction = max(0, -lag)
	case !c.queriedAt.IsZero() && ledgerTime > c.queriedTime:
		if provenLead := lag - time.Since(c.queriedAt); provenLead > 0 {
			correction = -min(lag, provenLead+c.roundLength)
		}
	default:
		c.laggingCount++
		return 0, c.laggingCount%lateRoundsPerQuery == 0
	}
	c.anchorTime, c.laggingCount, c.queriedAt = c.anchorTime.Add(correction), 0, time.Time{}
	if lag+correction > maxLag { // The proof falls short by the query's duration, so the clock may still be that far ahead.
		c.laggingCount++
	}
	return correction, false
}

// observeQuery takes the result of a linearizable query for the time of the last sealed round.
func (c *networkClock) observeQuery(startedAt time.Time, ledgerTime protocol.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queriedAt, c.queriedTime = startedAt, ledgerTime
}

// getProvenLag returns how far the latest update is behind a round that a query has returned.
func (c *networkClock) getProvenLag() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(0, c.queriedTime.Sub(c.latestLedgerTime))
}

// GetNetworkTime returns the ledger's time, to within a round. isSynchronized is false until a round confirms it, and
// while the latest round does not. The result can jump, so measure durations with time.Now.
func (v *View) GetNetworkTime() (now time.Time, isSynchronized bool) { return v.clock.getTime() }

// Now returns the time of GetNetworkTime.
func (v *View) Now() time.Time {
	now, _ := v.clock.getTime()
	return now
}

func (v *View) synchronizeClock(ledgerTime protocol.Timestamp) (needsQuery bool) {
	correction, needsQuery := v.clock.observeRound(ledgerTime)
	if correction.Abs() > agreed.MaxUpdateDelay {
		v.config.Logger.Warn("this machine's clock differs from the ledger's, which now applies", "correction", correction.Round(time.Millisecond))
	}
	return needsQuery
}

// proveLag reports whether the ledger has sealed rounds for more than maxLag after the view's. An outage of the ledger is
// a single round, so it leaves the watch all of maxLag to reconnect. A watch that delivers nothing causes no query by
// itself, and looks like a stalled ledger until one answers.
func (v *View) proveLag(ctx context.Context, maxLag time.Duration) bool {
	isRecent := func(snapshot *Snapshot) bool {
		return v.Now().Sub(time.UnixMilli(snapshot.Status.GetTimeMs())) <= maxLag
	}
	if !isRecent(v.GetSnapshot()) {
		ctx, cancel := context.WithTimeout(ctx, genesis.GetPresenceInterval(v.GetSnapshot().Parameters))
		defer cancel()
		go func() { // The query may wait for a silent node that the watch has left.
			_, _ = v.WaitUntil(ctx, isRecent)
			cancel()
		}()
		v.queryLedgerTime(ctx)
	}
	// A restore from a backup lowers the round but not the time, so the rounds alone prove no lag.
	maxRound := v.GetSnapshot().Status.GetSealedRound() + uint64(maxLag/v.clock.roundLength)
	return v.clock.getProvenLag() > maxLag && v.queriedRound.Load() > maxRound
}

func (v *View) queryLedgerTime(ctx context.Context) {
	startedAt := time.Now()
	if network, err := v.config.Client.GetNetwork(ctx); err == nil { // Later rounds repeat a failed query.
		v.queriedRound.Store(network.GetStatus().GetSealedRound())
		v.clock.observeQuery(startedAt, protocol.Timestamp(network.GetStatus().GetTimeMs()))
	}
}
