package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/test/robustness/history"
)

func TestCoverageCountsOnlyFaultsThatTookEffect(t *testing.T) {
	recorded := &history.History{
		Faults: []history.Fault{{Kind: "ledger clone"}, {Kind: "publisher's connections half-open"}},
		Cuts:   []history.Cut{{RelayID: 1}},
	}
	missing := listMissingCounts([]summary{summarizeHistory(1, new(history.History)), summarizeHistory(2, recorded)})
	require.ElementsMatch(t, requiredCounts, append(missing, "faults: ledger clone", "half-open links of subscribers"))
}
