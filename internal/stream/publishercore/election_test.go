package publishercore

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
)

func TestCleanRestartsLeaveNoGap(t *testing.T) {
	w := newWorld(t)
	for _, payloads := range [][]string{{"a", "b"}, nil, {"c"}} {
		p := w.startPublisher()
		p.publishAll(payloads...)
		p.closeCleanly()
		require.NoError(t, p.flushMessages())
		require.ErrorIs(t, p.tryPublish("late"), errClosed)
	}
	require.Equal(t, []string{"a", "b", "c"}, w.readStream(0, wire.Position{}))
}

func TestCrashIsAPossibleGapEvenAfterAnEmptyRun(t *testing.T) {
	w := newWorld(t)
	crashed := w.startPublisher()
	crashed.publishConfirmed("a")
	crashed.Stop(errClosed)
	w.startPublisher().closeCleanly()
	w.startPublisher().publishConfirmed("b")
	require.Equal(t, []string{"a", "<uncertain>", "b"}, w.readStream(0, wire.Position{}))
}

func TestRestartedRelaysDoNotVouchForAnOldRunEnd(t *testing.T) {
	for _, hasSubscriberProof := range []bool{false, true} {
		w := newWorld(t)
		first := w.startPublisher()
		first.publishAll("a")
		first.closeCleanly()
		crashed := w.addPublisher(nil, 0, 1, 2)
		crashed.publishConfirmed("forgotten")
		crashed.Stop(errClosed)
		w.restartRelays(0, 1, 2)
		for index := 0; hasSubscriberProof && index < 3; index++ {
			w.relays[index] = modelRelay{latest: w.relays[4].latest, proof: w.relays[4].proof}
		}
		w.startConfiguredPublisher(func(config *Config, _ *Route) { config.MinGeneration = wire.GetMinGeneration(w.now) }).publishConfirmed("b")
		require.Equal(t, []string{"a", "<uncertain>", "b"}, w.readStream(4, wire.Position{}))
	}
}

// hideConfirmedRun publishes "a" to every relay and "hidden" to relays 0 to 2. The given relays then deny "hidden".
func hideConfirmedRun(w *world, liars ...int) wire.Generation {
	first := w.startPublisher()
	first.publishAll("a")
	first.closeCleanly()
	hidden := w.addPublisher(nil, 0, 1, 2)
	hidden.publishConfirmed("hidden")
	hidden.closeCleanly()
	for _, index := range liars {
		w.relays[index] = modelRelay{latest: w.relays[4].latest, proof: w.relays[4].proof, head: w.relays[4].head, isWitness: true}
	}
	return hidden.getGeneration()
}

func (w *world) orderByTime(config *Config, _ *Route) {
	config.MinGeneration = wire.GetMinGeneration(w.now)
}

func TestOneLiarCannotHideAConfirmedRun(t *testing.T) {
	w := newWorld(t)
	hideConfirmedRun(w, 2)
	w.addPublisher(w.orderByTime, 2, 3, 4).publishConfirmed("b")
	require.Equal(t, []string{"a", "<uncertain>", "b"}, w.readStream(4, wire.Position{}))
}

func TestLyingMinorityCannotHideAConfirmedRun(t *testing.T) {
	for name, failHonestRelay := range map[string]func(*world, *testPublisher){
		"refuses connections": func(_ *world, p *testPublisher) { p.disconnectRelays(0) },
		"is silent":           func(_ *world, p *testPublisher) { p.links[0].isSilent = true },
		"has restarted":       func(w *world, _ *testPublisher) { w.restartRelays(0) },
		"has restarted and followed a liar": func(w *world, _ *testPublisher) {
			w.relays[0] = w.relays[1]
			w.relays[0].isWitness = false
		},
	} {
		for _, hasEmptyRun := range []bool{false, true} {
			w := newWorld(t)
			hideConfirmedRun(w, 1, 2)
			successor := w.addPublisher(w.orderByTime, 0, 1, 2, 3, 4)
			failHonestRelay(w, successor)
			if hasEmptyRun {
				w.advanceTime(stepDuration)
				for index := range successor.links { // No relay answers the claim before End.
					successor.links[index].nextTurnAt = w.now.Add(witnessTimeout + time.Second)
				}
				w.waitUntil(func() bool { return successor.phase == phaseClaiming })
				successor.End(w.now, errClosed)
				w.advanceTime(ProgressTimeout)
				w.restartRelays(0)
				successor.connectRelays(0)
				successor.closeCleanly()
				successor = w.startPublisher()
			}
			successor.publishConfirmed("b")
			require.Equal(t, []string{"a", "<uncertain>", "b"}, w.readStream(4, wire.Position{}), name)
		}
	}
}

func TestLyingMajorityCannotHideARunThatTheDiskRecords(t *testing.T) {
	w := newWorld(t)
	hidden := hideConfirmedRun(w, 0, 1, 2)
	w.startConfiguredPublisher(func(config *Config, _ *Route) { config.MinGeneration, config.LastGeneration = hidden+1, hidden }).publishConfirmed("b")
	require.Equal(t, []string{"a", "<uncertain>", "b"}, w.readStream(4, wire.Position{}))
}

func TestRunThatALateRelayRevealsBecomesAPossibleGap(t *testing.T) {
	w := newWorld(t)
	hideConfirmedRun(w, 1, 2)
	revealing := w.relays[0]
	w.relays[0] = w.relays[1]
	last := w.startConfiguredPublisher(w.orderByTime)
	last.publishConfirmed("b")
	w.relays[0] = revealing
	last.connectRelays(0)
	w.advanceTime(time.Second)
	last.publishConfirmed("c")
	require.Equal(t, []string{"a", "b", "<uncertain>", "c"}, w.readStream(4, wire.Position{}))
}

func TestRunBetweenTheProofsAndTheClaimIsAPossibleGap(t *testing.T) {
	w := newWorld(t)
	first := w.startPublisher()
	first.publishAll("a")
	first.closeCleanly()
	delayed := w.addPublisher(w.orderByTime, 0, 1, 2, 3, 4)
	w.waitUntil(func() bool { return delayed.phase == phaseClaiming })
	for index := range delayed.links {
		delayed.links[index].nextTurnAt = w.now.Add(time.Second)
	}
	w.addPublisher(nil, 0, 1, 2).publishConfirmed("between")
	delayed.publishConfirmed("b")
	require.Equal(t, []string{"a", "<uncertain>", "b"}, w.readStream(4, wire.Position{}))
}

func TestCleanRestartWaitsForASlowRelay(t *testing.T) {
	w := newWorld(t)
	first := w.startPublisher()
	first.publishAll("a")
	first.closeCleanly()
	second := w.addPublisher(nil, 0, 1, 2, 3, 4)
	second.links[0].nextTurnAt, second.links[1].nextTurnAt = w.now.Add(2*minorityTimeout), w.now.Add(2*minorityTimeout)
	second.publishConfirmed("b")
	require.Equal(t, []string{"a", "b"}, w.readStream(4, wire.Position{}))
}

func TestStandbySupersedesAPublisherOfAnyGeneration(t *testing.T) {
	w := newWorld(t)
	first := w.startConfiguredPublisher(func(config *Config, _ *Route) {
		config.MinGeneration = wire.GetMinGeneration(w.now.AddDate(1, 0, 0))
	})
	first.publishConfirmed("a")

	standby := w.addPublisher(nil, 0, 1, 2, 3, 4)
	standby.links[0].isSilent = true
	require.Less(t, w.waitUntil(func() bool { return standby.tryPublish("b") == nil }), 2*time.Second)
	standby.disconnectRelays(0)
	standby.closeCleanly()

	require.NoError(t, first.tryPublish("accepted before the news"))
	err := first.flushMessages()
	require.ErrorIs(t, err, ErrUnconfirmed)
	require.ErrorIs(t, err, ErrSuperseded)
	require.ErrorIs(t, first.tryPublish("refused"), ErrSuperseded)
	require.ErrorIs(t, errors.Join(first.warnings...), ErrSuperseded)
	require.Equal(t, []string{"a", "<uncertain>", "b"}, w.readStream(1, wire.Position{}))
}

func TestRunsStayOrderedWhenEveryRelayAndDiskForgets(t *testing.T) {
	w := newWorld(t)
	w.isTimeShared = true
	var previous wire.Generation
	for range 20 {
		crashed := w.startPublisher()
		crashed.publishConfirmed("a")
		require.Greater(t, crashed.getGeneration(), previous)
		previous = crashed.getGeneration()
		crashed.Stop(errClosed)
		w.restartRelays(0, 1, 2, 3, 4)
	}
}

func TestSimultaneousStartsNeverShareAGeneration(t *testing.T) {
	w := newWorld(t)
	left, right := w.addPublisher(nil, 0, 1, 2), w.addPublisher(nil, 2, 3, 4)
	w.waitUntil(func() bool { return left.phase == phaseRunning && right.phase == phaseRunning })
	require.Equal(t, 2, right.election.claimCount)
	require.Greater(t, right.getGeneration(), left.getGeneration())
	right.publishConfirmed("a")
	left.publishAll("b")
	require.ErrorIs(t, left.flushMessages(), ErrSuperseded)
}

// showTie makes relay 1 answer p with a claim of p's generation by the run with the given ID.
func showTie(p *testPublisher, id wire.RunID) {
	claim := wiretest.Stream{Key: publisherKey}.StartRun(wire.Run{Generation: p.getGeneration(), ID: id}, wire.Position{}, true).SignClaim(p.world.now)
	require.NoError(p.world.t, p.HandleAck(p.world.now, 1, &apiv1.StreamAck{HeadProof: wire.NewHeadProof(claim)}))
}

func TestOfTwoPublishersThatKeepTyingOnlyTheLowerRunIDStops(t *testing.T) {
	for otherID, isStopped := range map[wire.RunID]bool{4: false, 6: true} {
		for _, phase := range []phase{phaseClaiming, phaseRunning} {
			w := newWorld(t)
			p := w.addPublisher(func(config *Config, _ *Route) { config.RunID = 5 }, 0, 1, 2, 3, 4)
			w.waitUntil(func() bool { return p.phase == phase })
			for range maxClaimCount {
				showTie(p, otherID)
			}
			if require.Equal(t, isStopped, p.phase == phaseStopped); !isStopped {
				p.publishConfirmed("a")
			}
		}
	}
}

func TestRelayThatLearnsOfAWonTieFromAPeerConfirmsNoEarlierMessage(t *testing.T) {
	for _, omitsForkEnd := range []bool{false, true} {
		w := newWorld(t)
		p := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.RunID = 5 })
		p.disconnectRelays(3, 4)
		other := wiretest.Stream{Key: publisherKey}.StartRun(wire.Run{Generation: p.getGeneration(), ID: 4}, wire.Position{}, true)
		w.relays[4] = modelRelay{omitsForkEnd: omitsForkEnd}
		w.relays[5].frames = []wire.Frame{other.SignPayloads(w.now, "other")}
		w.copyFrames(5, 4)
		p.links[0].isSilent = true
		p.publishAll("on two relays")
		w.advanceTime(time.Second)
		showTie(p, 4)
		w.advanceTime(time.Second)
		w.copyFrames(2, 4)
		p.connectRelays(4)
		require.ErrorIs(t, p.flushMessages(), ErrUnconfirmed)
		p.connectRelays(3)
		require.NoError(t, p.flushMessages())
	}
}

func TestMinorityRunLosesATieWithAPublisherThatReachesAMajority(t *testing.T) {
	w := newWorld(t)
	w.startPublisher()
	left, right := w.addPublisher(nil, 3), w.addPublisher(nil, 0)
	w.advanceTime(2 * ProgressTimeout)
	right.connectRelays(2, 1)
	left.connectRelays(1)
	w.startPublisher().publishConfirmed("last")
}

func TestRelayThatTookAnotherRunsMessageDoesNotConfirmItsSequenceNumber(t *testing.T) {
	w := newWorld(t)
	w.startPublisher().closeCleanly()
	left, right := w.addPublisher(nil, 0), w.addPublisher(nil, 1)
	w.advanceTime(ProgressTimeout + time.Second)
	var messages []publishedMessage
	for payload, p := range map[string]*testPublisher{"left": left, "right": right} {
		p.publishAll(payload)
		messages = append(messages, publishedMessage{p, p.confirmation.published, payload})
	}
	w.advanceTime(time.Second)
	left.connectRelays(3, 4)
	right.connectRelays(2, 4, 0)
	w.advanceTime(time.Minute)
	require.NoError(t, checkConfirmed(w, messages))
}

func TestPublisherThatStartedLastKeepsTheStreamAfterAPartition(t *testing.T) {
	for _, isEarlierHealedFirst := range []bool{false, true} {
		w := newWorld(t)
		w.isTimeShared = true
		earlier := w.addPublisher(nil)
		w.advanceTime(2 * ProgressTimeout)
		later := w.addPublisher(nil)
		w.advanceTime(2 * ProgressTimeout)
		healed := []*testPublisher{later, earlier}
		if isEarlierHealedFirst {
			slices.Reverse(healed)
		}
		for _, p := range healed {
			p.connectRelays(0, 1, 2, 3, 4)
			w.advanceTime(time.Minute)
		}
		later.publishConfirmed("a")
		require.ErrorIs(t, earlier.tryPublish("b"), ErrSuperseded)
	}
}

func TestWaitForTheRoutesDoesNotMakeAPublisherTheLaterOne(t *testing.T) {
	w := newWorld(t)
	w.isTimeShared = true
	requestedAt := w.now
	w.advanceTime(2 * ProgressTimeout)
	standby := w.startPublisher()
	w.advanceTime(time.Second)
	earlier := w.addPublisher(func(config *Config, _ *Route) { config.RequestedAt = requestedAt }, 0, 1, 2, 3, 4)
	w.advanceTime(time.Minute)
	standby.publishConfirmed("a")
	require.ErrorIs(t, earlier.tryPublish("b"), ErrSuperseded)
}

func TestFirstRunIsCertainOnlyIfEveryRelayIsAWitness(t *testing.T) {
	for witnessCount := relayCount - 1; witnessCount <= relayCount; witnessCount++ {
		w := newWorld(t)
		for index := range witnessCount {
			w.relays[index].isWitness = true
		}
		w.relays[0].isRefusing = true
		p := w.addPublisher(nil, 0, 1, 2, 3, 4)
		w.advanceTime(stepDuration)
		p.disconnectRelays(0) // A relay closes the link of a publisher whose streams it does not know yet.
		w.advanceTime(2 * minorityTimeout)
		w.relays[0].isRefusing = false
		p.connectRelays(0)
		p.publishConfirmed("a")
		require.Equal(t, witnessCount < relayCount, w.relays[1].latest.IsPreviousUncertain)
	}
}

func TestRunHasTheMinorityIDUntilAMajorityFollowsIt(t *testing.T) {
	for name, hideRelay := range map[string]func(*testPublisher, int){
		"unreachable": func(p *testPublisher, index int) { p.disconnectRelays(index) },
		"lost claim":  func(p *testPublisher, index int) { p.links[index].isSilent = true },
	} {
		w := newWorld(t)
		first := w.startPublisher()
		standby := w.addPublisher(nil, 0, 1, 2, 3, 4)
		w.waitUntil(func() bool { return standby.phase == phaseClaiming || name == "unreachable" })
		for index := range 3 {
			hideRelay(standby, index)
		}
		first.disconnectRelays(3, 4)
		standby.publishAll("b")
		first.publishConfirmed("a")
		require.True(t, w.relays[4].latest.RunID.IsMinority(), name)

		standby.connectRelays(0)
		require.NoError(t, standby.flushMessages())
		standby.publishConfirmed("c")
		require.False(t, w.relays[4].latest.RunID.IsMinority(), name)
		require.Equal(t, []string{"b", "c"}, w.readStream(4, wire.Position{}))
	}
}

func TestUncertainClaimIsReplacedOnceAMajorityFollowsIt(t *testing.T) {
	w := newWorld(t)
	w.startPublisher()
	w.advanceTime(stepDuration)
	var isClaim []bool
	for _, frame := range w.relays[0].frames {
		header, err := frame.DecodeHeader()
		require.NoError(t, err)
		isClaim = append(isClaim, header.IsClaim())
	}
	require.Equal(t, []bool{true, false}, isClaim)
}

func TestTieAtOneRelayDoesNotStopTheRunThatHasTheMajority(t *testing.T) {
	w := newWorld(t)
	ended := w.addPublisher(nil, 0, 1, 2)
	w.waitUntil(func() bool { return ended.phase == phaseClaiming })
	ended.disconnectRelays(0, 1, 2)
	ended.End(w.now, errClosed)
	ended.connectRelays(4)
	w.startPublisher().publishConfirmed("a")
	require.Equal(t, []string{"a"}, w.readStream(4, wire.Position{}))
}

func TestRelayCannotSupersedeWithAnInvalidProof(t *testing.T) {
	w, replacedKey := newWorld(t), identity.NewKeyFromSeed([32]byte{9})
	p := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.PreviousKey = replacedKey.Public() })
	for name, stream := range map[string]wiretest.Stream{
		"foreign key":  {Key: serviceKey},
		"other stream": {Key: publisherKey, ID: 2},
		"reused ID":    {Key: publisherKey, Scope: [32]byte{1}},
	} {
		frame := stream.StartRun(wire.Run{Generation: p.getGeneration() + 1, ID: 99}, wire.Position{}, true).SignHeartbeat(w.now)
		require.ErrorIs(t, p.HandleAck(w.now, 1, &apiv1.StreamAck{HeadProof: wire.NewHeadProof(frame)}), wire.ErrInvalidSignature, name)
	}
	revoked := wiretest.Stream{Key: replacedKey}.StartRun(wire.Run{Generation: p.getGeneration() + 1, ID: 99}, wire.Position{}, true).SignHeartbeat(w.now)
	require.NoError(t, p.HandleAck(w.now, 1, &apiv1.StreamAck{HeadProof: wire.NewHeadProof(revoked)}))
	require.Equal(t, wire.MinGeneration, p.getGeneration())
	require.ErrorIs(t, p.HandleAck(w.now, 1, &apiv1.StreamAck{HeadProof: []byte{1}}), wire.ErrMalformedFrame)
	p.publishConfirmed("a")
}

func TestRelayConfirmsNothingWhileItFollowsARunOfTheReplacedKey(t *testing.T) {
	w, replacedKey := newWorld(t), identity.NewKeyFromSeed([32]byte{9})
	p := w.addPublisher(func(config *Config, _ *Route) { config.PreviousKey = replacedKey.Public() }, 1, 2, 3, 4)
	p.publishConfirmed("a")
	replaced := w.addPublisher(func(config *Config, _ *Route) { config.Key, config.MinGeneration = replacedKey, p.getGeneration()+5 }, 0)
	replaced.publishAll("of the replaced key")
	replaced.closeCleanly()

	p.disconnectRelays(3, 4)
	p.publishAll("b")
	p.connectRelays(0)
	require.ErrorIs(t, p.flushMessages(), ErrUnconfirmed, "the late relay's head is above a message that it lacks")
	w.relays[0] = modelRelay{} // It discards the revoked run.
	p.publishAll("c")
	w.advanceTime(time.Second)
	require.Equal(t, p.confirmation.published, w.relays[0].head)
	p.connectRelays(3, 4)
	require.NoError(t, p.flushMessages())
	require.Equal(t, []string{"a", "b", "c"}, w.readStream(1, wire.Position{}))
}

func TestNewPublisherKeyContinuesTheRunOfTheReplacedKey(t *testing.T) {
	w, replacedKey := newWorld(t), identity.NewKeyFromSeed([32]byte{9})
	first := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.Key = replacedKey })
	first.publishAll("a")
	first.closeCleanly()
	head := w.relays[0].latest.GetHead()
	w.startConfiguredPublisher(func(config *Config, _ *Route) { config.PreviousKey = replacedKey.Public() }).publishConfirmed("b")
	require.Equal(t, wire.Contiguous, w.relays[0].latest.Classify(head))
}

func TestFullRunContinuesInTheNextGeneration(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.maxRunLength = 3
	payloads := slices.Repeat([]string{"a", "b"}, 4)
	p.publishConfirmed(payloads...)
	require.Equal(t, wire.MinGeneration+2, p.getGeneration())
	require.Equal(t, payloads, w.readStream(0, wire.Position{}))
}

func TestStartWarnsWithoutRelaysAndProceedsWithOne(t *testing.T) {
	w := newWorld(t)
	p := w.addPublisher(nil)
	w.advanceTime(3 * ProgressTimeout)
	require.ErrorIs(t, p.tryPublish("a"), ErrWouldBlock)
	require.Len(t, p.warnings, 1)

	p.connectRelays(0)
	p.publishAll("a")
	require.ErrorContains(t, p.flushMessages(), "1 of 5 relays")
	require.Equal(t, []string{"a"}, w.readStream(0, wire.Position{}))
	p.connectRelays(1, 2)
	require.NoError(t, p.flushMessages())
}

func TestNoRunStartsUntilTheTimeIsCorroborated(t *testing.T) {
	w, isCorroborated := newWorld(t), false
	p := w.addPublisher(func(config *Config, _ *Route) { config.IsTimeCorroborated = func() bool { return isCorroborated } }, 0)
	w.advanceTime(3 * ProgressTimeout)
	require.ErrorIs(t, p.tryPublish("a"), ErrWouldBlock)
	require.ErrorContains(t, errors.Join(p.warnings...), "network time is unknown")

	isCorroborated = true
	p.publishAll("a")
}

func TestOnlyRelaysThatPrecededTheStartAreToldOfTheirAcknowledgedClaim(t *testing.T) {
	w := newWorld(t)
	w.startPublisher().publishConfirmed("a")
	standby := w.addPublisher(nil, 0, 1, 2, 3)
	w.waitUntil(func() bool { return standby.phase == phaseRunning })
	standby.disconnectRelays(3)
	standby.connectRelays(3, 4)
	listCounts := func() (counts []int) {
		w.advanceTime(time.Second)
		for _, link := range standby.links[:relayCount] {
			counts = append(counts, link.acknowledgedClaimCount)
		}
		return counts
	}
	require.Equal(t, []int{0, 0, 0, 0, 0}, listCounts())
	standby.publishConfirmed("b")
	standby.publishConfirmed("c")
	require.Equal(t, []int{1, 1, 1, 0, 0}, listCounts())
}
