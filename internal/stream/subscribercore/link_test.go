package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// linkFixture is an open link that has delivered one batch. Batches have 10 messages.
type linkFixture struct {
	*Link
	now time.Time
	run *run
}

func newLinkFixture(timing Timing, isUnauthenticated bool) *linkFixture {
	f := &linkFixture{Link: NewLink(origin, LinkConfig{Timing: timing}), now: origin, run: startRun(1, 0, true)}
	f.send(LinkEvent{Kind: LinkAck, Header: f.newHeartbeat(), IsUnauthenticated: isUnauthenticated})
	f.sendFrame(f.newBatch())
	return f
}

func (f *linkFixture) newBatch() wire.Header { return f.run.newHeader(f.now, wire.TypeBatch, 10) }
func (f *linkFixture) newHeartbeat() wire.Header {
	return f.run.newHeader(f.now, wire.TypeHeartbeat, 0)
}
func (f *linkFixture) send(event LinkEvent) Observation { return f.Step(f.now, event) }

func (f *linkFixture) sendFrame(header wire.Header) Observation {
	return f.send(LinkEvent{Kind: LinkFrame, Header: header})
}

func (f *linkFixture) sendNextTick() Observation {
	f.now = f.GetWakeTime()
	return f.send(LinkEvent{Kind: LinkTick})
}

func TestLinkClassifiesEvents(t *testing.T) {
	batch := Count{Batches: 1, Messages: 10}
	for name, test := range map[string]struct {
		sendEvents func(*linkFixture) Observation
		expected   Observation
	}{
		"next batch": {func(f *linkFixture) Observation { return f.sendFrame(f.newBatch()) }, Observation{Delivered: batch}},
		"replay":     {func(f *linkFixture) Observation { return f.sendFrame(f.GetLatest()) }, Observation{}},
		"two skipped batches": {func(f *linkFixture) Observation {
			f.newBatch()
			f.newBatch()
			return f.sendFrame(f.newBatch())
		}, Observation{Fault: FaultSkip, Delivered: batch, Missed: Count{Batches: 2, Messages: 20}}},
		"skip before heartbeat": {func(f *linkFixture) Observation {
			f.newBatch()
			return f.sendFrame(f.newHeartbeat())
		}, Observation{Fault: FaultSkip, Missed: batch}},
		"skip before pong": {func(f *linkFixture) Observation {
			return f.send(LinkEvent{Kind: LinkPong, Head: f.newBatch().GetHead()})
		}, Observation{Fault: FaultSkip, Missed: batch}},
		"skip of the end of a run": {func(f *linkFixture) Observation {
			f.run = startRun(2, f.newBatch().GetHead(), false)
			return f.sendFrame(f.newHeartbeat())
		}, Observation{Fault: FaultSkip, Missed: batch}},
		"crash of the publisher": {func(f *linkFixture) Observation {
			f.run = startRun(2, 0, true)
			return f.sendFrame(f.newBatch())
		}, Observation{Delivered: batch}},
		"declared gap": {func(f *linkFixture) Observation {
			f.send(LinkEvent{Kind: LinkGap, After: f.GetHead(), Until: f.newBatch().GetHead()})
			return f.sendFrame(f.newHeartbeat())
		}, Observation{Fault: FaultDeclaredGap, Missed: batch}},
		"gap that declares too little": {func(f *linkFixture) Observation {
			f.send(LinkEvent{Kind: LinkGap, After: f.GetHead() + 1, Until: f.newBatch().GetHead()})
			return f.sendFrame(f.newHeartbeat())
		}, Observation{Fault: FaultSkip, Missed: batch}},
		"invalid frame": {
			func(f *linkFixture) Observation { return f.send(LinkEvent{Kind: LinkInvalid}) },
			Observation{Fault: FaultInvalid, Missed: Count{Batches: 1}},
		},
		"corrupted batch counts once": {func(f *linkFixture) Observation {
			f.newBatch()
			f.send(LinkEvent{Kind: LinkInvalid})
			return f.sendFrame(f.newHeartbeat())
		}, Observation{Fault: FaultSkip, Missed: Count{Messages: 10}}},
		"unrequested acknowledgement": {func(f *linkFixture) Observation {
			skipped := f.newBatch()
			return f.send(LinkEvent{Kind: LinkAck, Header: skipped, After: skipped.GetHead()})
		}, Observation{Fault: FaultInvalid, Missed: Count{Batches: 1}}},
		"stall": {func(f *linkFixture) Observation { return f.send(LinkEvent{Kind: LinkStatus, IsStalled: true}) }, Observation{Fault: FaultStall}},
		"stall after the end of a run": {func(f *linkFixture) Observation {
			f.sendFrame(f.run.newHeader(f.now, wire.TypeRunEnd, 0))
			return f.send(LinkEvent{Kind: LinkStatus, IsStalled: true})
		}, Observation{}},
		"late batch": {func(f *linkFixture) Observation {
			header := f.newBatch()
			f.now = f.now.Add(deadline + time.Millisecond)
			return f.sendFrame(header)
		}, Observation{Fault: FaultLate, Late: batch}},
		"frame of an earlier mode": {func(f *linkFixture) Observation {
			f.SetMode(f.now, Mode{Start: StartAfter})
			f.newBatch()
			return f.sendFrame(f.newBatch())
		}, Observation{}},
		"close": {func(f *linkFixture) Observation { return f.send(LinkEvent{Kind: LinkClosed}) }, Observation{Fault: FaultDisconnected}},
	} {
		require.Equal(t, test.expected, test.sendEvents(newLinkFixture(defaultTiming, false)), name)
		class := test.sendEvents(newLinkFixture(defaultTiming, true)).Fault.GetClass()
		require.Contains(t, []FaultClass{ClassNone, ClassPath}, class, "%s on an unauthenticated connection", name)
	}
}

func TestBurstAboveDeclaredRateIsNotLate(t *testing.T) {
	for declaredRate, expected := range map[uint32]Fault{1: FaultNone, 1000: FaultLate} {
		f := newLinkFixture(Timing{EpochLength: epochLength, Deadline: deadline, DeclaredRate: declaredRate}, false)
		header := f.newBatch()
		f.now = f.now.Add(2 * deadline)
		require.Equal(t, expected, f.sendFrame(header).Fault, "declared rate %d", declaredRate)
	}
}

func TestUnansweredPingEndsTheLink(t *testing.T) {
	f := newLinkFixture(defaultTiming, false)
	for _, expected := range []Observation{{ShouldPing: true}, {Fault: FaultSilence}, {Fault: FaultDisconnected}} {
		require.Equal(t, expected, f.sendNextTick())
	}
	require.Equal(t, minPingDelay+DefaultConnectTimeout, f.now.Sub(origin))
	require.Zero(t, f.GetWakeTime())
}

func TestPongsAndReplaysDoNotHideSilence(t *testing.T) {
	f := newLinkFixture(defaultTiming, false)
	f.sendFrame(f.newHeartbeat())
	expected := f.GetWakeTime()
	f.now = f.now.Add(time.Second)
	f.send(LinkEvent{Kind: LinkPong})
	f.sendFrame(f.GetLatest())
	require.Equal(t, expected, f.GetWakeTime())
	require.Equal(t, FaultSilence, f.sendNextTick().Fault)
}

func TestQueuedDialGetsItsWholeTimeout(t *testing.T) {
	link, dequeuedAt := NewLink(origin, LinkConfig{Timing: defaultTiming}), origin.Add(DefaultConnectTimeout-time.Millisecond)
	link.Step(origin, LinkEvent{Kind: LinkQueued})
	link.Step(dequeuedAt, LinkEvent{Kind: LinkDequeued})
	require.Equal(t, dequeuedAt.Add(DefaultConnectTimeout), link.GetWakeTime())
}
