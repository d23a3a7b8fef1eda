package subscribercore

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// missLastBatches publishes three batches while no relay is reachable, and returns the frame before them.
func (m *model) missLastBatches() (earlier wire.Header) {
	m.subscribe(Config{})
	m.publishBatches(1, time.Second)
	earlier = m.latest
	m.setBehaviors(m.relays, behavior{isDown: true})
	m.publishBatches(3, time.Second)
	m.stopPublisher(false)
	return earlier
}

// leaveStream makes relays reachable, with latest as their final head.
func (m *model) leaveStream(relays []*modelRelay, latest wire.Header) {
	for _, relay := range relays {
		relay.setBehavior(behavior{})
		relay.leaveStream(LinkEvent{Header: latest})
	}
}

// sendFinalRoute closes the stream, whose publisher has recorded its end.
func (m *model) sendFinalRoute() {
	next := m.run.next
	m.route.LastRun = &LastRun{RunID: next.RunID, HasEnd: true, LastSequence: next.Previous, UncertainBefore: next.UncertainBefore}
	m.sendRoute()
}

func (m *model) sendUnendedRoute() {
	m.route.LastRun = &LastRun{RunID: m.run.next.RunID}
	m.sendRoute()
}

func (m *model) requireCompleteEnd() {
	m.t.Helper()
	m.requireNoGap()
	require.Len(m.t, m.listActions(ActionEnd), 1)
}

func (m *model) requireUnknownEnd() {
	m.t.Helper()
	m.advance(2 * drainTimeout)
	m.requireDelivery()
	require.Equal(m.t, []Action{{Kind: ActionGap, After: m.core.GetHead(), Until: math.MaxInt64, IsUncertain: true}, {Kind: ActionEnd}}, m.listActions(ActionGap, ActionEnd))
}

// forgetBatchesAfter leaves the reachable relays with nothing after the batch earlier.
func (m *model) forgetBatchesAfter(earlier wire.Header) {
	m.batches, m.latest = m.listBatches(0, earlier.FirstSequence), earlier
}

func TestEndScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"closed_stream_drains": func(_ *testing.T, m *model) {
			m.subscribe(Config{})
			m.setPaused(true)
			m.publishBatches(3, time.Second)
			m.leaveStream(m.relays, m.latest)
			m.sendFinalRoute()
			m.advance(2 * drainTimeout)
			m.setPaused(false)
			m.advance(time.Second)
			m.requireCompleteEnd()
		},
		"closed_stream_that_a_resumed_subscription_never_reached": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			after := m.run.next.Previous
			m.publishBatches(3, time.Second)
			for _, relay := range m.relays {
				relay.setBehavior(behavior{isFrozen: true})
			}
			m.subscribe(Config{Mode: Mode{Start: StartAfter, After: after}})
			m.sendFinalRoute()
			m.advance(2 * drainTimeout)
			require.Equal(t, []Action{{Kind: ActionGap, After: after, Until: m.run.next.Previous}, {Kind: ActionEnd}}, m.listActions(ActionGap, ActionEnd))
		},
		"closed_stream_without_a_run": func(_ *testing.T, m *model) {
			m.latest, m.isPublishing, m.run = wire.Header{}, false, startRun(0, 0, false)
			m.subscribe(Config{})
			m.leaveStream(m.relays, m.latest)
			m.sendFinalRoute()
			m.advance(time.Second)
			m.requireCompleteEnd()
		},
		"closed_stream_with_restarted_primary": func(_ *testing.T, m *model) {
			m.missLastBatches()
			m.leaveStream(m.relays[1:], m.latest)
			m.relays[0].setBehavior(behavior{})
			m.relays[0].leaveStream(LinkEvent{})
			m.sendFinalRoute()
			m.advance(2 * time.Second)
			m.requireCompleteEnd()
		},
		"closed_stream_with_frozen_minority": func(_ *testing.T, m *model) {
			m.missLastBatches()
			m.leaveStream(m.relays[1:], m.latest)
			m.relays[0].setBehavior(behavior{isFrozen: true})
			m.sendFinalRoute()
			m.advance(drainTimeout)
			m.requireCompleteEnd()
		},
		"closed_stream_after_a_move": func(_ *testing.T, m *model) {
			earlier := m.missLastBatches()
			m.route.Relays = []protocol.RelayID{1}
			m.sendRoute()
			m.relays[0].leaveStream(LinkEvent{Header: earlier})
			m.leaveStream(m.relays[1:], m.latest)
			m.route.Relays = []protocol.RelayID{2, 3, 4}
			m.sendFinalRoute()
			m.advance(time.Second)
			m.requireCompleteEnd()
		},
		"closed_stream_reports_withheld_tail": func(t *testing.T, m *model) {
			m.missLastBatches()
			m.discardHistory()
			m.leaveStream(m.relays, m.latest)
			m.sendFinalRoute()
			m.advance(drainTimeout)
			require.Equal(t, 9, m.requireDelivery())
			require.Len(t, m.listActions(ActionGap, ActionEnd), 2)
		},
		"closed_stream_with_unknown_end": func(_ *testing.T, m *model) {
			m.missLastBatches()
			m.setBehaviors(m.relays, behavior{isFrozen: true})
			m.sendUnendedRoute()
			m.requireUnknownEnd()
		},
		"closed_stream_with_empty_relays": func(_ *testing.T, m *model) {
			m.missLastBatches()
			m.leaveStream(m.relays, wire.Header{})
			m.sendUnendedRoute()
			m.requireUnknownEnd()
		},
		"closed_stream_whose_relays_hide_its_tail": func(t *testing.T, m *model) {
			earlier := m.missLastBatches()
			m.forgetBatchesAfter(earlier)
			m.leaveStream(m.relays, m.latest)
			m.sendFinalRoute()
			m.advance(2 * drainTimeout)
			require.Equal(t, []Action{{Kind: ActionGap, After: earlier.GetHead(), Until: m.run.next.Previous}, {Kind: ActionEnd}}, m.listActions(ActionGap, ActionEnd))
		},
		"closed_stream_whose_end_only_a_relay_has": func(_ *testing.T, m *model) {
			earlier := m.missLastBatches()
			m.leaveStream(m.relays[:3], earlier)
			m.leaveStream(m.relays[3:], m.latest)
			m.sendUnendedRoute()
			m.advance(2 * time.Second)
			m.requireCompleteEnd()
		},
		"closed_stream_whose_end_follows_in_a_later_grant": func(_ *testing.T, m *model) {
			m.subscribe(Config{})
			m.publishBatches(2, time.Second)
			m.leaveStream(m.relays, m.latest)
			m.sendUnendedRoute()
			m.advance(drainTimeout / 2)
			m.sendFinalRoute()
			m.requireCompleteEnd()
		},
		"closed_stream_whose_last_run_is_empty_after_a_crash": func(t *testing.T, m *model) {
			m.subscribe(Config{})
			m.publishBatches(2, time.Second)
			hidden := m.hideBatches(new(*m.run))
			m.run = startRun(2, m.getHead(), true)
			m.sendFinalRoute()
			m.requireOneGapAround(hidden)
			require.Len(t, m.listActions(ActionEnd), 1)
		},
		"closed_stream_with_unknown_route": func(_ *testing.T, m *model) {
			m.forgetBatchesAfter(m.missLastBatches())
			m.leaveStream(m.relays, m.latest)
			m.step(Event{Kind: EventStreamClosed})
			m.requireUnknownEnd()
		},
	})
}

func TestUnknownEndBeginsAtTheHeadAfterAResumedStart(t *testing.T) {
	m := newModel(t, 1, 4)
	m.publishBatches(1, time.Second)
	m.subscribe(Config{Mode: Mode{Start: StartAfter, After: m.getHead()}})
	m.publishBatches(2, time.Second)
	m.step(Event{Kind: EventStreamClosed})
	m.advance(2 * drainTimeout)
	require.Equal(t, []Action{{Kind: ActionGap, After: m.getHead(), Until: math.MaxInt64, IsUncertain: true}, {Kind: ActionEnd}}, m.listActions(ActionGap, ActionEnd))
	requireVector(t, "unknown_end_begins_at_the_head_after_a_resumed_start", m)
}
