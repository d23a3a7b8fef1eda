package audience

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

const (
	// maxReceiptsPerEpoch bounds one subscription's receipts; it sends one for each relay that was its primary.
	maxReceiptsPerEpoch = 4
	// maxOpenEpochs is the number of epochs whose receipts a counter accepts at once after its start.
	maxOpenEpochs       = rules.ReportEpochs + 1
	maxEarlierPrimaries = maxOpenEpochs * maxReceiptsPerEpoch
)

// AccountID is a keyed hash of a token's subject, or of the subscriber key for public access.
type AccountID uint64

// subscription is the latest ticket event of a subscriber key. It counts until its release or its expiry. Relays accept a
// released ticket, so that uses the sponsor's quota until it expires.
type subscription struct {
	slot, drawnSlot   protocol.Slot
	account           AccountID
	withholdingLimit  float64
	seenAt, expiresAt protocol.Timestamp
	// coveredSince is the end of the holder's last time on a best-effort ticket, or 0.
	coveredSince protocol.Timestamp
	// accessDuration is the lifetime of the holder's longest ticket.
	accessDuration                          time.Duration
	isReleased, isBestEffort, usesWebSocket bool
	// isResumed is true if the subscription has replaced an inherited one.
	isResumed bool
	// usesLimit is true once weighBilledSubscriptions has counted it against its account's limit.
	usesLimit bool

	primaries
	// billedWeight is its weight in withholding. It is 0 until usesLimit is set.
	billedWeight float64
	// receiptRightProbability is the chance with which it last drew the right to send receipts, or 0 if it never has.
	receiptRightProbability float64
	// claims is indexed by the epoch modulo maxOpenEpochs.
	claims [maxOpenEpochs]claimedTime
	// successor is the subscription that has renewed this one, or nil.
	successor *subscription
}

func (s *subscription) isBilled() bool { return s.withholdingLimit > 0 && !s.isBestEffort }

// findLatestRenewal returns s if it has no successor.
func (s *subscription) findLatestRenewal() *subscription {
	for s.successor != nil {
		s = s.successor
	}
	return s
}

type claimedTime struct {
	epoch        protocol.Epoch
	durationMs   int64
	receiptCount uint8
	// billedWeight is the subscription's mean over the tickCount ticks of the epoch that counted it as billed, or 0.
	billedWeight, tickCount float32
	// firstTickAt is the time of the first of those ticks.
	firstTickAt protocol.Timestamp
}

func (s *subscription) openClaims(epoch protocol.Epoch) *claimedTime {
	claimed := &s.claims[epoch%maxOpenEpochs]
	if claimed.epoch != epoch {
		*claimed = claimedTime{epoch: epoch}
	}
	return claimed
}

// primaries is the history of the relay that a holder's grants have named as its primary.
type primaries struct {
	// primary is that of the latest grant, and of every grant from primarySince on. It is 0 if it is unknown.
	primary      protocol.RelayID
	primarySince protocol.Timestamp
	// ticketExpiresAt identifies the latest grant's ticket. It is 0 if the holder's previous ticket has the same expiry.
	ticketExpiresAt protocol.Timestamp
	// earlierPrimaries precede primarySince, oldest first. Copies share the array, so it is never modified.
	earlierPrimaries []primaryPeriod
}

// primaryPeriod is a period in which the grants named relay as the primary. relay is 0 if it is unknown.
type primaryPeriod struct {
	withholding.Period
	relay protocol.RelayID
}

// observeTicket takes the expiry of the ticket that the holder shows. Unless that is the latest, a grant did not arrive
// or was not counted, and the holder's primary is unknown.
func (p *primaries) observeTicket(expiresAt protocol.Timestamp) {
	if expiresAt != p.ticketExpiresAt {
		p.primary = 0
	}
}

// setPrimary takes the primary of a grant of now.
func (p *primaries) setPrimary(relay protocol.RelayID, now protocol.Timestamp) {
	if relay != p.primary {
		p.earlierPrimaries, p.primary, p.primarySince = p.listPrimaries(now), relay, now
	}
}

// getAssignmentEnd returns the latest time, up to now, at which the holder's grant can have named relay as its primary.
func (p *primaries) getAssignmentEnd(relay protocol.RelayID, now protocol.Timestamp) protocol.Timestamp {
	if relay == p.primary || p.primary == 0 {
		return now
	}
	return p.primarySince
}

// listPrimaries returns earlierPrimaries and the current primary, up to now, in a new array.
func (p *primaries) listPrimaries(now protocol.Timestamp) []primaryPeriod {
	recent := p.earlierPrimaries[max(0, len(p.earlierPrimaries)-maxEarlierPrimaries):]
	current := primaryPeriod{withholding.Period{Start: p.primarySince, End: now}, p.primary}
	if last := len(recent) - 1; last >= 0 && recent[last].relay == p.primary {
		current.Start, recent = recent[last].Start, recent[:last]
	}
	return append(slices.Clip(recent), current)
}

// listAssignedPeriods returns the recent periods, up to now, in which the holder's grant can have named relay as its primary.
func (p *primaries) listAssignedPeriods(relay protocol.RelayID, now protocol.Timestamp) (periods []withholding.Period) {
	for _, primary := range p.listPrimaries(now) {
		if primary.relay != relay && primary.relay != 0 {
			continue
		}
		if last := len(periods) - 1; last >= 0 && periods[last].End == primary.Start {
			periods[last].End = primary.End
		} else {
			periods = append(periods, primary.Period)
		}
	}
	return periods
}
