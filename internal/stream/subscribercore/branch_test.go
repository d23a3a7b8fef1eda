package subscribercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// announceBranches sends each branch twice, as a relay does after a reconnection.
func (m *model) announceBranches(branches ...wire.Header) {
	for _, branch := range append(branches, branches...) {
		m.relays[0].sendLive(LinkEvent{Kind: LinkStatus, Branches: []wire.Header{branch}})
	}
	m.advance(time.Second)
}

// skipRun restarts the publisher cleanly, two generations higher.
func (m *model) skipRun() {
	m.stopPublisher(false)
	m.run = startRun(int(m.run.next.RunID)+2, m.latest.GetHead(), false)
	m.publishBatches(1, time.Second)
}

func (m *model) subscribeInFirstRun() {
	m.publishBatches(1, time.Second)
	m.subscribe(Config{})
}

func TestBranchBeforeTheStartGivesNoGapDespiteAFastPublisherClock(t *testing.T) {
	countGaps := func(skew time.Duration) int {
		m := newModel(t, 1, 4)
		m.publisherSkew = skew
		m.publishBatches(3, time.Second)
		superseded := m.latest
		m.publisherSkew = 0
		m.startPublisher(true)
		m.publishBatches(1, time.Second)
		m.subscribe(Config{})
		m.publishBatches(1, time.Second)
		m.announceBranches(superseded)
		return len(m.listActions(ActionGap))
	}
	require.Zero(t, countGaps(0))
	var violation error
	if gapCount := countGaps(6 * time.Second); gapCount > 0 {
		violation = fmt.Errorf("gap count is %d, expected 0", gapCount)
	}
	expectedfailure.Require(t, "missed-takeover-gives-late-gap", violation, "gap count is 1,")
}

func TestBranchScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"branch_below_the_start": func(_ *testing.T, m *model) {
			hidden := m.subscribeAboveHiddenRun(Config{})
			m.announceBranches(hidden)
			m.requireOneGapAround(hidden)
		},
		"branch_between_two_runs": func(_ *testing.T, m *model) {
			m.subscribeInFirstRun()
			hidden := m.hideBatches(startRun(2, m.latest.GetHead(), true))
			m.skipRun()
			m.announceBranches(hidden)
			m.requireOneGapAround(hidden)
		},
		"branch_that_the_head_passes_later": func(_ *testing.T, m *model) {
			m.subscribeInFirstRun()
			hidden := m.hideBatches(startRun(2, m.latest.GetHead(), true))
			m.announceBranches(hidden)
			m.skipRun()
			m.requireOneGapAround(hidden)
		},
		"branch_above_the_head": func(t *testing.T, m *model) {
			m.subscribeInFirstRun()
			head, hidden := m.getHead(), m.hideBatches(startRun(2, m.latest.GetHead(), true))
			m.announceBranches(hidden)
			m.advance(3 * repairTimeout)
			expected := []Action{{Kind: ActionGap, Until: head, IsUncertain: true}, {Kind: ActionGap, After: head, Until: hidden.GetHead().Sequence}}
			require.Equal(t, expected, m.listActions(ActionGap))
			require.Zero(t, m.getLostCount())
		},
		"branch_shares_the_generation": func(_ *testing.T, m *model) {
			m.subscribeInFirstRun()
			other := startRun(1, wire.Position{}, true)
			other.next.RunID++
			hidden := m.hideBatches(other)
			m.publishBatches(2, time.Second)
			m.announceBranches(hidden)
			m.requireOneGapAround(hidden)
		},
		"branch_of_a_minority_run_leaves_the_head": func(t *testing.T, m *model) {
			m.subscribeInFirstRun()
			other := startRun(2, m.latest.GetHead(), true)
			other.next.RunID = other.next.RunID.GetMinorityID()
			hidden := m.hideBatches(other)
			m.announceBranches(hidden)
			m.publishBatches(4, repairTimeout)
			m.requireOneGapAround(hidden)
			require.Len(t, m.listActions(ActionDeliver), 4)
		},
		"branch_in_a_reported_gap": func(_ *testing.T, m *model) {
			m.subscribeInFirstRun()
			superseded := new(*m.run)
			m.startPublisher(true)
			m.publishBatches(1, time.Second)
			hidden := m.hideBatches(superseded)
			m.announceBranches(hidden)
			m.requireOneGapAround(hidden)
		},
		"branch_without_an_owed_message": func(_ *testing.T, m *model) {
			forged := m.subscribeAboveHiddenRun(Config{})
			earlier := forged
			forged.HasReplacedKey, earlier.PublishedAtMicros = true, origin.UnixMicro()
			m.publishBatches(1, time.Second)
			m.skipRun()
			m.announceBranches(append([]wire.Header{forged, earlier}, m.batches...)...)
			m.requireNoGap()
		},
	})
}

func TestBranchIsReportedAfterMoreRunsThanAreRecorded(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 3)
	m.subscribeInFirstRun()
	hidden := m.hideBatches(startRun(2, m.latest.GetHead(), true))
	for range maxRunChanges + 10 {
		m.skipRun()
	}
	m.announceBranches(hidden)
	m.requireOneGapAround(hidden)
	require.Len(t, m.core.order.branches.runChanges, maxRunChanges)
}
