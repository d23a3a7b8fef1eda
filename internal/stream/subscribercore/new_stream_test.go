package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// replaceStream gives the relays a stream whose first run follows no message.
func (m *model) replaceStream() {
	m.batches, m.run = nil, startRun(int(m.run.next.RunID), 0, false)
	m.setBehaviors(m.relays, behavior{isDown: true})
	m.startPublisher(false)
	m.publishBatches(2, time.Second)
	m.setBehaviors(m.relays, behavior{})
	route := m.route
	route.HasNewStream = true
	m.step(Event{Kind: EventRoute, Route: &route})
	m.advance(time.Second)
}

func TestNewStreamFollowsOneGapFromItsFirstMessage(t *testing.T) {
	m := newModel(t, 1, 4)
	m.subscribe(Config{})
	m.publishBatches(1, time.Second)
	m.replaceStream()
	actions := m.listActions(ActionStart, ActionDeliver, ActionGap)
	require.Len(t, actions, 5)
	require.Equal(t, Action{Kind: ActionGap, Until: wire.GetMaxGeneration(m.now.Add(-time.Second)).GetLastSequence(), IsUncertain: true}, actions[2])
	require.Equal(t, m.batches, []wire.Header{actions[3].Header, actions[4].Header})
	requireVector(t, "new_stream_after_the_start", m)
}

func TestNewStreamBeforeTheStartIsNoGap(t *testing.T) {
	m := newModel(t, 1, 4)
	m.setBehaviors(m.relays, behavior{isDown: true})
	m.subscribe(Config{})
	m.replaceStream()
	m.publishBatches(1, time.Second)
	m.requireNoGap()
	require.Len(t, m.listActions(ActionDeliver), 1)
	requireVector(t, "new_stream_before_the_start", m)
}
