package subscribercore

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

var seedCount = flag.Uint64("seeds", 300, "number of seeds of each randomized test")

// checkDelivery verifies that each published message after the start was delivered once and in order, or was covered by
// a gap before a later one was delivered. It returns the number of the latter.
func checkDelivery(published []wire.Header, actions []Action) (skippedCount int, err error) {
	if len(actions) == 0 || actions[0].Kind != ActionStart {
		return 0, errors.New("the subscription has not started")
	}
	var due []protocol.Sequence
	for _, header := range published {
		due = appendSequences(due, header, actions[0].After)
	}
	for _, action := range actions[1:] {
		if action.Kind == ActionGap {
			initialCount := skippedCount
			for ; len(due) > 0 && due[0] > action.After && due[0] <= action.Until; skippedCount++ {
				due = due[1:]
			}
			if skippedCount == initialCount && !action.IsUncertain {
				return 0, fmt.Errorf("gap (%d, %d] covers no due message", action.After, action.Until)
			}
		}
		for _, sequence := range appendSequences(nil, action.Header, action.After) {
			if len(due) == 0 || due[0] != sequence {
				return 0, fmt.Errorf("message %d was delivered, expected %v", sequence, due[:min(len(due), 1)])
			}
			due = due[1:]
		}
	}
	if len(due) > 0 {
		return 0, fmt.Errorf("%d messages from %d on were neither delivered nor reported", len(due), due[0])
	}
	return skippedCount, nil
}

func appendSequences(sequences []protocol.Sequence, header wire.Header, after protocol.Sequence) []protocol.Sequence {
	for sequence := max(header.FirstSequence, after+1); sequence < header.GetNextSequence(); sequence++ {
		sequences = append(sequences, sequence)
	}
	return sequences
}

func TestCheckerFindsEachViolation(t *testing.T) {
	source := startRun(1, 0, false)
	published := []wire.Header{source.newHeader(origin, wire.TypeBatch, 2), source.newHeader(origin, wire.TypeBatch, 2)}
	start, first, second := Action{Kind: ActionStart}, Action{Kind: ActionDeliver, Header: published[0]}, Action{Kind: ActionDeliver, Header: published[1]}
	gap := Action{Kind: ActionGap, Until: published[0].GetHead()}
	skippedCount, err := checkDelivery(published, []Action{start, gap, second})
	require.NoError(t, err)
	require.Equal(t, 2, skippedCount)
	for name, actions := range map[string][]Action{
		"silent loss": {start, second}, "duplicate": {start, first, first, second}, "order": {start, second, first},
		"lost tail": {start, first}, "false gap": {start, first, gap, second}, "no start": {first, second},
	} {
		_, err := checkDelivery(published, actions)
		require.Error(t, err, name)
	}
}

var behaviors = []behavior{
	{}, {dropRate: 0.01}, {dropRate: 0.3, deniesRepairs: true}, {dropRate: 1, claimsToBeBehind: true}, {dropRate: 0.2, declaresGaps: true},
	{corruptRate: 0.2}, {corruptRate: 1, ignoresRepairs: true}, {isSilent: true, deniesRepairs: true}, {isFrozen: true}, {isDown: true},
	{liveDelay: 8 * time.Second}, {dropRate: 0.5, repairDelay: 400 * time.Millisecond}, {closeAfter: time.Second, isSilent: true, ignoresRepairs: true},
}

// runRandomFaults changes the behavior of every relay but honest at random, among restarts of the publisher, pauses of
// the application and one outage of the subscriber's network.
func (m *model) runRandomFaults(honest *modelRelay, losesHistory bool, config Config) {
	random := m.random
	m.frame = make(wire.Frame, []int{200, 512 << 10}[random.IntN(2)]) // The larger size overflows the buffer.
	config.HasLiveBackup = random.IntN(4) == 0
	m.subscribe(config)
	outageRound := random.IntN(20)
	for round := range 10 {
		for _, relay := range m.relays {
			if relay != honest && random.IntN(2) == 0 {
				relay.setBehavior(behaviors[random.IntN(len(behaviors))])
			}
			if (relay != honest || losesHistory) && random.IntN(2) == 0 {
				relay.retainedAfter = m.getHead()
			}
		}
		if round == outageRound {
			m.setBehaviors(m.relays, []behavior{{isDown: true}, {isFrozen: true}}[random.IntN(2)])
		}
		isPaused := random.IntN(8) == 0
		if isPaused {
			m.setPaused(true)
		}
		m.publishBatches(1+random.IntN(60), []time.Duration{2, 50, 900}[random.IntN(3)]*time.Millisecond)
		if isPaused {
			m.setPaused(false)
		}
		honest.setBehavior(behavior{})
		if hasCrashed := random.IntN(2) == 0; random.IntN(4) == 0 {
			m.stopPublisher(hasCrashed)
			m.advance(time.Duration(random.IntN(60)) * time.Second)
			m.startPublisher(hasCrashed)
		}
	}
	if random.IntN(2) == 0 {
		m.stopPublisher(false)
	}
	m.advance(wire.GetRetentionTime(epochLength))
	require.LessOrEqual(m.t, m.maxUsedCount, 1+maxBackupLinks)
}

func TestNoMessageIsLostWhileOneRelayIsHonest(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newModel(t, seed, 1+int(seed%7))
			m.runRandomFaults(m.relays[m.random.IntN(len(m.relays))], false, Config{Random: m.random.Float64})
			require.Zero(t, m.requireDelivery())
		})
	}
}

func TestEveryLossIsReportedWhenAllRelaysLoseHistory(t *testing.T) {
	t.Parallel()
	skippedCount := 0
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newModel(t, seed, 1+int(seed%7))
			m.runRandomFaults(m.relays[m.random.IntN(len(m.relays))], true, Config{Random: m.random.Float64})
			skippedCount += m.requireDelivery()
		})
	}
	require.Positive(t, skippedCount)
}

func TestHonestPrimaryIsNeverAccused(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newModel(t, seed, 2+int(seed%6))
			m.runRandomFaults(m.relays[0], false, Config{Random: m.random.Float64})
			require.Zero(t, m.getLostCount())
			require.Empty(t, m.listActions(ActionReport))
		})
	}
}
