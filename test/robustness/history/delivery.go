package history

import "slices"

type messageID struct{ run, line int }

// checkDelivery requires each subscriber to get, once and in order, every message written after it subscribed or
// after the one that it resumed from. A killed publisher's last messages may be missing only if nobody received them.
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
// flushed, and otherwise those up to the last one that any subscriber received.
func (h *History) countPublishedLines(run *PublisherRun) (lineCount int) {
	if run.Flushed {
		return len(run.WriteTimes)
	}
	for _, subscription := range h.Subscriptions {
		if subscription.Stream != run.Stream {
			continue
		}
		for _, delivery := range subscription.Deliveries {
			if delivery.Run == run.Run {
				lineCount = max(lineCount, delivery.Line+1)
			}
		}
	}
	return min(lineCount, len(run.WriteTimes))
}

func (s *Subscription) isOwed(run *PublisherRun, line int) bool {
	if after := s.ResumedAfter; after != nil {
		return run.Run > after.Run || (run.Run == after.Run && line > after.Line)
	}
	return run.WriteTimes[line] > s.SubscribedAt
}

// FindMissingLines maps the index of each subscription that lacks an owed line of run to the first such line.
func (h *History) FindMissingLines(run *PublisherRun) map[int]int {
	missingLines, lineCount := map[int]int{}, h.countPublishedLines(run)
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
			if subscription.isOwed(run, line) && !isReceived[line] {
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
