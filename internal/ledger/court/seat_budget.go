package court

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// This file holds the seat budgets that rules 3 fit to the accused.
const (
	// slowSampleMessages is a sample of a slow stream with its ticket. One of a fast stream adds the messages of
	// fastSampleTime: its window, and those in flight at its close.
	slowSampleMessages = 10
	fastSampleTime     = 140 * time.Millisecond
	// The seat budgets of package rules suffice for samples of up to twice budgetedSampleMessages.
	budgetedSampleMessages = 2 * slowSampleMessages
	// maxMessagesPerMs keeps a seat's budget within 32 bits.
	maxMessagesPerMs = 1000
	// ordinaryJuryCount is the number of juries that the bucket must hold before it pays for ordinary samples of a silence.
	ordinaryJuryCount = 8
)

// getSampleMessages returns the most that one sample of the accused costs, or 0 before rules 3.
func (c *rules2) getSampleMessages(waiting *apiv1.Case) uint64 {
	if c.ledger.GetRulesVersion() < 3 {
		return 0
	}
	epochMs := uint64(c.epochLength.Milliseconds())
	rate := min(c.ledger.GetFastestRate(protocol.RelayID(waiting.AccusedId)), maxMessagesPerMs*epochMs)
	return slowSampleMessages + rate*uint64(fastSampleTime.Milliseconds())/epochMs
}

// scaleSeatMessages lets a seat take as many samples of a fast stream as of a slow one.
func (c *rules2) scaleSeatMessages(waiting *apiv1.Case, seatMessages uint64) uint64 {
	return seatMessages * max(1, c.getSampleMessages(waiting)/budgetedSampleMessages)
}

// AllegesSilence reports whether hint describes new subscriptions that got no frame at all. That is the one fault which
// spares a backup link and no other.
func AllegesSilence(hint *apiv1.SamplingHint) bool {
	return hint.GetIsMostlyDown() && hint.GetSparesBackups() && !hint.GetIsAged()
}

// needsSilenceWatch reports whether the bucket is too small for the ordinary first jury on a silent relay, or a
// shared outage would excuse what that jury can prove.
func (c *rules2) needsSilenceWatch(waiting *apiv1.Case) bool {
	return c.ledger.GetRulesVersion() >= 3 && AllegesSilence(waiting.SamplingHint) && !slices.ContainsFunc(waiting.Panels, isUnblockedJury) &&
		(c.isTooSmallToSampleSilence() || c.overlapsSharedOutage(waiting))
}

func (c *rules2) isTooSmallToSampleSilence() bool {
	return c.getCapacity() < ordinaryJuryCount*uint64(c.parameters.JurySize)*rules.OutageSeatMessages/2
}

// WatchesSilence reports whether the jurors of the case's current panel hold a few subscriptions open, for longer than
// the excuses, for the reasons of needsSilenceWatch. A later jury samples as usual.
func WatchesSilence(record *apiv1.Case) bool {
	panel := GetCurrentPanel(record)
	return isJury(panel) && panel.Task == taskSample && AllegesSilence(record.SamplingHint) && panel.SeatMessageBudget < rules.OutageSeatMessages/2 &&
		!slices.ContainsFunc(record.Panels[:len(record.Panels)-1], isUnblockedJury)
}

// countSilenceSeats returns the ejecting seats of the current panel whose watches all failed, or 0 before rules 3. No shared
// outage excuses that: the accused answered each watch at both ends, and a relay without a source of frames declares a stall.
func countSilenceSeats(record *apiv1.Case) (seatCount int) {
	if record.RulesVersion < 3 || !WatchesSilence(record) {
		return 0
	}
	for _, vote := range GetCurrentPanel(record).Votes {
		if vote.ExceedsExcusedDowntime && AllegesSilence(vote.Ballot.Samples.GetHint()) {
			seatCount += int(vote.SeatCount)
		}
	}
	return seatCount
}
