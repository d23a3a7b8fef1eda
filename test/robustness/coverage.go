package main

import "slices"

// requiredCounts names the rows of the summary that a full run must exercise, so that no check passes for lack of input.
var requiredCounts = []string{
	"faults: ledger change of members",
	"faults: ledger partition of wiped founders",
	"faults: ledger restore of an old backup",
	"faults: ledger restore of salvaged directories",
	"faults: ledger return of directories from before a restore",
	"faults: ledger clone",
	"faults: ledger clock step on a minority",
	"faults: ledger clock step on a majority",
	"faults: ledger upgrade of a node",
	"faults: ledger downgrade of a node",
	"faults: ledger outage of three epochs",
	"faults: ledger empty disk",
	"faults: ledger old disk",
	"faults: ledger torn disk",
	"faults: ledger corrupt disk",
	"faults: relay kill",
	"faults: relay kill with an old disk",
	"faults: relay pause",
	"faults: relay partition",
	"faults: relay clock step",
	"faults: relay upgrade",
	"faults: publisher restart",
	"faults: publisher kill",
	"faults: publisher upgrade",
	"faults: publisher start on an empty disk",
	"faults: publisher overlap",
	"faults: publisher key rotation",
	"faults: sponsor daemon kill with pending receipts",
	"faults: service key rotation",
	"faults: token secret rotation",
	"faults: stream closed",
	"damaged bytes of old history",
	"half-open links of publishers",
	"half-open links of subscribers",
	"transactions: sent to a minority",
	"transactions: repeated submissions",
	"access probes",
	"fee probes",
	"refunds",
	"beacon key rotations",
	"resumed subscriptions",
	"restarts that permit no gap",
	"panels drawn: juries",
	"votes: samples",
}

// listMissingCounts returns the requiredCounts that are 0 in every summary.
func listMissingCounts(summaries []summary) []string {
	return slices.DeleteFunc(slices.Clone(requiredCounts), func(name string) bool {
		return slices.ContainsFunc(summaries, func(result summary) bool { return result.counts[name] > 0 })
	})
}
