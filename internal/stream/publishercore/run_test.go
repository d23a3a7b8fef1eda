package publishercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// Package streamsim checks the runs under faults. These tests pin the documented timing.

func (w *world) getLatest(relay int) wire.Header { return w.relays[relay].log.GetLatest() }

func TestCleanRestartIsQuickAndHasNoGapWithAMinorityDown(t *testing.T) {
	w := newWorld(t)
	first := w.startPublisher()
	first.publishConfirmed("a")
	first.closeCleanly()
	second := w.addPublisher(nil, 0, 1, 2)
	require.Less(t, w.waitUntil(func() bool { return second.tryPublish("b") == nil }), 50*time.Millisecond)
	require.NoError(t, second.flushMessages())
	require.Equal(t, []string{"a", "b"}, w.readStream(0, 0))
}

func TestSuccessorSubmitsAnEndThatOnlyOneRelayHas(t *testing.T) {
	w := newWorld(t)
	first := w.startPublisher()
	first.publishConfirmed("a")
	first.isCutOffFromLedger = true
	first.disconnectRelays(0, 1, 2, 3)
	first.End(w.now, errClosed)
	w.waitUntil(first.IsEndStored)
	w.publishers = nil
	w.startConfiguredPublisher(func(config *Config, _ *Route) { config.RunID = 2 }).publishConfirmed("b")
	require.Equal(t, []string{"a", "b"}, w.readStream(0, 0))
	require.False(t, w.getLatest(0).IsOverlapping)
}

func TestTakeoverOverlapsUntilThePredecessorEndsItsRun(t *testing.T) {
	w := newWorld(t)
	first := w.startPublisher()
	first.publishConfirmed("a")
	first.disconnectRelays(0, 1, 2, 3, 4)
	w.startPublisher().publishConfirmed("b")
	require.True(t, w.getLatest(0).IsOverlapping)
	require.Equal(t, []string{"a", "<uncertain>", "b"}, w.readStream(0, 0))
	first.connectRelays(0)
	require.Less(t, w.waitUntil(func() bool { return !w.getLatest(0).IsOverlapping }), time.Second)
	require.ErrorIs(t, first.tryPublish("c"), ErrSuperseded)
}

func TestConfirmationOutlastsTheLedgerForMaxOfflineAndDeliveryForLonger(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.isCutOffFromLedger = true
	w.now = w.now.Add(runlog.DefaultMaxOffline * 98 / 100)
	p.publishConfirmed("a")
	w.now = w.now.Add(runlog.DefaultMaxOffline / 100)
	p.publishAll("b")
	require.ErrorContains(t, p.flushMessages(), "max_offline")
	require.Equal(t, []string{"a", "b"}, w.readStream(0, 0))
	p.isCutOffFromLedger = false
	require.NoError(t, p.flushMessages())
}

func TestProvisionalRunIsDeliveredAtOnceAndConfirmedWithTheLedger(t *testing.T) {
	w := newWorld(t)
	isTimeCorroborated := false
	p := w.addPublisher(func(config *Config, _ *Route) { config.IsTimeCorroborated = func() bool { return isTimeCorroborated } }, 0, 1, 2, 3, 4)
	p.isCutOffFromLedger = true
	w.advanceTime(2 * ProgressTimeout)
	require.ErrorIs(t, p.tryPublish("a"), ErrWouldBlock)
	require.ErrorContains(t, p.warnings[0], "network time is unknown")
	isTimeCorroborated = true
	p.publishAll("a")
	require.ErrorContains(t, p.flushMessages(), "has not registered")
	require.True(t, w.getLatest(0).IsProvisional)
	p.isCutOffFromLedger = false
	require.NoError(t, p.flushMessages())
	w.advanceTime(stepDuration)
	require.False(t, w.getLatest(0).IsProvisional)
}

func TestStreamFlowsAgainAfterAShortProvisionalRunInAnOutage(t *testing.T) {
	w := newWorld(t)
	running := w.startPublisher()
	running.isCutOffFromLedger = true
	w.advanceTime(time.Second)
	short := w.addPublisher(nil, 0, 1, 2, 3, 4)
	short.isCutOffFromLedger = true
	short.publishAll("a")
	short.closeCleanly()
	w.publishers = w.publishers[:1]
	w.advanceTime(wire.GetHeartbeatInterval(epochLength) + time.Second)
	running.publishAll("b")
	w.advanceTime(time.Second)
	require.Equal(t, []string{"<uncertain>", "a", "<uncertain>", "b"}, w.readStream(0, 0))
	running.isCutOffFromLedger = false
	require.NoError(t, running.flushMessages())
}

func TestOnlyMostRelaysShowThatAProvisionalStandbyIsSilent(t *testing.T) {
	w := newWorld(t)
	running := w.startPublisher()
	running.isCutOffFromLedger = true
	w.advanceTime(time.Second)
	standby := w.addPublisher(nil, 0, 1, 2, 3, 4)
	standby.isCutOffFromLedger = true
	standby.publishAll("a")
	w.advanceTime(wire.GetHeartbeatInterval(epochLength) + time.Second)
	for index := range 3 {
		require.Less(t, running.getGeneration(), standby.getGeneration(), "after %d reports", index)
		w.relays[index].isStalled = true
		w.advanceTime(4 * renumberingDelay)
	}
	require.Greater(t, running.getGeneration(), standby.getGeneration())
}

func TestFirstReportDoesNotShowThatAProvisionalStandbyIsSilent(t *testing.T) {
	w := newWorld(t)
	running := w.startPublisher()
	running.isCutOffFromLedger = true
	running.HandleLedgerFailure(w.now)
	standby := w.addPublisher(nil, 0, 1, 2, 3, 4)
	standby.isCutOffFromLedger, w.relays[0].isStalled = true, true
	standby.publishAll("a")
	w.advanceTime(2 * stepDuration)
	require.NoError(t, running.HandleAck(w.now, 1, w.relays[0].newAck()))
	running.publishAll("b")
	w.advanceTime(4 * renumberingDelay)
	require.Less(t, running.getGeneration(), standby.getGeneration())
}

func TestStandbyWithAnUnansweredStartOutlastsTheRunThatNumberedAboveIt(t *testing.T) {
	w := newWorld(t)
	running := w.startPublisher()
	running.isCutOffFromLedger = true
	standby := w.addPublisher(nil, 0, 1, 2, 3, 4)
	w.waitUntil(func() bool { return standby.GetRunUpdate().GetStart() != nil })
	require.True(t, runlog.StartRun(&w.log, standby.GetRunUpdate().GetStart(), protocol.NewTimestamp(w.now), runlog.DefaultMaxOffline.Milliseconds()))
	standby.isCutOffFromLedger = true
	running.HandleLedgerFailure(w.now)
	standby.publishAll("a")
	for index := range relayCount {
		w.relays[index].isStalled = true
	}
	w.waitUntil(func() bool { return running.getGeneration() > standby.getGeneration() })
	for index := range relayCount {
		w.relays[index].isStalled = false
	}
	w.advanceTime(2 * wire.GetHeartbeatInterval(epochLength))

	running.isCutOffFromLedger, standby.isCutOffFromLedger = false, false
	w.waitUntil(running.IsSuperseded)
	w.waitUntil(func() bool { return standby.IsSuperseded() || w.getLatest(0).RunID == standby.config.RunID })
	require.NoError(t, standby.tryPublish("b"))
}

func TestRestartDuringAnOutageDoesNotYieldToItsCrashedPredecessor(t *testing.T) {
	w := newWorld(t)
	w.startPublisher().publishConfirmed("a")
	w.publishers = nil
	lastSealTime := protocol.NewTimestamp(w.now)
	w.advanceTime(time.Second)
	restarted := w.addPublisher(func(config *Config, _ *Route) { config.RunID = 2 }, 0, 1, 2, 3, 4)
	restarted.isCutOffFromLedger = true
	restarted.publishAll("b")
	w.advanceTime(2 * startMargin)
	restarted.HandleRunLog(w.now, LedgerRead{SentAt: w.now, Time: lastSealTime, Log: w.log.CloneVT(), MaxOffline: runlog.DefaultMaxOffline, IsPublisher: true})
	restarted.isCutOffFromLedger = false
	restarted.publishConfirmed("c")
}

func TestProvisionalStartDoesNotYieldToAnEndedRunThatNumberedAhead(t *testing.T) {
	w := newWorld(t)
	w.log.Generation = uint64(runlog.GetMaxGeneration(protocol.NewTimestamp(w.now))) - 1
	ended := w.addPublisher(nil, 0, 1, 2)
	ended.publishConfirmed("a")
	ended.End(w.now, errClosed)
	w.waitUntil(ended.IsEndStored)
	next := w.addPublisher(nil, 3)
	next.isCutOffFromLedger = true
	next.publishAll("b")
	next.connectRelays(0)
	w.advanceTime(time.Second)
	require.NoError(t, next.tryPublish("c"))
	next.connectRelays(1, 2, 4)
	next.isCutOffFromLedger = false
	require.NoError(t, next.flushMessages())
}

func TestProvisionalRunYieldsOnlyToARegisteredOne(t *testing.T) {
	w := newWorld(t)
	var publishers [2]*testPublisher
	for index := range publishers {
		publishers[index] = w.addPublisher(nil, 0, 1, 2, 3, 4)
		publishers[index].isCutOffFromLedger = true
		publishers[index].publishAll("a")
		w.advanceTime(2 * startMargin)
	}
	require.NoError(t, publishers[0].tryPublish("b"))
	w.advanceTime(time.Second)
	require.False(t, publishers[0].IsSuperseded())
	publishers[1].isCutOffFromLedger = false
	publishers[1].publishConfirmed("c")
	w.waitUntil(publishers[0].IsSuperseded)
}

func TestRestoreThatLosesATakeoverLeavesOnePublisher(t *testing.T) {
	w := newWorld(t)
	old := w.startPublisher()
	old.disconnectRelays(0, 1, 2, 3, 4)
	old.isCutOffFromLedger = true
	backup := w.log.CloneVT()
	standby := w.startPublisher()
	standby.publishConfirmed("a")
	standby.isCutOffFromLedger = true
	now, maxOfflineMs := protocol.NewTimestamp(w.now), runlog.DefaultMaxOffline.Milliseconds()
	w.log.Generation, w.log.Runs = backup.Generation, backup.Runs
	runlog.RecordRestore(&w.log, now, maxOfflineMs)
	old.HandleRunLog(w.now, LedgerRead{SentAt: w.now, Time: now + 1000, Log: w.log.CloneVT(), MaxOffline: runlog.DefaultMaxOffline, IsPublisher: true})
	require.True(t, runlog.StartRun(&w.log, old.GetRunUpdate().GetStart(), now+1000, maxOfflineMs))
	old.connectRelays(0)
	w.advanceTime(time.Second)
	standby.HandleRunLog(w.now, LedgerRead{SentAt: w.now, Time: now + 1000, Log: w.log.CloneVT(), MaxOffline: runlog.DefaultMaxOffline, IsPublisher: true})
	require.Equal(t, []bool{false, true}, []bool{old.IsSuperseded(), standby.IsSuperseded()})
	old.connectRelays(1, 2, 3, 4)
	old.isCutOffFromLedger = false
	w.advanceTime(time.Second)
	old.publishConfirmed("b")
}

func TestEndIsUncertainWhileARegistrationAboveARestoreIsUnanswered(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed("a")
	now := protocol.NewTimestamp(w.now)
	runlog.RecordRestore(&w.log, now, runlog.DefaultMaxOffline.Milliseconds())
	p.HandleRunLog(w.now, LedgerRead{SentAt: w.now, Time: now + 1000, Log: w.log.CloneVT(), MaxOffline: runlog.DefaultMaxOffline, IsPublisher: true})
	require.True(t, runlog.StartRun(&w.log, p.GetRunUpdate().GetStart(), now+1000, runlog.DefaultMaxOffline.Milliseconds()))

	p.isCutOffFromLedger = true
	p.End(w.now, errClosed)
	require.Equal(t, w.log.Generation, p.GetRunUpdate().GetEnds()[0].GetEnd().GetUncertainBefore())
	w.waitUntil(p.HasEnded)
	require.EqualValues(t, w.log.Generation, w.getLatest(0).UncertainBefore)
}

func TestPublisherThatReachedNothingYieldsToALaterOne(t *testing.T) {
	w := newWorld(t)
	isolated := w.addPublisher(nil)
	isolated.isCutOffFromLedger = true
	w.advanceTime(2 * startMargin)
	later := w.startPublisher()
	isolated.isCutOffFromLedger = false
	isolated.connectRelays(0, 1, 2, 3, 4)
	w.waitUntil(isolated.IsSuperseded)
	later.publishConfirmed("a")
}

func TestStandbyDoesNotYieldToARunThatRegisteredAgainAfterARestore(t *testing.T) {
	w := newWorld(t)
	running := w.startPublisher()
	standby := w.addPublisher(nil)
	standby.isCutOffFromLedger = true
	w.advanceTime(2 * startMargin)
	w.log.Reset()
	runlog.RecordRestore(&w.log, protocol.NewTimestamp(w.now), runlog.DefaultMaxOffline.Milliseconds())
	w.advanceTime(time.Second)
	running.requestLedger()
	w.waitUntil(func() bool { return runlog.GetLastRun(&w.log).GetId() != 0 })
	standby.isCutOffFromLedger = false
	standby.connectRelays(0, 1, 2, 3, 4)
	w.waitUntil(running.IsSuperseded)
	standby.publishConfirmed("a")
}

func TestProvisionalStandbyRegistersFirstAfterARestore(t *testing.T) {
	for standbyDelay, expectsStandby := range map[time.Duration]bool{renumberingDelay / 2: true, 2 * renumberingDelay: false} {
		w := newWorld(t)
		running := w.startPublisher()
		running.isCutOffFromLedger = true
		w.advanceTime(time.Second)
		standby := w.addPublisher(nil, 0, 1, 2, 3, 4)
		standby.isCutOffFromLedger = true
		standby.publishAll("a")
		w.advanceTime(2 * startMargin)
		running.publishAll("b") // The relays answer with the standby's run.
		runlog.RecordRestore(&w.log, protocol.NewTimestamp(w.now), runlog.DefaultMaxOffline.Milliseconds())
		w.advanceTime(time.Second)
		running.isCutOffFromLedger = false
		running.requestLedger()
		w.advanceTime(standbyDelay)
		standby.isCutOffFromLedger = false
		w.advanceTime(4 * renumberingDelay)
		require.Equal(t, []bool{expectsStandby, !expectsStandby}, []bool{running.IsSuperseded(), standby.IsSuperseded()}, "delay of %v", standbyDelay)
	}
}

func TestIdlePublisherLeavesTheStreamToItsStandbyAfterARestore(t *testing.T) {
	w := newWorld(t)
	running := w.startPublisher()
	running.isCutOffFromLedger = true
	w.advanceTime(2 * startMargin)
	standby := w.addPublisher(nil, 0, 1, 2, 3, 4)
	standby.isCutOffFromLedger = true
	standby.publishAll("a")
	runlog.RecordRestore(&w.log, protocol.NewTimestamp(w.now), runlog.DefaultMaxOffline.Milliseconds())
	w.advanceTime(time.Second)
	running.isCutOffFromLedger = false
	running.requestLedger()
	w.advanceTime(renumberingDelay / 2)
	standby.isCutOffFromLedger = false
	w.advanceTime(4 * renumberingDelay)
	require.Equal(t, []bool{true, false}, []bool{running.IsSuperseded(), standby.IsSuperseded()})
}

func TestFullGenerationContinuesWithoutAGapOrProvisionally(t *testing.T) {
	w := newWorld(t)
	p := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.MaxRunLength = 4 })
	var expected []string
	for range 10 {
		p.publishConfirmed("a")
		require.False(t, w.getLatest(0).IsProvisional)
		expected = append(expected, "a")
	}
	require.Equal(t, expected, w.readStream(0, 0))
	p.isCutOffFromLedger = true
	p.publishAll(expected...)
	require.ErrorIs(t, p.flushMessages(), ErrUnconfirmed)
	require.True(t, w.getLatest(0).IsProvisional)
	require.Len(t, w.readStream(0, 0), 20)
	p.isCutOffFromLedger = false
	require.NoError(t, p.flushMessages())
}

func TestFalseCursorsRenumberAtAFallingRate(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	generations := map[wire.Generation]bool{}
	for range 600 {
		w.relays[0].log.RecordCursor(p.getGeneration().GetLastSequence(), 1<<50)
		p.publishConfirmed("a")
		w.advanceTime(time.Second)
		generations[p.getGeneration()] = true
	}
	require.InDelta(t, 8, len(generations), 1)
	require.Len(t, w.readStream(1, 0), 600)
}

func TestCursorBeyondTheLedgersLeadIsPassedSoonAfterItsTime(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	ahead := wire.GetMinGeneration(w.now.Add(40 * time.Second))
	w.relays[0].log.RecordCursor(ahead.GetFirstSequence(), protocol.NewTimestamp(w.now))
	for range 40 + 2*renumberingDelay/time.Second {
		p.publishConfirmed("a")
		w.advanceTime(time.Second)
	}
	require.Greater(t, p.getGeneration(), ahead)
}

func TestRelayCannotSupersedeWithAnInvalidProof(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	forger := wire.NewSigner(wire.SignerConfig{Key: serviceKey, Run: wire.Run{Generation: p.getGeneration() + 1, ID: 9}})
	frame := forger.SignHeartbeat(w.now)
	header, err := frame.DecodeHeader()
	require.NoError(t, err)
	w.relays[0].receiveFrame(header, frame)
	p.publishConfirmed("a")
	w.advanceTime(2 * renumberingDelay)
	require.Equal(t, header.GetRun().Generation-1, p.getGeneration())
}

func TestGapInAnotherRunAboveUnconfirmedMessagesFailsThemAndBlocksNoLaterOne(t *testing.T) {
	w := newWorld(t)
	p := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.MaxRunLength = 4 })
	first := p.getGeneration()
	w.advanceTime(time.Second)
	p.disconnectRelays(0, 1, 2, 3, 4)
	p.publishAll("a", "b", "c")
	w.waitUntil(func() bool { return p.getGeneration() > first+1 })
	for index := range relayCount {
		w.relays[index].foreignGapEnd = (first + 1).GetFirstSequence()
	}
	p.connectRelays(0, 1, 2, 3, 4)
	p.publishAll("d")
	require.ErrorContains(t, p.flushMessages(), "followed another publisher")
	require.False(t, p.confirmation.isPending())
}

// addIsolatedPublisher returns a publisher that has reached neither a relay nor the ledger for twice startMargin.
func (w *world) addIsolatedPublisher() *testPublisher {
	p := w.addPublisher(nil)
	p.isCutOffFromLedger = true
	w.advanceTime(2 * startMargin)
	return p
}

func (w *world) startProvisionalPublisher(configure func(*Config, *Route)) *testPublisher {
	p := w.addPublisher(configure, 0, 1, 2, 3, 4)
	p.isCutOffFromLedger = true
	w.waitUntil(func() bool { return p.phase == phaseRunning })
	return p
}

func TestStartDoesNotYieldToAnEarlierProvisionalRunThatHasRenumbered(t *testing.T) {
	w := newWorld(t)
	earlier := w.startProvisionalPublisher(func(config *Config, _ *Route) { config.MaxRunLength = 2 })
	w.advanceTime(2 * startMargin)
	later := w.addIsolatedPublisher()
	earlier.publishAll("a", "b", "c")
	w.advanceTime(time.Second)
	later.connectRelays(0, 1, 2, 3, 4)
	w.advanceTime(2 * renumberingDelay)
	require.False(t, later.IsSuperseded())
	earlier.isCutOffFromLedger, later.isCutOffFromLedger = false, false
	later.publishConfirmed("d")
	w.waitUntil(earlier.IsSuperseded)
}

func TestStartYieldsToALaterProvisionalRunThatReachesTheLedgerSecond(t *testing.T) {
	w := newWorld(t)
	earlier := w.addIsolatedPublisher()
	later := w.startProvisionalPublisher(nil)
	w.advanceTime(time.Second)
	earlier.connectRelays(0, 1, 2, 3, 4)
	w.advanceTime(2 * renumberingDelay)
	earlier.isCutOffFromLedger = false
	w.advanceTime(renumberingDelay / 2)
	later.isCutOffFromLedger = false
	w.waitUntil(earlier.IsSuperseded)
	later.publishConfirmed("a")
}

func TestFalseGapsOfAMinorityFailNoMessageThatAResendConfirms(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed("a")
	p.disconnectRelays(2, 3, 4)
	for _, payload := range []string{"b", "c"} {
		p.publishAll(payload)
		w.advanceTime(ProgressTimeout)
	}
	batches := w.listFrames(0, wire.TypeBatch)
	header, err := batches[2].DecodeHeader()
	require.NoError(t, err)
	w.relays[2].receiveFrame(header, batches[2]) // It lacks "b".
	for index := range 2 {
		w.relays[index].foreignGapEnd = (p.getGeneration() + 1).GetFirstSequence()
	}
	p.connectRelays(0, 1, 2, 3, 4)
	require.NoError(t, p.flushMessages())
}
