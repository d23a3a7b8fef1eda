package subscribercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func TestLossOfAStreamsFirstMessagesIsCertain(t *testing.T) {
	m := newModel(t, 1, 3)
	m.subscribe(Config{})
	m.setBehaviors(m.relays, behavior{dropRate: 1, deniesRepairs: true})
	m.publishBatches(1, time.Second)
	m.stopPublisher(false)
	m.advance(time.Minute)
	require.Equal(t, []Action{{Kind: ActionGap, Until: m.getHead()}}, m.listActions(ActionGap))
	requireVector(t, "loss_of_the_first_messages", m)
}

func TestStartAtEmptyRelaysReportsNoGapForEarlierMessages(t *testing.T) {
	m := newModel(t, 1, 3)
	m.publishBatches(1, time.Minute)
	m.stopPublisher(false)
	for _, relay := range m.relays {
		relay.isEmpty, relay.retainedAfter = true, m.getHead()
	}
	m.subscribe(Config{})
	for _, relay := range m.relays {
		relay.isEmpty = false
	}
	m.startPublisher(false)
	m.publishBatches(1, time.Minute)
	require.Len(t, m.listActions(ActionDeliver), 1)
	var violation error
	if gaps := m.listActions(ActionGap); len(gaps) > 0 {
		require.True(t, gaps[0].IsUncertain)
		violation = fmt.Errorf("a possible gap through sequence %d, which precedes the subscription", gaps[0].Until)
	}
	expectedfailure.Require(t, "start-at-empty-relays-gives-gap", violation, "which precedes the subscription")
}
