package publishercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
)

// addOrderedPublishers returns two publishers without a connection, which started 10 s apart.
func addOrderedPublishers(w *world) (earlier, later *testPublisher) {
	w.isTimeShared = true
	earlier = w.addPublisher(nil)
	w.advanceTime(2 * ProgressTimeout)
	later = w.addPublisher(nil)
	w.advanceTime(2 * ProgressTimeout)
	return earlier, later
}

// delayLinks suspends the publisher's writes for delay.
func (p *testPublisher) delayLinks(delay time.Duration) {
	for index := range p.links {
		p.links[index].nextTurnAt = p.world.now.Add(delay)
	}
}

func TestStartOrderDecidesBetweenOverlappingClaims(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, 2 * time.Second} {
		w := newWorld(t)
		earlier, later := addOrderedPublishers(w)
		later.connectRelays(0, 1, 2, 3, 4)
		w.waitUntil(func() bool { return later.phase == phaseClaiming })
		later.delayLinks(200 * time.Millisecond)
		w.advanceTime(100 * time.Millisecond)
		earlier.connectRelays(0, 1, 2, 3, 4)
		w.waitUntil(func() bool { return earlier.phase == phaseClaiming })
		earlier.delayLinks(delay)
		w.advanceTime(time.Minute)
		later.publishConfirmed("a")
		require.ErrorIs(t, earlier.tryPublish("b"), ErrSuperseded, delay)
	}
}

// startPartitionedRuns gives later the relays 0 to 2, and earlier a minority run with a higher generation.
func startPartitionedRuns(w *world) (earlier, later *testPublisher) {
	earlier, later = addOrderedPublishers(w)
	later.connectRelays(0, 1, 2)
	later.publishConfirmed("before")
	w.advanceTime(time.Second)
	earlier.connectRelays(3, 4)
	earlier.publishAll("minority")
	w.advanceTime(time.Second)
	return earlier, later
}

func TestMinorityRunOfAnEarlierPublisherDoesNotStopTheStandby(t *testing.T) {
	for _, isEarlierHealedFirst := range []bool{false, true} {
		w := newWorld(t)
		earlier, later := startPartitionedRuns(w)
		if isEarlierHealedFirst {
			earlier.connectRelays(0, 1, 2)
			w.advanceTime(time.Second)
		}
		later.publishAll("during")
		later.connectRelays(3, 4)
		w.advanceTime(time.Second)
		later.disconnectRelays(0, 1)
		later.publishConfirmed("after")
		require.Equal(t, []string{"minority", "<uncertain>", "after"}, w.readStream(4, wire.Position{}))
		earlier.connectRelays(0, 1, 2)
		w.advanceTime(time.Second)
		require.ErrorIs(t, earlier.tryPublish("b"), ErrSuperseded)
	}
}

func TestMessagesThatAMajorityDiscardedFailWithoutStoppingTheStandby(t *testing.T) {
	for _, hasDiscardedMessage := range []bool{false, true} {
		w := newWorld(t)
		_, later := startPartitionedRuns(w)
		for index := range 3 { // A subscriber's proof raises their run.
			w.relays[index].latest, w.relays[index].proof = w.relays[4].latest, w.relays[4].proof
		}
		if hasDiscardedMessage {
			later.publishAll("discarded")
		}
		later.connectRelays(4)
		w.advanceTime(stepDuration)
		later.publishAll("after")
		later.connectRelays(0, 1, 2, 3)
		w.advanceTime(time.Second)
		isFinal, err := later.CheckConfirmation(later.confirmation.published)
		require.True(t, isFinal)
		require.Equal(t, hasDiscardedMessage, err != nil)
		require.Contains(t, w.readStream(0, wire.Position{}), "after")
		require.NoError(t, later.tryPublish("last"))
	}
}

func TestRelayThatLearnsOfATakeoverFromAPeerConfirmsNoEarlierMessage(t *testing.T) {
	for _, omitsForkEnd := range []bool{false, true} {
		w := newWorld(t)
		w.relays[4].omitsForkEnd = omitsForkEnd
		_, later := startPartitionedRuns(w)
		later.disconnectRelays(2)
		later.publishAll("on two relays")
		w.advanceTime(time.Second)
		later.connectRelays(3)
		w.advanceTime(time.Second)
		w.copyFrames(3, 4)
		later.connectRelays(4)
		require.ErrorIs(t, later.flushMessages(), ErrUnconfirmed)
		later.connectRelays(2)
		require.NoError(t, later.flushMessages())
	}
}

// The claim of a second earlier publisher names a message of the first, which only relay 0 has.
func TestGapAtAnotherPublishersMessageBlocksNoLaterConfirmation(t *testing.T) {
	w := newWorld(t)
	first, second := addOrderedPublishers(w)
	last := w.addPublisher(nil, 1, 2, 3, 4)
	last.publishConfirmed("before")
	w.advanceTime(time.Second)
	first.connectRelays(0)
	first.publishAll("minority")
	w.advanceTime(time.Second)
	first.Stop(errClosed)
	second.connectRelays(0)
	w.waitUntil(func() bool { return second.phase == phaseRunning })
	second.Stop(errClosed)
	claim := w.relays[0].frames[len(w.relays[0].frames)-1]
	header, err := claim.DecodeHeader()
	require.NoError(t, err)
	for index := 1; index < relayCount; index++ {
		w.relays[index].receiveFrame(header, claim)
		require.Greater(t, w.relays[index].gapEnd, last.confirmation.published)
	}
	last.connectRelays(1, 2, 3, 4)
	w.advanceTime(time.Second)
	last.publishConfirmed("after")
}

func TestRunWithoutAValidStartTimeSupersedesByGeneration(t *testing.T) {
	for _, id := range []wire.RunID{0x1234_5678_9abc_def0, 0xfedc_ba98_7654_3210, wire.RunID(7).GetMinorityID()} {
		w := newWorld(t)
		w.isTimeShared = true
		p := w.startPublisher()
		claim := wiretest.Stream{Key: publisherKey}.StartRun(wire.Run{Generation: p.getGeneration() + 1, ID: id}, wire.Position{}, true).SignClaim(w.now)
		require.NoError(t, p.HandleAck(w.now, 1, &apiv1.StreamAck{HeadProof: wire.NewHeadProof(claim)}))
		require.ErrorIs(t, p.tryPublish("a"), ErrSuperseded)
	}
}

func TestLaterPublisherWithTheReplacedKeyStopsNoPublisher(t *testing.T) {
	w, replacedKey := newWorld(t), identity.NewKeyFromSeed([32]byte{9})
	w.isTimeShared = true
	p := w.addPublisher(func(config *Config, _ *Route) { config.PreviousKey = replacedKey.Public() })
	w.advanceTime(2 * ProgressTimeout)
	w.startConfiguredPublisher(func(config *Config, _ *Route) { config.Key = replacedKey }).Stop(errClosed)
	p.connectRelays(0, 1, 2, 3, 4)
	p.publishConfirmed("a")
}

func TestOnlyThePublisherThatStartedLastSurvivesLinkFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		addOrderedPublishers(w)
		last := w.addPublisher(nil)
		var messages []publishedMessage
		drawPublisher := func(t *rapid.T) *testPublisher { return w.publishers[rapid.IntRange(0, 2).Draw(t, "publisher")] }
		relays := rapid.IntRange(0, relayCount-1)
		durations := rapid.SampledFrom([]time.Duration{stepDuration, 20 * stepDuration, time.Second, ProgressTimeout})
		t.Repeat(map[string]func(*rapid.T){
			"connect": func(t *rapid.T) {
				drawPublisher(t).connectRelays(rapid.SliceOfNDistinct(relays, 1, relayCount, rapid.ID).Draw(t, "relays")...)
			},
			"disconnect": func(t *rapid.T) { drawPublisher(t).disconnectRelays(relays.Draw(t, "relay")) },
			"delay":      func(t *rapid.T) { drawPublisher(t).delayLinks(durations.Draw(t, "delay")) },
			"publish": func(t *rapid.T) {
				messages = w.publishFromAll(messages)
				w.advanceTime(durations.Draw(t, "duration"))
			},
		})
		for _, p := range w.publishers {
			p.connectRelays(0, 1, 2, 3, 4)
		}
		w.advanceTime(2 * ProgressTimeout)
		messages = w.publishFromAll(messages) // A model relay tells an idle publisher nothing.
		w.advanceTime(time.Second)
		for _, p := range w.publishers {
			require.Equal(t, p != last, p.phase == phaseStopped)
		}
		last.publishAll("last")
		w.advanceTime(time.Second)
		isFinal, _ := last.CheckConfirmation(last.confirmation.published)
		require.True(t, isFinal)
		require.NoError(t, checkConfirmed(w, messages))
		for relay := range relayCount {
			require.Contains(t, w.readStream(relay, wire.Position{}), "last")
		}
	})
}
