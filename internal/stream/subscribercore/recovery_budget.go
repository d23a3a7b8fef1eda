package subscribercore

import (
	"cmp"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// dialBytes is the measured traffic of a handshake and its first frames.
	dialBytes = 5000
	// packetBytes is what TCP and TLS add to a batch.
	packetBytes = 100
	// shareDivisor is the number of delivered bytes for each byte that suspicion may cost.
	shareDivisor = 20
	// baseDialCount is the capacity of a budget, to which each subscription adds half a dial.
	baseDialCount = 5
	// refillSeconds is the time in which an empty budget fills without any delivery.
	refillSeconds = 100
	// maxQueueTime is the jitter of a handshake's three round trips on a path without a standing queue.
	maxQueueTime = 100 * time.Millisecond
	// A relay's silenceTimeout grows by silenceTimeoutFactor up to maxSilenceTimeout.
	silenceTimeoutFactor = 4
	maxSilenceTimeout    = 32 * time.Second
)

// RecoveryBudget is a token bucket for the traffic that a client's subscriptions cause after a timeout, lateness or a declared
// stall. That traffic can cause all three itself (journal/recovery-budget.md). The zero value is full, and it is safe for
// concurrent use. Its subscriptions must share one clock.
type RecoveryBudget struct {
	mutex             sync.Mutex
	subscriptionCount int
	spentBytes        int
	refilledAt        time.Time
	relays            map[relayKey]*relayActivity
}

// relayKey separates the relays of different networks, whose IDs overlap.
type relayKey struct {
	launchTime protocol.Timestamp
	id         protocol.RelayID
}

// relayActivity describes one relay over all links of a client.
type relayActivity struct {
	heardAt time.Time
	// silenceTimeout is the silence after which a suspicion of the relay is exempt from the budget.
	silenceTimeout time.Duration
	// isExempted means that the present silence has exempted a dial.
	isExempted bool
	// resumedAt is the end of the last such silence.
	resumedAt time.Time
	// minHandshakeTime is 0 before the first handshake.
	minHandshakeTime time.Duration
}

func (b *RecoveryBudget) addSubscriptions(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.subscriptionCount += count
}

func (b *RecoveryBudget) getCapacityLocked() int {
	return (baseDialCount + b.subscriptionCount/2) * dialBytes
}

// chargeLocked credits a negative byteCount. A charge creates no debt beyond the capacity.
func (b *RecoveryBudget) chargeLocked(byteCount int) {
	b.spentBytes = max(min(b.spentBytes+byteCount, max(b.spentBytes, b.getCapacityLocked())), 0)
}

func (b *RecoveryBudget) refillLocked(now time.Time) {
	if b.spentBytes == 0 {
		b.refilledAt = now
	} else if elapsed := now.Sub(b.refilledAt).Truncate(time.Second); elapsed > 0 {
		b.chargeLocked(-int(elapsed/time.Second) * (b.getCapacityLocked() / refillSeconds))
		b.refilledAt = b.refilledAt.Add(elapsed)
	}
}

func (b *RecoveryBudget) getActivityLocked(key relayKey) *relayActivity {
	activity := b.relays[key]
	if activity == nil {
		if b.relays == nil {
			b.relays = map[relayKey]*relayActivity{}
		}
		activity = &relayActivity{silenceTimeout: minResponseTimeout}
		b.relays[key] = activity
	}
	return activity
}

// recordFrame ends the relay's silence, and charges costBytes, which is negative for a useful frame.
func (b *RecoveryBudget) recordFrame(now time.Time, key relayKey, costBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLocked(now)
	activity := b.getActivityLocked(key)
	if b.chargeLocked(costBytes); activity.isExempted {
		activity.silenceTimeout, activity.resumedAt = min(silenceTimeoutFactor*activity.silenceTimeout, maxSilenceTimeout), now
	} else if now.Sub(activity.resumedAt) >= refillSeconds*time.Second {
		activity.silenceTimeout = minResponseTimeout
	}
	activity.heardAt, activity.isExempted = now, false
}

// recordHandshake refunds one dial for a handshake that met neither a queue nor a loss, and so has used spare capacity.
func (b *RecoveryBudget) recordHandshake(key relayKey, elapsed time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	activity := b.getActivityLocked(key)
	if fastest := activity.minHandshakeTime; fastest > 0 && elapsed <= fastest+maxQueueTime {
		b.chargeLocked(-dialBytes)
	}
	activity.minHandshakeTime = min(cmp.Or(activity.minHandshakeTime, elapsed), elapsed)
}

// exemptDial reports whether the relay is silent on all links.
func (b *RecoveryBudget) exemptDial(now time.Time, key relayKey) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	activity := b.getActivityLocked(key)
	if now.Sub(activity.heardAt) < activity.silenceTimeout {
		return false
	}
	activity.isExempted = true
	return true
}

// spendDial reports whether the budget has covered a dial. searchLength is 0, or the number of relays that a search tries in turn.
// One such search always fits in a full budget, and a large client's searches leave half of it to other suspicions.
func (b *RecoveryBudget) spendDial(now time.Time, searchLength int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLocked(now)
	limit := b.getCapacityLocked()
	if searchLength > 0 {
		limit = limit/2 + searchLength*dialBytes
	}
	if b.spentBytes+dialBytes > limit {
		return false
	}
	b.spentBytes += dialBytes
	return true
}

// chargeDial accounts for a dial that may not be refused.
func (b *RecoveryBudget) chargeDial(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLocked(now)
	b.chargeLocked(dialBytes)
}

func (b *RecoveryBudget) isEmpty(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLocked(now)
	return b.spentBytes+dialBytes > b.getCapacityLocked()
}

// hasRecentOutage reports whether a silence of the relay on all links has ended within refillSeconds of its last frame.
func (b *RecoveryBudget) hasRecentOutage(key relayKey) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.getActivityLocked(key).silenceTimeout > minResponseTimeout
}

func (b *RecoveryBudget) isHeardSince(key relayKey, since time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.getActivityLocked(key).heardAt.After(since)
}
