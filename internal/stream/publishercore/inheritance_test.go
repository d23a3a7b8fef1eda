package publishercore

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// requireValues also follows the suffix on relay 0 as a subscriber does, for which a missing Previous is a gap.
func (p *testPublisher) requireValues(expected map[string]string) {
	w := p.world
	values, _ := p.readLastValues()
	for subject, value := range values {
		_, values[subject], _ = strings.Cut(value, " ")
	}
	require.Equal(w.t, expected, values)
	_, hasGap := w.relays[0].log.FindGap(w.getLatest(0).GetLastValuesCursor())
	require.False(w.t, hasGap)
}

// requireLastingValues requires them after a message of p, and after that of its successor.
func (p *testPublisher) requireLastingValues(expected map[string]string) {
	p.publishConfirmed("next")
	p.requireValues(expected)
	p.closeCleanly()
	successor := p.world.startPublisher()
	successor.publishConfirmed("last")
	successor.requireValues(expected)
	require.Empty(p.world.t, successor.warnings)
}

// startRetainingPublisher has confirmed the values a=1 and b=1.
func (w *world) startRetainingPublisher() *testPublisher {
	p := w.startPublisher()
	p.retainValue("a", "1")
	p.retainValue("b", "1")
	return p
}

func (p *testPublisher) crash() {
	p.disconnectRelays(0, 1, 2, 3, 4)
	p.isCutOffFromLedger = true
	p.Stop(errClosed)
}

func TestValuesOutlastAnEndThatNoRelayHas(t *testing.T) {
	w := newWorld(t)
	first := w.startRetainingPublisher()
	first.disconnectRelays(0, 1, 2, 3, 4)
	_, err := first.tryRetain(wire.Message{Subject: "a", Payload: []byte("unconfirmed")})
	require.NoError(t, err)
	first.End(w.now, errClosed)
	w.waitUntil(first.IsEndStored)
	w.startPublisher().requireLastingValues(map[string]string{"a": "1", "b": "1"})
}

func TestValuesOutlastAProvisionalRunThatNeverRegisters(t *testing.T) {
	w := newWorld(t)
	w.startRetainingPublisher().closeCleanly()
	provisional := w.startProvisionalPublisher(nil)
	_, err := provisional.tryRetain(wire.Message{Subject: "a", Payload: []byte("2")})
	require.NoError(t, err)
	w.advanceTime(time.Second)
	provisional.crash()
	w.startPublisher().requireLastingValues(map[string]string{"a": "2", "b": "1"})
}

func TestValuesOutlastAnEmptyMajorityThatAnswersFirst(t *testing.T) {
	for _, stop := range []func(*testPublisher){(*testPublisher).closeCleanly, (*testPublisher).crash} {
		w := newWorld(t)
		stop(w.startRetainingPublisher())
		w.restartRelays(2, 3, 4)
		p := w.addPublisher(nil, 2, 3, 4)
		p.links[0], p.links[1] = modelLink{isConnected: true, isSilent: true}, modelLink{isConnected: true, isSilent: true}
		p.HandleConnect(w.now, 1)
		p.HandleConnect(w.now, 2)
		w.advanceTime(ProgressTimeout)
		require.ErrorIs(t, p.tryPublish("early"), ErrWouldBlock)
		p.connectRelays(0, 1)
		p.requireLastingValues(map[string]string{"a": "1", "b": "1"})
	}
}

func TestEmptyRelaysDoNotMakeAnOutdatedOneAMajority(t *testing.T) {
	w := newWorld(t)
	first := w.startRetainingPublisher()
	first.disconnectRelays(0)
	first.retainValue("a", "2")
	first.crash()
	w.restartRelays(1, 2)
	p := w.addPublisher(nil, 0, 1, 2)
	p.publishConfirmed("next")
	p.requireValues(map[string]string{})
	require.ErrorContains(t, p.warnings[0], "only a minority")
}

func TestRelayThatCopiedAnOutdatedPeerIsNoWitness(t *testing.T) {
	w := newWorld(t)
	first := w.startRetainingPublisher()
	first.disconnectRelays(3, 4)
	first.retainValue("a", "2")
	first.crash()
	w.restartRelays(0)
	for _, frame := range w.relays[3].frames {
		header, err := first.config.Verifier.VerifyFrame(frame)
		require.NoError(t, err)
		w.relays[0].receiveFrame(header, frame)
	}
	w.relays[0].unprovenRun = first.config.RunID
	p := w.addPublisher(nil, 0, 3, 4)
	p.publishConfirmed("next")
	p.requireValues(map[string]string{})
	require.ErrorContains(t, p.warnings[0], "only a minority")
}

func TestIdleSuccessorDropsNoValueWhileItReachesAMinority(t *testing.T) {
	w := newWorld(t)
	w.startRetainingPublisher().crash()
	p := w.addPublisher(nil, 0)
	w.advanceTime(2 * connectedRelayTimeout)
	p.connectRelays(1, 2, 3, 4)
	w.advanceTime(time.Second)
	p.requireLastingValues(map[string]string{"a": "1", "b": "1"})
}

func TestTakeoverInheritsWhatWasConfirmedAfterItsAttach(t *testing.T) {
	for _, expected := range []map[string]string{{"a": "2"}, {"a": "2", "b": "1"}} {
		w := newWorld(t)
		first := w.startPublisher()
		if first.publishConfirmed("first"); len(expected) > 1 {
			first.retainValue("a", "1")
			first.retainValue("b", "1")
		}
		standby := w.addPublisher(nil, 0, 1, 2, 3)
		standby.HandleConnect(w.now, 5) // It never answers.
		w.advanceTime(minorityTimeout / 2)
		first.retainValue("a", "2")
		standby.publishAll("standby")
		standby.disconnectRelays(4)
		standby.requireLastingValues(expected)
	}
}

func TestInterruptedFetchesContinueOneAnother(t *testing.T) {
	w, expected := newWorld(t), map[string]string{}
	first := w.startPublisher()
	for index := range 8 {
		expected[fmt.Sprint(index)] = "1"
		first.retainValue(fmt.Sprint(index), "1")
	}
	first.closeCleanly()
	p, batchCount := w.addPublisher(nil, 0, 1, 2, 3, 4), 0
	p.filterFetch = func(fetch Fetch, frames []wire.Frame) ([]wire.Frame, bool) { // A batch takes 3 s.
		count := min(len(frames), int(fetch.Timeout/(3*time.Second)))
		batchCount += count
		return frames[:count], count == len(frames)
	}
	p.requireLastingValues(expected)
	require.Equal(t, len(expected), batchCount)
}

func TestRunThatNumbersAboveAnotherKeepsTheValuesOfBoth(t *testing.T) {
	w := newWorld(t)
	running := w.startRetainingPublisher()
	running.isCutOffFromLedger = true
	running.HandleLedgerFailure(w.now)
	short := w.startProvisionalPublisher(nil)
	_, err := short.tryRetain(wire.Message{Subject: "a", Payload: []byte("2")})
	require.NoError(t, err)
	short.closeCleanly()
	w.waitUntil(func() bool { return running.getGeneration() > short.getGeneration() })
	running.isCutOffFromLedger = false
	running.requireLastingValues(map[string]string{"a": "2", "b": "1"})
}

func TestPublisherRepeatsValuesThatRelaysAndItsHistoryHaveLost(t *testing.T) {
	w := newWorld(t)
	p := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.Budget = NewBudget(1 << 20) })
	expected := map[string]string{}
	for index := range 30 {
		expected[fmt.Sprint(index)] = strings.Repeat("x", 10_000)
		p.retainValue(fmt.Sprint(index), expected[fmt.Sprint(index)])
	}
	for range 2 {
		require.Less(t, p.history.getSize(), int64(p.values.size))
		w.restartRelays(0, 1, 2, 3, 4)
		w.advanceTime(time.Second)
		p.requireValues(expected)
	}
	head := p.history.head
	w.advanceTime(time.Minute)
	require.Equal(t, head, p.history.head)
}

func TestRepeatsWithoutAMessageKeepTheLastOneInTheSuffix(t *testing.T) {
	w := newWorld(t)
	first := w.startRetainingPublisher()
	first.publishConfirmed("last")
	first.closeCleanly()
	p := w.startPublisher()
	w.advanceTime(time.Second)
	w.restartRelays(0, 1, 2, 3, 4)
	w.advanceTime(time.Second)
	values, _ := p.readLastValues()
	require.Len(t, values, 2)
	require.Less(t, w.getLatest(0).RetainedAfter, first.history.head)
}

func TestRunThatIsSupersededBeforeItSignsRecordsThatItHasStopped(t *testing.T) {
	w := newWorld(t)
	loser := w.addPublisher(nil, 0, 1, 2, 3, 4)
	w.waitUntil(func() bool { return loser.GetRunUpdate().GetStart() != nil })
	require.True(t, runlog.StartRun(&w.log, loser.GetRunUpdate().GetStart(), protocol.NewTimestamp(w.now), runlog.DefaultMaxOffline.Milliseconds()))
	w.publishers = nil
	winner := w.startConfiguredPublisher(func(config *Config, _ *Route) { config.RunID = 2 })
	w.publishers = append(w.publishers, loser)
	w.waitUntil(func() bool { return loser.IsSuperseded() && loser.IsEndStored() })
	require.True(t, w.log.Runs[0].Stopped)
	require.Nil(t, w.log.Runs[0].End, "an end would deny that earlier runs have further messages")
	winner.publishConfirmed("a")
	w.waitUntil(func() bool { return !w.getLatest(0).IsOverlapping })
}

func TestIdleSuccessorRepeatsValuesThatItsPreviousOmits(t *testing.T) {
	w := newWorld(t)
	first := w.startRetainingPublisher()
	first.disconnectRelays(0)
	first.retainValue("a", "2")
	first.crash()
	p := w.addPublisher(nil, 0)
	w.waitUntil(func() bool { return p.phase == phaseRunning })
	p.connectRelays(1, 2, 3, 4)
	w.advanceTime(time.Second)
	p.requireValues(map[string]string{"a": "2", "b": "1"})
}
