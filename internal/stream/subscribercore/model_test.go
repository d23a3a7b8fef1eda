package subscribercore

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	oneWayDelay = 35 * time.Millisecond
	epochLength = 600 * time.Second
	deadline    = 5 * time.Second
)

var (
	origin        = time.Unix(1_800_000_000, 0)
	defaultTiming = Timing{EpochLength: epochLength, Deadline: deadline}
)

// run numbers the headers of one publisher run.
type run struct{ next wire.Header }

func startRun(index int, previous protocol.Sequence, isPreviousUncertain bool) *run {
	generation := wire.MinGeneration + wire.Generation(index)
	started := &run{next: wire.Header{RunID: wire.RunID(index), BatchNumber: 1, FirstSequence: generation.GetFirstSequence(), Previous: previous}}
	if isPreviousUncertain {
		started.next.UncertainBefore = generation
	}
	return started
}

func (r *run) newHeader(now time.Time, frameType wire.FrameType, messageCount int) wire.Header {
	header := r.next
	header.Type, header.MessageCount, header.PublishedAtMicros = frameType, messageCount, now.UnixMicro()
	if messageCount > 0 {
		r.next.BatchNumber++
		r.next.FirstSequence, r.next.Previous, r.next.UncertainBefore = header.GetNextSequence(), header.GetHead(), 0
	}
	return header
}

type scheduledCall struct {
	at   time.Time
	call func()
}

type step struct {
	at, wakeAt        time.Time
	event             Event
	actions           []Action
	status            Status
	subscriptionIndex int
}

// model runs a Subscription against a publisher and relays in virtual time. Relay 1 is the primary.
type model struct {
	t      *testing.T
	now    time.Time
	random *rand.Rand
	calls  []scheduledCall
	core   *Subscription
	route  Route
	relays []*modelRelay
	steps  []step
	// maxLinkCount includes dials, and maxUsedCount only the links that have carried a batch.
	maxLinkCount, maxUsedCount int
	// blocked holds the link events that arrive during a pause.
	blocked  []func()
	isPaused bool
	// isBudgetExhausted stands for other subscriptions that take every dial of the budget first.
	isBudgetExhausted bool
	// frameTime, when set, is how long each frame occupies a bottleneck that the connections share in turns.
	frameTime time.Duration
	waiting   []*modelConnection

	run           *run
	frame         wire.Frame
	batches       []wire.Header
	latest        wire.Header
	isPublishing  bool
	burstLength   int
	publisherSkew time.Duration
	// handleFrame, unless nil, receives each signed frame.
	handleFrame func(wire.Header)
}

func newModel(t *testing.T, seed uint64, relayCount int) *model {
	m := &model{t: t, now: origin, random: rand.New(rand.NewPCG(seed, 0)), frame: make(wire.Frame, 200), run: startRun(0, 0, false)}
	m.route = Route{Timing: defaultTiming, LaunchTime: protocol.NewTimestamp(origin), MayReport: true}
	for index := range relayCount {
		m.relays = append(m.relays, &modelRelay{model: m, id: protocol.RelayID(index + 1)})
		m.route.Relays = append(m.route.Relays, protocol.RelayID(index+1))
	}
	m.startPublisher(true)
	return m
}

func (m *model) subscribe(config Config) {
	if config.Random == nil {
		config.Random = func() float64 { return vectorRandom }
	}
	m.core = NewSubscription(config)
	m.sendRoute()
	m.advance(time.Second)
}

func (m *model) sendRoute() { m.step(Event{Kind: EventRoute, Route: new(m.route)}) }

func (m *model) schedule(at time.Time, call func()) {
	index := sort.Search(len(m.calls), func(index int) bool { return m.calls[index].at.After(at) })
	m.calls = slices.Insert(m.calls, index, scheduledCall{at: at, call: call})
}

func (m *model) advance(duration time.Duration) {
	hasEnded := false
	m.schedule(m.now.Add(duration), func() { hasEnded = true })
	for !hasEnded {
		if next := m.calls[0]; m.core != nil && isDue(next.at, m.core.GetWakeTime()) {
			m.now = m.core.GetWakeTime()
			m.step(Event{Kind: EventTick})
		} else {
			m.now, m.calls = next.at, m.calls[1:]
			next.call()
		}
	}
}

func (m *model) step(event Event) {
	for m.isBudgetExhausted && (m.core.config.Budget.spendDial(m.now, len(m.relays)) || m.core.config.Budget.spendDial(m.now, 0)) {
	}
	actions := slices.Clone(m.core.Step(m.now, event))
	wakeAt := m.core.GetWakeTime()
	if !wakeAt.IsZero() && !wakeAt.After(m.now) || m.core.order.bufferedBytes > maxBufferedBytes {
		m.t.Fatalf("after %+v: wake time is %v from now, and the buffer has %d bytes", event, wakeAt.Sub(m.now), m.core.order.bufferedBytes)
	}
	m.steps = append(m.steps, step{at: m.now, wakeAt: wakeAt, event: event, actions: actions, status: m.core.GetStatus()})
	for _, action := range actions {
		if action.Kind <= ActionReport || action.Kind == ActionSetRedundant {
			m.relays[action.Relay-1].execute(action)
		}
	}
	linkCount, usedCount := 0, 0
	for _, relay := range m.relays {
		if relay.connection != nil {
			if linkCount++; relay.connection.hasCarriedBatch {
				usedCount++
			}
		}
	}
	m.maxLinkCount, m.maxUsedCount = max(m.maxLinkCount, linkCount), max(m.maxUsedCount, usedCount)
}

func (m *model) setPaused(isPaused bool) {
	if m.isPaused = isPaused; isPaused {
		m.step(Event{Kind: EventPause})
		return
	}
	m.step(Event{Kind: EventResume})
	for _, deliver := range m.blocked {
		deliver()
	}
	m.blocked = nil
}

func (m *model) startPublisher(isPreviousUncertain bool) {
	m.run, m.isPublishing = startRun(int(m.run.next.RunID)+1, m.run.next.Previous, isPreviousUncertain), true
	m.signFrame(wire.TypeHeartbeat, 0)
}

func (m *model) stopPublisher(hasCrashed bool) {
	if !hasCrashed {
		m.signFrame(wire.TypeRunEnd, 0)
	}
	m.isPublishing = false
	for _, relay := range m.relays {
		relay.sendLive(LinkEvent{Kind: LinkStatus, IsStalled: true})
	}
}

func (m *model) signFrame(frameType wire.FrameType, messageCount int) {
	header := m.run.newHeader(m.now.Add(m.publisherSkew), frameType, messageCount)
	if m.burstLength++; messageCount == 0 || header.GetPublishTime().Sub(m.latest.GetPublishTime()) >= wire.BurstInterval {
		m.burstLength = 0
	}
	if m.latest = header; messageCount > 0 {
		m.batches = append(m.batches, header)
	}
	for _, relay := range m.relays {
		relay.forwardFrame(header)
	}
	if m.handleFrame != nil {
		m.handleFrame(header)
	}
	interval := wire.GetHeartbeatInterval(epochLength)
	if m.burstLength >= wire.BurstBatchCount {
		interval = wire.BurstInterval
	}
	m.schedule(m.now.Add(interval), func() {
		if m.isPublishing && m.latest == header {
			m.signFrame(wire.TypeHeartbeat, 0)
		}
	})
}

// publishBatches publishes batches of 3 messages.
func (m *model) publishBatches(batchCount int, interval time.Duration) {
	for range batchCount {
		m.signFrame(wire.TypeBatch, 3)
		m.advance(interval)
	}
}

func (m *model) getHead() protocol.Sequence { return m.latest.GetHead() }

func (m *model) listBatches(after, until protocol.Sequence) []wire.Header {
	first := sort.Search(len(m.batches), func(index int) bool { return m.batches[index].GetHead() > after })
	end := sort.Search(len(m.batches), func(index int) bool { return m.batches[index].FirstSequence > until })
	return m.batches[first:max(first, end)]
}

func (m *model) listActions(kinds ...ActionKind) (actions []Action) {
	for _, step := range m.steps {
		for _, action := range step.actions {
			if slices.Contains(kinds, action.Kind) {
				actions = append(actions, action)
			}
		}
	}
	return actions
}

func (m *model) getMaxDelay() (maxDelay time.Duration) {
	for _, step := range m.steps {
		for _, action := range step.actions {
			if action.Kind == ActionDeliver {
				maxDelay = max(maxDelay, step.at.Sub(action.Header.GetPublishTime()))
			}
		}
	}
	return maxDelay
}

// getLostCount ends the subscription, and returns the batches that it has claimed against its primaries.
func (m *model) getLostCount() (lostCount uint64) {
	m.step(Event{Kind: EventClose})
	for _, action := range m.listActions(ActionClaim) {
		lostCount += action.Claim.Loss.LossCount + action.Claim.Loss.OutageCount
	}
	return lostCount
}

// requireDelivery checks the promise of delivery, and returns the number of messages that gaps cover.
func (m *model) requireDelivery() int {
	m.t.Helper()
	skippedCount, err := checkDelivery(m.batches, m.listActions(ActionStart, ActionDeliver, ActionGap))
	require.NoError(m.t, err)
	return skippedCount
}

func (m *model) requireNoGap() {
	m.t.Helper()
	m.requireDelivery()
	require.Empty(m.t, m.listActions(ActionGap))
}
