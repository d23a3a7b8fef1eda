package publisher

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// ledgerTimeout is how long a publisher with cached routes waits for the ledger before it starts without it.
const ledgerTimeout = 2 * time.Second

// maxStatusAge exceeds the age of the ledger's last stated time while the view is connected and rounds are on time.
const maxStatusAge = 30 * time.Second

// waitForNetworkTime returns once the ledger has answered, or after ledgerTimeout if there are cached routes. If a majority of the
// members answers, a watch may still be failing over from a silent one, so the limit is ProgressTimeout, as for a run's requests.
func (p *Publisher) waitForNetworkTime(ctx context.Context) (usesCache bool) {
	if _, err := p.view.WaitUntilReady(ctx); err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, publishercore.ProgressTimeout)
	defer cancel()
	p.tasks.Go(func() {
		if !p.probeLedgerMajority(ctx) {
			cancel()
		}
	})
	if _, err := p.view.WaitUntil(ctx, func(*view.Snapshot) bool { return p.view.IsConnected() }); err != nil {
		p.config.Logger.Warn("the ledger does not answer; using cached routes and the relays' time")
		return true
	}
	return false
}

// probeLedgerMajority reports, after ledgerTimeout, whether a majority of the ledger's members has answered in that time.
func (p *Publisher) probeLedgerMajority(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	if retry.Sleep(ctx, ledgerTimeout/2) != nil { // An ordinary start has ended by then, and sends no probe.
		return false
	}
	var answerCount atomic.Int32
	members := p.config.Ledger.Members()
	for _, member := range members {
		p.tasks.Go(func() {
			if _, err := p.config.Ledger.GetNodeStatus(ctx, client.ReplicaID(member.GetId())); err == nil {
				answerCount.Add(1)
			}
		})
	}
	<-ctx.Done()
	return 2*int(answerCount.Load()) > len(members)
}

// minClockCount keeps a single relay from choosing the median.
const minClockCount = 3

// maxClockDifference is how far two clocks that agree may differ. A grant's payload keys cover several times as much.
const maxClockDifference = time.Minute

// relayClocks holds the network time that each relay stated when it last connected, as an offset from the monotonic time since origin.
type relayClocks struct {
	origin time.Time

	mutex   sync.Mutex
	offsets map[protocol.RelayID]protocol.Timestamp
	// median is 0 when it must be computed again.
	median protocol.Timestamp
	// corroborated is the first offset on which two clocks agreed, or 0. A later step of the host's clock leaves it.
	corroborated protocol.Timestamp
}

func (c *relayClocks) recordTime(relay protocol.RelayID, stated protocol.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.offsets[relay], c.median = stated.Add(-time.Since(c.origin)), 0
}

func (c *relayClocks) getMedian() (now time.Time, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.offsets) < minClockCount {
		return time.Time{}, false
	}
	if c.median == 0 {
		c.median = slices.Sorted(maps.Values(c.offsets))[len(c.offsets)/2]
	}
	return c.median.Time().Add(time.Since(c.origin)), true
}

// corroborateTime returns the relays' median or, with too few for that, a relay's time that another relay or
// hostTime confirms.
func (c *relayClocks) corroborateTime(hostTime time.Time) (now time.Time, isKnown bool) {
	if now, isKnown = c.getMedian(); isKnown {
		return now, true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	elapsed := time.Since(c.origin)
	if c.corroborated == 0 {
		offsets := append(slices.Sorted(maps.Values(c.offsets)), protocol.NewTimestamp(hostTime.Add(-elapsed)))
		for index, offset := range offsets {
			if slices.ContainsFunc(offsets[index+1:], func(other protocol.Timestamp) bool {
				return other.Time().Sub(offset.Time()).Abs() <= maxClockDifference
			}) {
				c.corroborated = offset
			}
		}
	}
	return c.corroborated.Time().Add(elapsed), c.corroborated != 0
}

func (p *Publisher) isTimeCorroborated() bool { return p.isTimeConfirmed() || p.view.IsConnected() }

// isTimeConfirmed reports whether getNetworkTime rests on the ledger's clock, or on two that agree.
func (p *Publisher) isTimeConfirmed() bool {
	now, isSynchronized := p.view.GetNetworkTime()
	_, isKnown := p.relayClocks.corroborateTime(now)
	return isSynchronized || isKnown
}

// getNetworkTime prefers the ledger's time, then the relays', then this host's. Subscribers have no payload key for a batch of
// the wrong hour. The ledger's last time is a lower bound. After an outage it is old, so it limits only a clock that no other confirms.
func (p *Publisher) getNetworkTime() time.Time {
	now, isSynchronized := p.view.GetNetworkTime()
	if isSynchronized {
		return now
	}
	relayTime, isCorroborated := p.relayClocks.corroborateTime(now)
	if isCorroborated {
		now = relayTime
	}
	switch earliest := p.getCachedTime(); {
	case now.Before(earliest):
		return earliest
	case !isCorroborated && p.view.IsConnected() && !p.view.GetSnapshot().IsCatchingUp() && now.Sub(earliest) > maxStatusAge:
		return earliest.Add(maxStatusAge)
	default:
		return now
	}
}

// getCachedTime returns a lower bound of network time.
func (p *Publisher) getCachedTime() time.Time {
	return protocol.Timestamp(p.view.GetSnapshot().Status.GetTimeMs()).Time()
}
