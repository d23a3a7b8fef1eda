package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// sweepShare is the part of the refill that the sweep's samples would cost on slow streams, where the whole refill could not
// pay for a sweep that is fast enough for P3. The surplus bounds the rest.
const sweepShare = 0.125

// sweep samples the sentinel's relays in turn, up to once in each period of the evidence. It finds a relay that fails
// everybody when none of its subscribers can report, for lack of a backup or of a report right.
type sweep struct {
	lastRelay protocol.RelayID
	dueAt     time.Time
}

// GetWakeTime implements Core.
func (s *Sentinel) GetWakeTime() time.Time {
	return subscribercore.GetEarliest(s.watcher.GetWakeTime(), s.sweep.dueAt)
}

func (s *Sentinel) advanceSweep(now time.Time) {
	if now.Before(s.sweep.dueAt) {
		return
	}
	if !s.sweep.dueAt.IsZero() && len(s.positions) > 0 && s.budget.getFill() > surplusFill {
		// The unsigned differences wrap around after the highest ID.
		s.sweep.lastRelay = slices.MinFunc(s.positions, func(a, b Position) int { return cmp.Compare(a.Relay-s.sweep.lastRelay-1, b.Relay-s.sweep.lastRelay-1) }).Relay
		audited := s.ensureSuspect(now, s.sweep.lastRelay)
		audited.needsSample, audited.awaitsMeasurement = true, true
		s.scheduleSuspect(now, audited)
	}
	perWindow := float64(periodsPerEpoch * rules.WindowEpochs * len(s.positions))
	if affordableCount := s.budget.capacity / budgetedSampleMessages; affordableCount < perWindow {
		perWindow = sweepShare * affordableCount
	}
	if s.sweep.dueAt = (time.Time{}); perWindow >= 1 {
		s.sweep.dueAt = now.Add(scaleDuration(rules.WindowEpochs*s.config.EpochLength, 1/perWindow))
	}
}
