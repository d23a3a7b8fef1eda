package audit

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// This file runs a Sample against modelled relays in virtual time. Its durations count from scriptStart.
const (
	modelDeadline  = 2 * time.Second
	modelRoundTrip = 20 * time.Millisecond
	// modelHistory is the time for which a stream has published before scriptStart.
	modelHistory = 2*testEpochLength + time.Minute
	// never is later than every test ends.
	never = 1000 * time.Hour
)

var modelControls = []protocol.RelayID{2, 3, 4}

// timeRange includes start and excludes end.
type timeRange struct{ start, end time.Duration }

func findRange(ranges []timeRange, at time.Duration) (timeRange, bool) {
	index := slices.IndexFunc(ranges, func(candidate timeRange) bool { return at >= candidate.start && at < candidate.end })
	if index < 0 {
		return timeRange{}, false
	}
	return ranges[index], true
}

// modelStream signs a frame in each frameInterval. After each batch of one message come heartbeatCount heartbeats.
type modelStream struct {
	frameInterval  time.Duration
	heartbeatCount int
	// The frames follow each other speedUpFactor times as fast from speedUpAt, unless that factor is 0.
	speedUpAt     time.Duration
	speedUpFactor int
	// stoppedAt, unless it is 0, is when the publisher dies.
	stoppedAt time.Duration
}

func (s modelStream) getPublishTime(index int) time.Duration {
	at := time.Duration(index)*s.frameInterval - modelHistory
	if s.speedUpFactor > 0 && at > s.speedUpAt {
		at = s.speedUpAt + (at-s.speedUpAt)/time.Duration(s.speedUpFactor)
	}
	if s.stoppedAt != 0 && at > s.stoppedAt {
		return never
	}
	return at
}

func (s modelStream) getHeader(index int) wire.Header {
	batchCount := (index + s.heartbeatCount) / (s.heartbeatCount + 1)
	first := wire.MinGeneration.GetFirstSequence() + protocol.Sequence(1+batchCount)
	header := wire.Header{
		Type: wire.TypeHeartbeat, RunID: 1, BatchNumber: uint32(2 + batchCount), FirstSequence: first,
		Previous: first - 1, PublishedAtMicros: scriptStart.Add(s.getPublishTime(index)).UnixMicro(),
	}
	if index%(s.heartbeatCount+1) == 0 {
		header.Type, header.MessageCount = wire.TypeBatch, 1
	}
	return header
}

// modelRelay is one relay's service on one stream. The zero value has no fault.
type modelRelay struct {
	// It closes and refuses every connection in outages, and gets the frames of a stall only at its end.
	outages, stalls []timeRange
	// It skips the batches that are published in skips.
	skips []timeRange
	// getUpstreamDelay, when set, returns the time in which a frame reaches the relay. It must keep the frames in order.
	getUpstreamDelay func(publishedAt time.Duration) time.Duration
	// isSilent makes it answer requests, and send no frame.
	isSilent, ignoresPings, ignoresDials bool
	// connectionTimeout, unless it is 0, is the time after which it closes each connection.
	connectionTimeout time.Duration
	// handshakeDelay is added to the round trips of each dial.
	handshakeDelay time.Duration
	// The probabilities that it skips a delivery, sends one after lateDelay, and refuses a subscription.
	skipRate, lateRate, refusalRate float64
	lateDelay                       time.Duration
	// skipRate applies from skipsFrom on.
	skipsFrom time.Duration
	// servesResumed exempts a subscription that resumes from isSilent.
	servesResumed bool
	// declaresSkips makes it send a Gap for each skipped batch.
	declaresSkips bool
}

func (r modelRelay) getArrivalTime(stream modelStream, index int) time.Duration {
	at := stream.getPublishTime(index)
	if r.getUpstreamDelay != nil {
		at += r.getUpstreamDelay(at)
	}
	if stall, isStalled := findRange(r.stalls, at); isStalled {
		return stall.end
	}
	return at
}

// findLatestFrame returns the index of the last frame that the relay has at now.
func (r modelRelay) findLatestFrame(stream modelStream, now time.Duration) int {
	return sort.Search(1<<26, func(index int) bool { return r.getArrivalTime(stream, index) > now }) - 1
}

// eventQueue runs functions in the order of their times.
type eventQueue struct {
	now     time.Duration
	pending []queuedEvent
}

type queuedEvent struct {
	at  time.Duration
	run func()
}

func (q *eventQueue) getTime() time.Time { return scriptStart.Add(q.now) }

func (q *eventQueue) scheduleAt(at time.Duration, run func()) {
	index := sort.Search(len(q.pending), func(index int) bool { return q.pending[index].at <= at })
	q.pending = slices.Insert(q.pending, index, queuedEvent{at, run})
}

// runNextEvent calls tick instead if wakeTime comes first.
func (q *eventQueue) runNextEvent(wakeTime time.Time, tick func()) {
	next, last := queuedEvent{never, tick}, len(q.pending)-1
	if !wakeTime.IsZero() {
		next.at = wakeTime.Sub(scriptStart)
	}
	if last >= 0 && q.pending[last].at <= next.at {
		next, q.pending = q.pending[last], q.pending[:last]
	}
	q.now = max(q.now, next.at)
	next.run()
}

// sampleModel executes the actions of one Sample.
type sampleModel struct {
	eventQueue
	stream          modelStream
	target, control modelRelay
	random          *rand.Rand
	// tickets are those of runCustomWindow. The zero value has no limit.
	tickets Ticket
	// getEndpoint, when set, returns the target's endpoint on the ledger. formerTarget then answers at any other.
	getEndpoint  func(at time.Duration) *apiv1.RelayEndpoint
	formerTarget modelRelay
	// ignoresLookups leaves LocateTarget unanswered.
	ignoresLookups bool
	// In uplinkOutages the auditor's own path loses each dial. A refusing control accepts only its first.
	uplinkOutages   []timeRange
	refusingControl protocol.RelayID
	// failsLookup, when set, decides for each dial of the target whether it has no route.
	failsLookup func(at time.Duration) bool
	// handleProgress may be nil.
	handleProgress func(at time.Duration, progress SampleProgressed)

	sample    *Sample
	isRefused bool
	feeds     map[LinkID]*modelFeed
	// sentCounts has the batches that each relay has sent for the sample's key.
	sentCounts, dialCounts map[protocol.RelayID]uint32
}

type modelFeed struct {
	id    LinkID
	relay modelRelay
	// frameIndex is the last frame that the relay has sent or skipped.
	frameIndex int
	// request has the last ticket that the link has shown. isPaused is true while the feed waits for the next.
	request  LinkAction
	isPaused bool
}

// runWindow runs a fresh sample of 8 s on a stream that declares declaredRate.
func (m sampleModel) runWindow(declaredRate uint32, isPaired bool) *Sample {
	return m.runCustomWindow(window{duration: 8 * time.Second, meanMessages: 8, maxBatches: 64, isPaired: isPaired}, declaredRate)
}

func (m sampleModel) runCustomWindow(planned window, declaredRate uint32) *Sample {
	m.random, m.tickets.Controls = rand.New(rand.NewPCG(1, 2)), modelControls
	return m.runSample(&Sample{
		meter:  sampleMeter{funds: newBudget(testCapacity)},
		Target: &apiv1.RelayEndpoint{RelayId: uint32(scriptedTarget)}, Ticket: m.tickets, window: planned,
		timing: subscribercore.Timing{EpochLength: testEpochLength, Deadline: modelDeadline, DeclaredRate: declaredRate},
	})
}

func (m *sampleModel) runSample(sample *Sample) *Sample {
	m.sample, m.feeds, m.isRefused = sample, map[LinkID]*modelFeed{}, m.random.Float64() < m.target.refusalRate
	m.sentCounts, m.dialCounts = map[protocol.RelayID]uint32{}, map[protocol.RelayID]uint32{}
	tick := func() { m.executeActions(sample.Tick(m.getTime())) }
	for tick(); !sample.IsDone(); {
		m.runNextEvent(sample.GetWakeTime(), tick)
	}
	return sample
}

func (m *sampleModel) executeActions(actions []LinkAction) {
	for _, action := range actions {
		switch action.Kind {
		case ReportProgress:
			if progress := m.sample.TakeProgress(m.getTime()); m.handleProgress != nil {
				m.handleProgress(m.now, progress)
			}
		case LocateTarget:
			m.scheduleAt(m.now+modelRoundTrip, m.locateTarget)
		case CloseLink:
			delete(m.feeds, action.Link)
		case OpenLink:
			if m.feeds[action.Link] = (&modelFeed{id: action.Link, relay: m.control, request: action}); action.Relay == scriptedTarget {
				m.feeds[action.Link].relay = m.target
				if m.getEndpoint != nil && !isSameEndpoint(m.sample.Target, m.getEndpoint(m.now)) {
					m.feeds[action.Link].relay = m.formerTarget
				}
			}
			acceptedAt := m.now + 3*modelRoundTrip + m.feeds[action.Link].relay.handshakeDelay
			m.scheduleFeedEvent(m.feeds[action.Link], acceptedAt, func(feed *modelFeed) { m.acceptFeed(feed, action) })
		default:
			m.scheduleFeedEvent(m.feeds[action.Link], m.now+modelRoundTrip, func(feed *modelFeed) { m.answerRequest(feed, action) })
		}
	}
}

func (m *sampleModel) locateTarget() {
	current := m.sample.Target
	if m.getEndpoint != nil {
		current = m.getEndpoint(m.now)
	}
	if !m.ignoresLookups {
		m.executeActions(m.sample.SetEndpoint(m.getTime(), current))
	}
}

func (m *sampleModel) scheduleFeedEvent(feed *modelFeed, at time.Duration, run func(*modelFeed)) {
	m.scheduleAt(at, func() {
		if m.feeds[feed.id] != nil {
			run(feed)
		}
	})
}

func (m *sampleModel) sendEvent(feed *modelFeed, event subscribercore.LinkEvent) {
	m.executeActions(m.sample.Step(m.getTime(), feed.id, event))
}

func (m *sampleModel) closeFeed(feed *modelFeed) {
	delete(m.feeds, feed.id)
	m.sendEvent(feed, subscribercore.LinkEvent{Kind: subscribercore.LinkClosed})
}

func (m *sampleModel) acceptFeed(feed *modelFeed, request LinkAction) {
	if _, isLost := findRange(m.uplinkOutages, m.now); isLost || feed.relay.ignoresDials {
		return
	} else if request.Relay == m.refusingControl && m.countDial(request.Relay) > 1 {
		m.closeFeed(feed)
		return
	} else if request.Relay == scriptedTarget && m.failsLookup != nil && m.failsLookup(m.now) {
		m.sample.LacksRoute = true
		m.closeFeed(feed)
		return
	}
	if _, isDown := findRange(feed.relay.outages, m.now); isDown || m.isRefused && request.Relay == scriptedTarget {
		m.closeFeed(feed)
		return
	}
	if feed.relay.connectionTimeout > 0 {
		m.scheduleFeedEvent(feed, m.now+feed.relay.connectionTimeout, m.closeFeed)
	}
	for _, outage := range feed.relay.outages {
		if outage.start > m.now {
			m.scheduleFeedEvent(feed, outage.start, m.closeFeed)
		}
	}
	for _, stall := range feed.relay.stalls {
		for index, at := range []time.Duration{stall.start, stall.end} {
			if at > m.now {
				m.scheduleFeedEvent(feed, at, func(feed *modelFeed) {
					m.sendEvent(feed, subscribercore.LinkEvent{Kind: subscribercore.LinkStatus, IsStalled: index == 0})
				})
			}
		}
	}
	m.answerRequest(feed, request)
}

func (m *sampleModel) countDial(relay protocol.RelayID) uint32 {
	m.dialCounts[relay]++
	return m.dialCounts[relay]
}

func (m *sampleModel) answerRequest(feed *modelFeed, request LinkAction) {
	latest := feed.relay.findLatestFrame(m.stream, m.now)
	requested := sort.Search(latest+1, func(index int) bool { return m.stream.getHeader(index).GetHead() > request.Mode.After })
	switch request.Kind {
	case PingLink:
		if feed.relay.ignoresPings {
			return
		}
		m.sendEvent(feed, subscribercore.LinkEvent{Kind: subscribercore.LinkPong, Head: m.stream.getHeader(feed.frameIndex).GetHead()})
	case RenewLinkTicket:
		if feed.request = request; feed.isPaused {
			feed.isPaused = false
			m.scheduleFrame(feed)
		}
	case RepairLink:
		if feed.request.Ticket.GetBatchLimit() > 0 {
			m.closeFeed(feed)
			return
		}
		m.sendEvent(feed, subscribercore.LinkEvent{Kind: subscribercore.LinkRepairData, Header: m.stream.getHeader(requested)})
	default:
		if feed.frameIndex = latest; request.Mode.Start == subscribercore.StartAfter {
			feed.frameIndex = requested - 1
		}
		_, isStalled := findRange(feed.relay.stalls, m.now)
		m.sendEvent(feed, subscribercore.LinkEvent{
			Kind: subscribercore.LinkAck, Header: m.stream.getHeader(latest), After: m.stream.getHeader(feed.frameIndex).GetHead(), IsStalled: isStalled,
		})
		if request.Mode.Start != subscribercore.StartRepairOnly && (!feed.relay.isSilent || feed.relay.servesResumed && request.Mode.Start == subscribercore.StartAfter) {
			m.scheduleFrame(feed)
		}
	}
}

func (m *sampleModel) scheduleFrame(feed *modelFeed) {
	index := feed.frameIndex + 1
	header, at := m.stream.getHeader(index), feed.relay.getArrivalTime(m.stream, index)
	if header.MessageCount > 0 && m.random.Float64() < feed.relay.lateRate {
		at += feed.relay.lateDelay
	}
	m.scheduleFeedEvent(feed, max(at, m.now), func(feed *modelFeed) {
		relay, shown := feed.request.Relay, feed.request.Ticket
		if limit := ticket.GetBatchLimitAt(uint32(relay), shown.GetRelayId(), shown.GetBatchLimit()); limit > 0 && header.MessageCount > 0 {
			if feed.isPaused = m.sentCounts[relay] >= limit; feed.isPaused {
				return
			}
			m.sentCounts[relay]++
		}
		feed.frameIndex = index
		_, isSkipped := findRange(feed.relay.skips, m.stream.getPublishTime(index))
		if header.MessageCount == 0 || !isSkipped && (m.random.Float64() >= feed.relay.skipRate || m.now < feed.relay.skipsFrom) {
			m.sendEvent(feed, subscribercore.LinkEvent{Kind: subscribercore.LinkFrame, Header: header})
		} else if feed.relay.declaresSkips {
			m.sendEvent(feed, subscribercore.LinkEvent{Kind: subscribercore.LinkGap, After: header.Previous, Until: header.GetHead()})
		}
		m.scheduleFrame(feed)
	})
}
