package publishercore

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func newWorldWithSharedTime(t *testing.T) *world {
	w := newWorld(t)
	w.isTimeShared = true
	return w
}

// changeRoute connects the relays that are new to p.
func (p *testPublisher) changeRoute(relays ...int) {
	route, added := p.route, slices.DeleteFunc(slices.Clone(relays), func(index int) bool { return p.HasRelay(getRelayID(index)) })
	route.Version, route.Relays = route.Version+1, nil
	for _, index := range relays {
		route.Relays = append(route.Relays, getRelayID(index))
	}
	p.SetRoute(p.world.now, route)
	p.connectRelays(added...)
}

// startStandby returns a publisher that has a message confirmed by relays 0 to 2.
func (w *world) startStandby() *testPublisher {
	w.advanceTime(time.Second)
	standby := w.addPublisher(nil, 0, 1, 2)
	standby.publishConfirmed("standby")
	return standby
}

// requireGapReport requires that a majority of relays shows the subscribers of standby an uncertain run.
func (w *world) requireGapReport(standby *testPublisher, relays ...int) {
	for _, index := range relays {
		require.Equal(w.t, wire.Uncertain, w.relays[index].latest.Classify(standby.signer.GetNextHeader().Previous), "relay %d", index)
	}
}

func TestRelayThatJoinsDuringAPartitionConfirmsNoSupersededRun(t *testing.T) {
	for _, relays := range [][]int{{1, 2, 3, 4, 5}, {3, 4, 5, 6, 7}, {3, 4}, {0, 1, 2, 3, 4, 5, 6}} {
		w := newWorldWithSharedTime(t)
		superseded := w.startPublisher()
		superseded.disconnectRelays(0, 1, 2)
		standby := w.startStandby()
		superseded.changeRoute(relays...)
		superseded.publishAll("superseded")
		require.NoError(t, superseded.flushMessages())
		w.requireGapReport(standby, slices.DeleteFunc(relays, func(index int) bool { return index < 3 })...)
	}
}

func TestClaimIsRepeatedAfterAMoveDuringAPartition(t *testing.T) {
	w := newWorldWithSharedTime(t)
	claimant := w.addPublisher(nil, 0, 1, 2, 3, 4)
	w.waitUntil(func() bool { return claimant.phase == phaseClaiming })
	claimant.disconnectRelays(0, 1, 2)
	standby := w.startStandby()
	claimant.changeRoute(1, 2, 3, 4, 5)
	claimant.publishConfirmed("a")
	require.Greater(t, claimant.getGeneration(), standby.getGeneration())
}

func TestMoveStopsAPublisherThatReachesARelayOfTheStandby(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		w := newWorldWithSharedTime(t)
		superseded := w.startPublisher()
		superseded.disconnectRelays(0, 1, 2)
		w.startStandby()
		w.relays[0].hasLeft = hasLeft
		superseded.changeRoute(1, 2, 3, 4, 5)
		superseded.publishAll("superseded")
		superseded.connectRelays(0)
		require.ErrorIs(t, superseded.flushMessages(), ErrSuperseded)
	}
}

func TestRefusalWithoutAProofExcludesNoTakeover(t *testing.T) {
	w := newWorldWithSharedTime(t)
	superseded := w.startPublisher()
	superseded.disconnectRelays(0, 1, 2)
	standby := w.startStandby()
	w.relays[0] = modelRelay{hasLeft: true}
	superseded.changeRoute(1, 2, 3, 4, 5)
	superseded.connectRelays(0)
	superseded.publishConfirmed("superseded")
	w.requireGapReport(standby, 3, 4, 5)
}

func TestEachOfTwoPendingRoutesMustShowNoTakeover(t *testing.T) {
	w := newWorldWithSharedTime(t)
	superseded := w.startPublisher()
	superseded.disconnectRelays(0, 1, 2)
	w.advanceTime(time.Second)
	standby := w.addPublisher(nil)
	standby.changeRoute(1, 2, 3, 4, 5)
	standby.connectRelays(1, 2)
	standby.publishConfirmed("standby")
	superseded.changeRoute(1, 2, 3, 4, 5)
	superseded.disconnectRelays(5)
	superseded.changeRoute(2, 3, 4, 5, 6)
	w.relays[0].hasLeft = true
	superseded.connectRelays(0)
	superseded.publishConfirmed("superseded")
	w.requireGapReport(standby, 3, 4, 6)
}

func TestEndDuringAPartitionConfirmsNoSupersededRun(t *testing.T) {
	w := newWorldWithSharedTime(t)
	superseded := w.startPublisher()
	superseded.disconnectRelays(0, 1, 2)
	w.startStandby()
	superseded.changeRoute(3, 4, 5, 6, 7)
	superseded.publishAll("superseded")
	superseded.End(w.now, errClosed)
	require.ErrorIs(t, superseded.flushMessages(), ErrUnconfirmed)
	require.Empty(t, w.relays[5].frames, "the relay would be a witness of the superseded run's end")
}

func TestMoveHasNoGapWhileHalfOfThePreviousRouteAnswers(t *testing.T) {
	for name, test := range map[string]struct{ dead, left, relays []int }{
		"healthy":                {relays: []int{1, 2, 3, 4, 5}},
		"two dead":               {dead: []int{0, 1}, relays: []int{2, 3, 4, 5, 6}},
		"two dead, one has left": {dead: []int{0, 1}, left: []int{2}, relays: []int{0, 1, 3, 4, 5}},
		"all have left":          {left: []int{0, 1, 2, 3, 4}, relays: []int{5, 6, 7, 8, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWithSharedTime(t)
			p := w.startPublisher()
			p.publishConfirmed("a")
			p.disconnectRelays(test.dead...)
			for _, index := range test.left {
				w.relays[index].hasLeft = true
			}
			p.changeRoute(test.relays...)
			p.publishConfirmed("b")
			w.advanceTime(2 * ProgressTimeout)
			p.publishConfirmed("c")
			require.Equal(t, []string{"a", "b", "c"}, w.readStream(5, wire.Position{}))
			require.Len(t, p.allFeeds, relayCount)
		})
	}
}

func TestMoveHasNoGapWhileTheRequestForProofsWaitsBehindABurst(t *testing.T) {
	w := newWorldWithSharedTime(t)
	p := w.startPublisher()
	generation := p.getGeneration()
	for index := range relayCount {
		p.links[index].isSilent = true // The test acknowledges for them.
	}
	var sequences []protocol.Sequence
	for range 3 * ProgressTimeout / time.Second {
		p.publishAll("burst")
		sequences = append(sequences, p.confirmation.published)
		w.advanceTime(10 * stepDuration)
	}
	p.changeRoute(1, 2, 3, 4, 5)
	for _, sequence := range sequences {
		w.advanceTime(time.Second)
		for index := range relayCount {
			require.NoError(t, p.HandleAck(w.now, getRelayID(index), &apiv1.StreamAck{Head: uint64(sequence)}))
		}
	}
	require.Equal(t, generation, p.getGeneration())
	require.NoError(t, p.flushMessages())
}

// delayTurns holds back the stream's frames on the previous route's connections, as the batches of another stream do.
func (p *testPublisher) delayTurns(delay time.Duration) {
	for index := range relayCount {
		p.links[index].nextTurnAt = p.world.now.Add(delay)
	}
}

func TestMoveHasNoGapWhileTheRequestForProofsWaitsBehindAnotherStream(t *testing.T) {
	for _, dead := range [][]int{nil, {0, 1}} {
		w := newWorldWithSharedTime(t)
		p := w.startPublisher()
		p.publishConfirmed("a")
		p.disconnectRelays(dead...)
		p.delayTurns(4 * ProgressTimeout)
		p.changeRoute(1, 2, 3, 4, 5)
		w.advanceTime(5 * ProgressTimeout)
		p.publishConfirmed("b")
		require.Equal(t, []string{"a", "b"}, w.readStream(5, wire.Position{}))
	}
}

func TestMoveContinuesWithoutTheProofsOfAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault    func(p *testPublisher, index int)
		expectedDelay time.Duration
	}{
		"disconnected": {func(p *testPublisher, index int) { p.disconnectRelays(index) }, ProgressTimeout},
		"refusing":     {func(p *testPublisher, index int) { p.world.relays[index].isRefusing = true }, ProgressTimeout},
		"withholding":  {func(p *testPublisher, index int) { p.links[index].isSilent = true }, time.Minute},
	} {
		w := newWorldWithSharedTime(t)
		p := w.startPublisher()
		for index := range 3 {
			test.applyFault(p, index)
		}
		p.changeRoute(3, 4, 5, 6, 7)
		w.advanceTime(test.expectedDelay - time.Second)
		require.True(t, p.isChangingRoute(), name)
		w.advanceTime(2 * time.Second)
		require.False(t, p.isChangingRoute(), name)
		p.publishConfirmed("a")
	}
}

func TestStreamSurvivesTheReplacementOfADeadMajority(t *testing.T) {
	for deadCount := 3; deadCount <= relayCount; deadCount++ {
		w := newWorldWithSharedTime(t)
		p, relays := w.startPublisher(), []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
		p.disconnectRelays(relays[:deadCount]...)
		p.publishAll("a")
		for first := 1; first <= deadCount; first++ {
			p.changeRoute(relays[first : first+relayCount]...)
			w.advanceTime(2 * ProgressTimeout)
		}
		require.NoError(t, p.flushMessages())
		p.publishConfirmed("b")
		require.Equal(t, []string{"a", "<uncertain>", "b"}, w.readStream(5, wire.Position{}))
		require.False(t, w.relays[5].latest.RunID.IsMinority())
	}
}

func TestStandbyOnAnOutdatedRouteSupersedesNoRunSilently(t *testing.T) {
	w := newWorldWithSharedTime(t)
	first := w.startPublisher()
	first.changeRoute(1, 2, 3, 4, 5)
	first.publishConfirmed("a")
	first.disconnectRelays(1, 2)
	standby := w.startStandby() // Neither it nor any of its three relays has learned of the move.
	first.publishAll("superseded")
	var violation error
	if first.flushMessages() == nil && first.getGeneration() < standby.getGeneration() {
		violation = errors.New("a message below the standby's run is confirmed, and that run's subscribers ignore it")
	}
	expectedfailure.Require(t, "lasting-partition-hides-second-run", violation, "below the standby's run is confirmed")
}

func TestRelayThatLearnsOfAMoveFromAPeerConfirmsNoEarlierMessage(t *testing.T) {
	for _, omitsForkEnd := range []bool{false, true} {
		w := newWorldWithSharedTime(t)
		w.relays[2].omitsForkEnd = omitsForkEnd
		p := w.startPublisher()
		p.disconnectRelays(0, 1, 2)
		w.startStandby()
		p.publishAll("on two relays")
		p.changeRoute(1, 2, 3, 4, 5)
		w.advanceTime(ProgressTimeout - time.Second)
		p.links[5].isSilent = true
		w.waitUntil(func() bool { return !p.isChangingRoute() })
		w.advanceTime(time.Second)
		w.copyFrames(3, 2)
		p.connectRelays(2)
		require.Empty(t, w.relays[5].frames)
		require.ErrorIs(t, p.flushMessages(), ErrUnconfirmed)
		require.Equal(t, phaseRunning, p.phase)
	}
}

func TestMoveDuringAPartitionFailsAFlushOnlyAfterATakeover(t *testing.T) {
	for _, expected := range []error{nil, ErrUnconfirmed} {
		w := newWorldWithSharedTime(t)
		p := w.startPublisher()
		p.publishConfirmed("a")
		p.disconnectRelays(0, 1, 2, 3, 4)
		if expected != nil {
			w.startStandby().Stop(errClosed)
		}
		for _, relays := range [][]int{{0, 1, 2, 3, 5}, {0, 1, 2, 5, 6}} {
			p.publishAll("waiting")
			p.changeRoute(relays...)
			w.advanceTime(2 * ProgressTimeout)
		}
		w.copyFrames(5, 0, 1, 2)
		p.connectRelays(0, 1, 2)
		p.links[6].isSilent = true
		p.publishAll("b")
		require.ErrorIs(t, p.flushMessages(), expected)
	}
}

func TestRelayThatFollowedAStandbyAfterItsProofConfirmsNoEarlierMessage(t *testing.T) {
	for _, omitsForkEnd := range []bool{false, true} {
		w := newWorldWithSharedTime(t)
		w.relays[0].omitsForkEnd, w.relays[1].omitsForkEnd = omitsForkEnd, omitsForkEnd
		p := w.startPublisher()
		p.disconnectRelays(2, 3, 4)
		p.changeRoute(0, 1, 2, 3, 5)
		w.advanceTime(time.Second)
		p.disconnectRelays(0, 1, 5)
		p.publishAll("on one relay")
		w.startStandby().Stop(errClosed)
		p.connectRelays(5)
		w.advanceTime(2 * ProgressTimeout)
		w.copyFrames(5, 0, 1, 2)
		p.connectRelays(0, 1, 2)
		require.ErrorContains(t, p.flushMessages(), "followed another publisher", "omitsForkEnd is %t", omitsForkEnd)
	}
}

func TestStatementsHaveTheLargestRouteThatMayStillConfirm(t *testing.T) {
	w := newWorldWithSharedTime(t)
	p := w.startPublisher()
	getStatedCount := func() int {
		header, err := p.ensureStatement().DecodeHeader()
		require.NoError(t, err)
		return header.GetRelayCount()
	}
	require.Equal(t, 5, getStatedCount())
	route := p.route
	route.Relays = append(slices.Clone(route.Relays), getRelayID(5), getRelayID(6))
	p.SetRoute(w.now, route)
	require.Equal(t, 7, getStatedCount(), "a pending rise")
	p.changeRoute(0, 1, 2)
	p.publishConfirmed("a")
	w.waitUntil(func() bool { return !p.isChangingRoute() })
	p.closeCleanly()
	require.Equal(t, wire.TypeRunEnd, w.relays[0].latest.Type)
	require.Equal(t, 3, w.relays[0].latest.GetRelayCount())
}

func TestBusyStreamSendsAHeartbeatWhenEitherSideLearnsOfASmallerRoute(t *testing.T) {
	w := newWorldWithSharedTime(t)
	w.setLaterRoute([]int{0, 1, 2, 3, 4}, 0)
	p := w.startPublisher()
	listStatedCounts := func(change func()) (counts []int) {
		p.publishConfirmed("before")
		earlierCount := len(w.listFrames(0, wire.TypeHeartbeat))
		change()
		for range 10 {
			p.publishAll("after")
			w.advanceTime(100 * time.Millisecond)
		}
		for _, frame := range w.listFrames(0, wire.TypeHeartbeat)[earlierCount:] {
			header, err := frame.DecodeHeader()
			require.NoError(t, err)
			counts = append(counts, header.GetRelayCount())
		}
		return counts
	}
	require.Empty(t, listStatedCounts(func() {}))
	require.Equal(t, []int{3}, listStatedCounts(func() { p.changeRoute(0, 1, 2) }), "the publisher's route")
	require.Equal(t, []int{3}, listStatedCounts(func() { w.setLaterRoute([]int{0, 1, 2}, 0) }), "the relay's route")
}
