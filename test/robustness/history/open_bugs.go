package history

import (
	"slices"
	"time"
)

// openBugs lists the open bugs that can cause a violation. adjust changes a shallow copy of the history by the most that the bug explains.
var openBugs = []struct {
	name   string
	checks []string
	adjust func(*History)
}{
	{"missed-takeover-gives-late-gap", []string{"gaps"}, (*History).removeTakeoverGaps},
}

// FindOpenBug returns the name in journal/bugs of the open bug that explains every violation of check, or "".
func (h *History) FindOpenBug(check string) string {
	for _, bug := range openBugs {
		if !slices.Contains(bug.checks, check) {
			continue
		}
		adjusted := *h
		bug.adjust(&adjusted)
		if !slices.ContainsFunc(Check(&adjusted), func(violation Violation) bool { return violation.Check == check }) {
			return bug.name
		}
	}
	return ""
}

// removeTakeoverGaps removes possible gaps from 0 that end before a subscription's first run: one for each earlier publisher
// whose last batch can be dated after the subscription's start.
func (h *History) removeTakeoverGaps() {
	h.Subscriptions = slices.Clone(h.Subscriptions)
	for index, original := range h.Subscriptions {
		first := original.ResumedAfter
		if first == nil && len(original.Deliveries) > 0 {
			first = &original.Deliveries[0]
		}
		if first == nil {
			continue
		}
		subscription, takeoverCount := *original, h.countTakeoversAtStart(original, first)
		subscription.Gaps = slices.DeleteFunc(slices.Clone(original.Gaps), func(gap Gap) bool {
			isExplained := takeoverCount > 0 && gap.IsUncertain && gap.After == 0 && gap.Through < first.Sequence-uint64(first.Line)
			if isExplained {
				takeoverCount--
			}
			return isExplained
		})
		h.Subscriptions[index] = &subscription
	}
}

// countTakeoversAtStart counts the runs, up to that of first, whose predecessor has no proven end and can have dated a batch
// after the subscription's start.
func (h *History) countTakeoversAtStart(subscription *Subscription, first *Delivery) (count int) {
	const maxClockError = 2 * time.Second // A publisher's clock can lead by a round too.
	startedAt := subscription.SubscribedAt
	for _, run := range h.PublisherRuns {
		if subscription.ResumedAfter != nil && run.Stream == subscription.Stream && run.Run == first.Run && first.Line < len(run.WriteTimes) {
			startedAt = run.WriteTimes[first.Line]
		}
	}
	wasFlushed := true
	for _, run := range h.PublisherRuns {
		if run.Stream != subscription.Stream {
			continue
		}
		isUnproven := run.Run > 0 && (!wasFlushed || !h.canProveEnd(run))
		if isUnproven && run.Run <= first.Run && startedAt < h.getHandoverPeriod(run).End+h.getRoundLength()+maxClockError {
			count++
		}
		wasFlushed = run.Flushed
	}
	return count
}
