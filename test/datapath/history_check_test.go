package datapath_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/subscriber"
)

// sentMessage has its index among all sent messages as its payload.
type sentMessage struct {
	sequence    subscriber.Sequence
	isConfirmed bool
}

// receivedEvent is a gap, or else a message.
type receivedEvent struct {
	gap      *subscriber.GapError
	sequence subscriber.Sequence
	payload  string
}

// isInGap does not count a gap for a message that the subscriber had skipped before it, between two that it received.
func isInGap(sequence subscriber.Sequence, events []receivedEvent) bool {
	var head subscriber.Sequence
	isSkipped := false
	for _, event := range events {
		switch gap := event.gap; {
		case gap == nil:
			head, isSkipped = event.sequence, isSkipped || 0 < head && head < sequence && sequence < event.sequence
		case gap.After < sequence && sequence <= gap.Through && !isSkipped:
			return true
		}
	}
	return false
}

// checkHistory verifies that each confirmed message from firstIndex on was received once and in order, or lies in a gap.
func checkHistory(sent []sentMessage, firstIndex int, events []receivedEvent) error {
	var head subscriber.Sequence
	isReceived := map[string]bool{}
	for _, event := range events {
		switch {
		case event.gap != nil:
		case event.sequence <= head || isReceived[event.payload]:
			return fmt.Errorf("message %s with sequence %d is repeated or out of order", event.payload, event.sequence)
		default:
			head, isReceived[event.payload] = event.sequence, true
		}
	}
	for index := firstIndex; index < len(sent); index++ {
		message := sent[index]
		if message.isConfirmed && !isReceived[fmt.Sprint(index)] && !isInGap(message.sequence, events) {
			return fmt.Errorf("confirmed message %d with sequence %d was neither received nor in a gap", index, message.sequence)
		}
	}
	return nil
}

func TestHistoryCheckFindsEachViolation(t *testing.T) {
	sent := []sentMessage{{10, true}, {11, true}, {12, false}, {13, true}}
	second, last := receivedEvent{sequence: 11, payload: "1"}, receivedEvent{sequence: 13, payload: "3"}
	require.NoError(t, checkHistory(sent, 1, []receivedEvent{second, last}))
	require.NoError(t, checkHistory(sent, 1, []receivedEvent{{gap: &subscriber.GapError{After: 10, Through: 11}}, last}))
	for name, events := range map[string][]receivedEvent{
		"silent loss": {last}, "lost tail": {second}, "duplicate": {second, second, last}, "order": {last, second},
		"other gap": {second, {gap: &subscriber.GapError{After: 11, Through: 12}}},
	} {
		require.Error(t, checkHistory(sent, 1, events), name)
	}
	lateGap := receivedEvent{gap: &subscriber.GapError{Through: 20}}
	require.NoError(t, checkHistory(sent, 1, []receivedEvent{last, lateGap}))
	require.Error(t, checkHistory(sent, 1, []receivedEvent{{sequence: 10, payload: "0"}, last, lateGap}))
}
