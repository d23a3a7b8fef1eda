package withholding

import (
	"cmp"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// historyEpochs covers an epoch and the longest time until it closes, because a forgotten route change excuses nothing.
	historyEpochs = 3
	// closedStreamEpochs covers an epoch and the usual time until it closes. A forgotten stream's receipts claim nothing.
	closedStreamEpochs = 2
)

// routeChange is a change of a stream's keys or of a position's holder. The publisher, the relays and the subscribers
// learn of it at different times, and the loss from that is no relay's fault. It has propagated once the ledger has
// sealed the rounds of a presence grace after it. The zero value is no change.
type routeChange struct {
	// The change happened after notBefore, and at the latest in round.
	notBefore protocol.Timestamp
	round     uint64
}

// routeHistory holds the recent changes of one stream.
type routeHistory struct {
	seenAt protocol.Timestamp
	// sealedRound and routeVersion are those of the tick at seenAt.
	sealedRound, routeVersion uint64
	keyChanges                []routeChange
	holders                   []holderHistory
}

// holderHistory turns the removal of a relay that returns into an absence. That excuses no propagation, with which the
// relay could otherwise excuse its loss by brief maintenance.
type holderHistory struct {
	relay               protocol.RelayID
	seenAt              protocol.Timestamp
	assignment, removal routeChange
	// removalSeenAt is the time of the first tick that showed removal.
	removalSeenAt protocol.Timestamp
	absences      []absence
}

// absence is a period that contains a relay's removal from a position, at the latest at removedBy, and its return.
type absence struct {
	Period
	removedBy protocol.Timestamp
}

// newObservedChange dates a change that tick shows and the last tick did not.
func (t *Table) newObservedChange(tick Tick) routeChange {
	return routeChange{notBefore: cmp.Or(protocol.Timestamp(t.lastTick.Status.GetTimeMs()), tick.Now), round: tick.Status.GetSealedRound()}
}

func (t *Table) isExpired(instant protocol.Timestamp) bool {
	return t.lastTick.Now.Sub(instant) > historyEpochs*t.epochLength
}

func (t *Table) recordRoute(load StreamLoad, observed routeChange) {
	history, now := t.histories[load.Stream], t.lastTick.Now
	if history == nil {
		history = new(routeHistory)
		t.histories[load.Stream] = history
	}
	// Between two ticks that are far apart in rounds, a changed route can hide the removal and return of any holder.
	mayHideAbsence := load.RouteVersion != history.routeVersion &&
		t.measureSealedTime(history.sealedRound) > genesis.GetPresenceGrace(t.parameters)
	history.seenAt, history.sealedRound, history.routeVersion = now, observed.round, load.RouteVersion
	keyChange := routeChange{notBefore: protocol.Timestamp(load.KeyChange.GetTimeMs()), round: load.KeyChange.GetRound()}
	if load.KeyChange != nil && !slices.Contains(history.keyChanges, keyChange) {
		history.keyChanges = append(history.keyChanges, keyChange)
	}
	history.keyChanges = slices.DeleteFunc(history.keyChanges, func(change routeChange) bool { return t.isExpired(t.getPropagationEnd(change)) })
	for _, position := range load.Positions {
		holder := history.findHolder(position.Relay)
		if holder == nil {
			history.holders = append(history.holders, holderHistory{relay: position.Relay, assignment: observed})
			holder = &history.holders[len(history.holders)-1]
		} else if holder.removal != (routeChange{}) {
			holder.absences = append(holder.absences, absence{Period{holder.removal.notBefore, now}, holder.removalSeenAt})
		} else if mayHideAbsence && holder.seenAt != now {
			holder.absences = append(holder.absences, absence{Period{observed.notBefore, now}, now})
		}
		holder.absences = slices.DeleteFunc(holder.absences, func(past absence) bool { return t.isExpired(past.End) })
		holder.seenAt, holder.removal = now, routeChange{}
	}
	history.holders = slices.DeleteFunc(history.holders, func(holder holderHistory) bool { return t.isExpired(holder.seenAt) })
}

// recordRemovals marks the holders that the tick at now is the first not to show.
func (h *routeHistory) recordRemovals(now protocol.Timestamp, observed routeChange) {
	for index := range h.holders {
		if holder := &h.holders[index]; holder.seenAt != now && holder.removal == (routeChange{}) {
			holder.removal, holder.removalSeenAt = observed, now
		}
	}
}

func (h *routeHistory) findHolder(relay protocol.RelayID) *holderHistory {
	if index := slices.IndexFunc(h.holders, func(holder holderHistory) bool { return holder.relay == relay }); index >= 0 {
		return &h.holders[index]
	}
	return nil
}

// getPropagationEnd returns the latest time at which the change can have propagated. It counts back from the last
// tick in rounds, so an outage of the ledger extends the propagation.
func (t *Table) getPropagationEnd(change routeChange) protocol.Timestamp {
	return t.lastTick.Now.Add(-max(0, t.measureSealedTime(change.round)-genesis.GetPresenceGrace(t.parameters)))
}

// measureSealedTime returns the length of the rounds that the last tick shows after round.
func (t *Table) measureSealedTime(round uint64) time.Duration {
	roundCount := int64(t.lastTick.Status.GetSealedRound()) - int64(round)
	return time.Duration(roundCount*t.parameters.GetRoundMs()) * time.Millisecond
}

// sumPropagationMs returns the time in epoch for which changes were propagating.
func (t *Table) sumPropagationMs(epoch protocol.Epoch, changes ...routeChange) (totalMs float64) {
	start, end := t.getSchedule().GetEnd(epoch-1), t.getSchedule().GetEnd(epoch)
	for _, change := range changes {
		if change != (routeChange{}) {
			totalMs += float64(max(0, min(end, t.getPropagationEnd(change))-max(start, change.notBefore)))
		}
	}
	return totalMs
}

// measureRemovalMs returns the time in epoch for which the sender of receipt can have expected service from a relay that
// had lost the position. A subscriber that reaches no current issuer does so for longer than the removal propagates.
func (t *Table) measureRemovalMs(epoch protocol.Epoch, removal routeChange, receipt storedReceipt) float64 {
	if removal == (routeChange{}) {
		return 0
	}
	start, end := t.getSchedule().GetEnd(epoch-1), t.getSchedule().GetEnd(epoch)
	removedAt := max(start, removal.notBefore)
	// A duration above the time for which the relay held the position shows a grant that did not arrive.
	knownAt := max(t.getPropagationEnd(removal), receipt.AssignedUntil, start+protocol.Timestamp(receipt.loss.durationMs))
	return float64(max(0, min(end, knownAt)-removedAt))
}

// listAbsencesMs returns each time in epoch for which the sender of receipt can have expected service from a relay that was
// off its position and returned. It leaves out an absence for which the sender got a new grant within a presence grace,
// because the ledger subtracts that time.
func (t *Table) listAbsencesMs(epoch protocol.Epoch, absences []absence, receipt storedReceipt) (lengthsMs []float64) {
	start, end := t.getSchedule().GetEnd(epoch-1), t.getSchedule().GetEnd(epoch)
	for _, past := range absences {
		var assignedUntil protocol.Timestamp
		for _, period := range receipt.AssignedPeriods {
			if period.Start <= past.removedBy && period.End.Sub(past.Start) > genesis.GetPresenceGrace(t.parameters) {
				assignedUntil = max(assignedUntil, period.End)
			}
		}
		lengthsMs = append(lengthsMs, float64(max(0, min(end, past.End, assignedUntil)-max(start, past.Start))))
	}
	return lengthsMs
}
