package history

import (
	"slices"
	"time"
)

const (
	// A publisher redials a relay within redialTime of its return.
	redialTime = 5 * time.Second
	// A line has left for every connected relay within sendTime of its writing.
	sendTime = 100 * time.Millisecond
)

type messageID struct{ run, line int }

// checkDelivery requires each subscriber to get, once and in order, every message written after it subscribed or
// after the one that it resumed from. A killed publisher's last messages may be missing only if nobody received them, or
// if a gap covers them and no reachable relay need have had them. A replaced publisher's may be missing only if a gap
// covers them and nobody had received them when its replacement began.
func checkDelivery(h *History, report reportFunc) {
	type streamSequence struct {
		stream   string
		sequence uint64
	}
	messages := map[streamSequence]messageID{}
	for index, subscription := range h.Subscriptions {
		for _, text := range subscription.Errors {
			report("subscription %d of %s: %s", index, subscription.Stream, text)
		}
		previous := Delivery{Line: -1}
		if subscription.ResumedAfter != nil {
			previous = *subscription.ResumedAfter
		}
		for _, delivery := range subscription.Deliveries {
			id, key := messageID{delivery.Run, delivery.Line}, streamSequence{subscription.Stream, delivery.Sequence}
			if other, known := messages[key]; known && other != id {
				report("sequence %d of %s names the messages %+v and %+v", delivery.Sequence, subscription.Stream, other, id)
			}
			messages[key] = id
			if delivery.Sequence <= previous.Sequence || delivery.Run < previous.Run || (delivery.Run == previous.Run && delivery.Line <= previous.Line) {
				report("subscription %d of %s received %+v after %+v", index, subscription.Stream, delivery, previous)
			}
			previous = delivery
		}
	}
	for _, run := range h.PublisherRuns {
		for index, line := range h.FindMissingLines(run) {
			report("subscription %d of %s lacks line %d of run %d, written at %v", index, run.Stream, line, run.Run, run.WriteTimes[line])
		}
	}
}

// countPublishedLines returns how many of run's first lines are known to have left the publisher: all if it was
// flushed, and otherwise those up to the last one that any subscriber received. The first requiredCount preceded any replacement.
func (h *History) countPublishedLines(run *PublisherRun) (lineCount, requiredCount int, firstSequence uint64) {
	if run.Flushed {
		return len(run.WriteTimes), len(run.WriteTimes), 0
	}
	for _, subscription := range h.Subscriptions {
		if subscription.Stream != run.Stream {
			continue
		}
		for _, delivery := range subscription.Deliveries {
			if delivery.Run != run.Run {
				continue
			}
			lineCount, firstSequence = max(lineCount, delivery.Line+1), delivery.Sequence-uint64(delivery.Line)
			if run.ReplacedAt == 0 || delivery.At < run.ReplacedAt {
				requiredCount = max(requiredCount, delivery.Line+1)
			}
		}
	}
	return min(lineCount, len(run.WriteTimes)), requiredCount, firstSequence
}

// hasGapAt does not count a gap for a message that the subscription had skipped before it, between two deliveries.
func (s *Subscription) hasGapAt(sequence uint64) bool {
	return slices.ContainsFunc(s.Gaps, func(gap Gap) bool {
		isSkipped := gap.DeliveryCount > 0 && s.Deliveries[0].Sequence < sequence && sequence < s.Deliveries[gap.DeliveryCount-1].Sequence
		return gap.After < sequence && sequence <= gap.Through && !isSkipped
	})
}

func (s *Subscription) isOwed(run *PublisherRun, line int) bool {
	if after := s.ResumedAfter; after != nil {
		return run.Run > after.Run || (run.Run == after.Run && line > after.Line)
	}
	return run.WriteTimes[line] > s.SubscribedAt
}

// FindMissingLines maps the index of each subscription that lacks an owed line of run to the first such line.
func (h *History) FindMissingLines(run *PublisherRun) map[int]int {
	missingLines := map[int]int{}
	lineCount, requiredCount, firstSequence := h.countPublishedLines(run)
	for index, subscription := range h.Subscriptions {
		if subscription.Stream != run.Stream {
			continue
		}
		isReceived := map[int]bool{}
		for _, delivery := range subscription.Deliveries {
			if delivery.Run == run.Run {
				isReceived[delivery.Line] = true
			}
		}
		for line := range lineCount {
			if subscription.isOwed(run, line) && !isReceived[line] &&
				(!subscription.hasGapAt(firstSequence+uint64(line)) || line < requiredCount && !h.mayBeUnreachable(run, line)) {
				missingLines[index] = line
				break
			}
		}
	}
	return missingLines
}

// checkLedgerOutages requires a new subscriber to receive a message during each long outage of the whole ledger.
func checkLedgerOutages(h *History, report reportFunc) {
	for _, outage := range h.LedgerOutages {
		if !slices.ContainsFunc(h.Subscriptions, func(s *Subscription) bool {
			return len(s.Deliveries) > 0 && outage.Contains(Interval{s.SubscribedAt, s.Deliveries[0].At})
		}) {
			report("no new subscriber received a message during the ledger outage %+v", outage)
		}
	}
}

func (h *History) findStream(name string) StreamTerms {
	for _, terms := range h.Streams {
		if terms.Name == name {
			return terms
		}
	}
	return StreamTerms{}
}

// checkClosedStreams requires exactly the subscriptions of closed streams to end, and no charge for later epochs.
func checkClosedStreams(h *History, report reportFunc) {
	for index, subscription := range h.Subscriptions {
		if closedAt := h.findStream(subscription.Stream).ClosedAt; subscription.IsEnded != (closedAt != 0) {
			report("subscription %d of %s has IsEnded %t, and the stream has ClosedAt %v", index, subscription.Stream, subscription.IsEnded, closedAt)
		}
	}
	for _, settlement := range h.ListSettlements() {
		epochStart := h.convertLedgerTime(settlement.GetEpochEndMs()) - h.Epoch
		for _, charge := range settlement.GetCharges() {
			closedAt := h.Streams[charge.GetStreamId()].ClosedAt
			if closedAt != 0 && closedAt < epochStart && charge.GetReportedServiceMs()+charge.GetCarriedServiceMs() == 0 && charge.GetAmount()+charge.GetShortfall() > 0 {
				report("epoch %d has the charge {%v} for a stream that was closed at %v", settlement.GetEpoch(), charge, closedAt)
			}
		}
	}
}

func checkAccess(h *History, report reportFunc) {
	for _, probe := range h.AccessProbes {
		if probe.IsServed != probe.IsValid {
			report("result is %+v, expected messages exactly for a valid token", probe)
		}
	}
}
