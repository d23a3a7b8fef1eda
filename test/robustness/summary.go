package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// summary counts what one run exercised.
type summary struct {
	seed       uint64
	counts     map[string]int
	violations []history.Violation
	// openBugs maps a failed check to the open bug that explains it, or to "".
	openBugs map[string]string
}

func summarizeHistory(seed uint64, h *history.History) summary {
	result := summary{seed: seed, violations: history.Check(h), openBugs: map[string]string{}}
	for _, violation := range result.violations {
		if _, isKnown := result.openBugs[violation.Check]; !isKnown {
			result.openBugs[violation.Check] = h.FindOpenBug(violation.Check)
		}
	}
	counts := map[string]int{
		"faults":                       len(h.Faults),
		"transactions":                 len(h.Transactions),
		"reads":                        len(h.CounterReads) + len(h.NetworkReads) + len(h.SettlementReads) + len(h.CaseReads),
		"fee probes":                   len(h.FeeProbes),
		"access probes":                len(h.AccessProbes),
		"subscriptions":                len(h.Subscriptions),
		"beacon key rotations":         len(h.KeyRotations),
		"settled epochs":               len(h.ListSettlements()),
		"refunds":                      len(h.ListRefunds()),
		"panels drawn":                 len(h.ListDraws()),
		"damaged bytes of old history": len(h.Damages),
		"restarts that permit no gap":  h.CountGaplessRestarts(),
		"violations":                   len(result.violations),
	}
	for _, fault := range h.Faults {
		counts["faults: "+fault.Kind]++
		if strings.HasPrefix(fault.Kind, "ledger ") {
			counts["faults of the ledger"]++
		}
	}
	for _, transaction := range h.Transactions {
		counts["transactions: repeated submissions"] += len(transaction.Attempts) - 1
		for _, partition := range h.Partitions {
			if partition.Covers(transaction.Attempts[0].Call) {
				counts["transactions: sent to a minority"]++
			}
		}
	}
	for _, subscription := range h.Subscriptions {
		counts["deliveries"] += len(subscription.Deliveries)
		counts["gap reports"] += len(subscription.Gaps)
		if subscription.ResumedAfter != nil {
			counts["resumed subscriptions"]++
		}
	}
	for _, run := range h.RecordedRuns {
		counts["confirmed messages"] += run.ConfirmedCount
		for _, reader := range h.Readers {
			_, coveredCount := reader.FindLostLines(run)
			counts["deliveries replaced by a gap"] += coveredCount
		}
	}
	for _, reader := range h.Readers {
		counts["readers"]++
		counts["deliveries"] += len(reader.Deliveries)
		counts["gap reports"] += len(reader.Gaps)
	}
	for _, watchlist := range h.Watchlists {
		for _, reader := range watchlist.Readers {
			counts["streams of watchlists"]++
			counts["deliveries"] += len(reader.Deliveries)
			counts["gap reports"] += len(reader.Gaps)
		}
	}
	for _, cut := range h.Cuts {
		if cut.Stream == "" {
			counts["half-open links of subscribers"]++
		} else {
			counts["half-open links of publishers"]++
		}
	}
	for _, drawn := range h.ListDraws() {
		if panels := drawn.GetPanels(); len(panels) > 0 && panels[len(panels)-1].GetKind() != apiv1.PanelKind_PANEL_KIND_SCREENING {
			counts["panels drawn: juries"]++
		}
	}
	for _, closed := range h.ListClosedCases() {
		counts["cases: "+closed.GetVerdict().String()]++
		for _, panel := range closed.GetPanels() {
			for _, vote := range panel.GetVotes() {
				counts["votes: "+vote.GetBallot().GetFinding().String()]++
				counts["votes: samples"] += int(vote.GetBallot().GetSamples().GetSampleCount())
			}
		}
	}
	for id := uint32(1); id <= relayCount; id++ {
		if id != h.DeadRelayID && !h.IsProtected(id) {
			counts["relays with an outage past the limit"]++
		}
	}
	result.counts = counts
	return result
}

func printSummaries(output io.Writer, summaries []summary) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	totals := map[string]int{}
	fmt.Fprint(table, "seed")
	for _, result := range summaries {
		fmt.Fprintf(table, "\t%d", result.seed)
		for name, count := range result.counts {
			totals[name] += count
		}
	}
	fmt.Fprintln(table, "\ttotal")
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprint(table, name)
		for _, result := range summaries {
			fmt.Fprintf(table, "\t%d", result.counts[name])
		}
		fmt.Fprintf(table, "\t%d\n", totals[name])
	}
	table.Flush()
}
