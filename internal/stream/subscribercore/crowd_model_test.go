package subscribercore

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	crowdSize = 100
	// crowdRelayCount is the largest route.
	crowdRelayCount = 64
	// exchangePackets is a frame and its TCP acknowledgement, or a FIN and its answer.
	exchangePackets = 2
)

// handshakePackets has the packets of each flight of a handshake before the SubscribeAck.
var handshakePackets = []int{1, 1, 3, 3, 2}

// crowd runs separate subscriptions of one stream, whose TCP connections to honest relays share one FIFO queue.
type crowd struct {
	*model
	// packetRate is the queue's rate in packets a second for each device. A packet that would wait beyond maxQueueDelay is dropped.
	packetRate    float64
	maxQueueDelay time.Duration
	idleAt        time.Time
	devices       []*device
	dialCount     int
	relayCount    int
	// hasFullPackets means that frames save nothing by sharing a segment.
	hasFullPackets bool
	// fanOutTime is the time over which a frame reaches the devices in turn.
	fanOutTime time.Duration
	// budget, unless nil, makes the devices the subscriptions of one client.
	budget *RecoveryBudget
	// recordsVector keeps the steps, and uses only the randomness and events of a vector.
	recordsVector bool
}

type device struct {
	crowd       *crowd
	core        *Subscription
	timerAt     time.Time
	connections map[protocol.RelayID]*crowdConnection
	liveFeeds   []*crowdConnection
	actions     []Action
}

type crowdConnection struct {
	device                    *device
	relay                     protocol.RelayID
	isClosed, hasReachedRelay bool
	// The requests that the driver queues until the link is open.
	isOpen   bool
	requests []Action
	// roundTrip is TCP's estimate. upstream and downstream are the last segments.
	roundTrip            time.Duration
	upstream, downstream *segment
}

type segment struct {
	// connection is nil for a datagram or a FIN.
	connection  *crowdConnection
	packetCount int
	isTaken     bool
	deliveries  []func()
}

func (s *segment) isCancelled() bool { return s.connection != nil && s.connection.isClosed }

func newCrowd(t *testing.T, seed uint64, packetRate float64, maxQueueDelay time.Duration) *crowd {
	c := &crowd{model: newModel(t, seed, 0), packetRate: packetRate, maxQueueDelay: maxQueueDelay, relayCount: crowdRelayCount}
	c.handleFrame = func(header wire.Header) {
		for _, index := range c.random.Perm(len(c.devices)) {
			for _, connection := range c.devices[index].liveFeeds {
				event := LinkEvent{Kind: LinkFrame, Header: header, Frame: c.frame}
				if delay := c.fanOutTime * time.Duration(index) / time.Duration(len(c.devices)); delay > 0 {
					c.schedule(c.now.Add(delay.Truncate(time.Microsecond)), func() { connection.sendEvent(event) })
				} else {
					connection.sendEvent(event)
				}
			}
		}
	}
	return c
}

// roundTime rounds up to the microseconds of a vector.
func (c *crowd) roundTime(at time.Time) time.Time {
	if c.recordsVector {
		return at.Add(time.Microsecond).Truncate(time.Microsecond)
	}
	return at
}

// transmit repeats a dropped segment after timeout, which doubles.
func (c *crowd) transmit(sent *segment, timeout time.Duration) {
	switch c.idleAt = getLatest(c.idleAt, c.now); {
	case sent.isCancelled():
	case c.idleAt.Sub(c.now) > c.maxQueueDelay:
		c.schedule(c.roundTime(c.now.Add(timeout+time.Duration(c.random.Int64N(int64(timeout/8))))), func() { c.transmit(sent, 2*timeout) })
	default:
		sent.isTaken, c.idleAt = true, c.idleAt.Add(time.Duration(float64(sent.packetCount)/c.packetRate/crowdSize*float64(time.Second)))
		c.schedule(c.roundTime(c.idleAt.Add(oneWayDelay)), func() {
			for _, deliver := range sent.deliveries {
				if !sent.isCancelled() {
					deliver()
				}
			}
		})
	}
}

// addDevice takes a grant through the queue, and subscribes.
func (c *crowd) addDevice() {
	config := Config{Random: c.random.Float64, Budget: c.budget}
	if c.recordsVector {
		config.Random = func() float64 { return vectorRandom }
	}
	added := &device{crowd: c, core: NewSubscription(config), connections: map[protocol.RelayID]*crowdConnection{}}
	c.devices = append(c.devices, added)
	route := c.route
	for _, index := range c.random.Perm(c.relayCount) {
		route.Relays = append(route.Relays, protocol.RelayID(index+1))
	}
	c.transmit(&segment{packetCount: exchangePackets, deliveries: []func(){func() {
		added.step(Event{Kind: EventRoute, Route: &route})
	}}}, time.Second)
}

// publishFor publishes at random times with meanInterval.
func (c *crowd) publishFor(duration, meanInterval time.Duration) {
	for end := c.now.Add(duration); c.now.Before(end); {
		c.publishBatches(1, min(time.Duration(c.random.ExpFloat64()*float64(meanInterval)), end.Sub(c.now)))
	}
}

func (d *device) step(event Event) {
	c := d.crowd
	actions := d.core.Step(c.now, event)
	if c.recordsVector {
		c.steps = append(c.steps, step{
			at: c.now, wakeAt: d.core.GetWakeTime(), event: event, actions: slices.Clone(actions), status: d.core.GetStatus(), subscriptionIndex: slices.Index(c.devices, d),
		})
	}
	for _, action := range actions {
		switch connection := d.connections[action.Relay]; action.Kind {
		case ActionDial:
			c.dialCount++
			d.connections[action.Relay] = &crowdConnection{device: d, relay: action.Relay, roundTrip: time.Second}
			d.connections[action.Relay].continueHandshake(0, action)
		case ActionClose:
			connection.isClosed = true
			connection.stopFeed()
			if connection.hasReachedRelay {
				c.transmit(&segment{packetCount: exchangePackets}, time.Hour)
			}
		case ActionSetMode, ActionPing, ActionRepair:
			connection.requests = append(connection.requests, action)
			connection.sendRequests()
		case ActionStart, ActionDeliver, ActionGap:
			d.actions = append(d.actions, action)
		}
	}
	if wakeAt := d.core.GetWakeTime(); !d.timerAt.After(c.now) || wakeAt.Before(d.timerAt) {
		d.timerAt = wakeAt
		c.schedule(wakeAt, func() {
			if d.timerAt.Equal(wakeAt) {
				d.step(Event{Kind: EventTick})
			}
		})
	}
}

// sendSegment adds to the direction's last segment while the queue has not taken that, as TCP does.
func (n *crowdConnection) sendSegment(direction **segment, packetCount int, deliver func()) {
	c := n.device.crowd
	if sent := *direction; sent != nil && !sent.isTaken {
		if sent.deliveries = append(sent.deliveries, deliver); c.hasFullPackets {
			sent.packetCount += packetCount
		}
		return
	}
	sent := &segment{packetCount: packetCount, connection: n, deliveries: []func(){func() {
		n.hasReachedRelay, n.roundTrip = true, 2*(oneWayDelay+max(c.idleAt.Sub(c.now), 0))
	}, deliver}}
	*direction = sent
	c.schedule(c.now, func() { c.transmit(sent, n.roundTrip+200*time.Millisecond) })
}

func (n *crowdConnection) continueHandshake(flightIndex int, dial Action) {
	if flightIndex == 2 && !n.device.crowd.recordsVector {
		n.device.step(Event{Kind: EventLink, Relay: n.relay, Link: LinkEvent{Kind: LinkConnected}})
	}
	if flightIndex == len(handshakePackets) {
		n.handleRequest(dial)
		return
	}
	n.sendSegment(&n.upstream, handshakePackets[flightIndex], func() { n.continueHandshake(flightIndex+1, dial) })
}

func (n *crowdConnection) sendRequests() {
	for ; n.isOpen && len(n.requests) > 0; n.requests = n.requests[1:] {
		request := n.requests[0]
		n.sendSegment(&n.upstream, 1, func() { n.handleRequest(request) })
	}
}

func (n *crowdConnection) sendEvent(event LinkEvent) {
	n.sendSegment(&n.downstream, exchangePackets, func() {
		n.isOpen = true
		n.sendRequests()
		n.device.step(Event{Kind: EventLink, Relay: n.relay, Link: event})
	})
}

func (n *crowdConnection) stopFeed() {
	n.device.liveFeeds = slices.DeleteFunc(n.device.liveFeeds, func(feed *crowdConnection) bool { return feed == n })
}

func (n *crowdConnection) handleRequest(request Action) {
	c := n.device.crowd
	switch request.Kind {
	case ActionPing:
		n.sendEvent(LinkEvent{Kind: LinkPong, Head: c.getHead()})
	case ActionRepair:
		for _, header := range c.listBatches(request.After, request.Until) {
			n.sendEvent(LinkEvent{Kind: LinkRepairData, Header: header, Frame: c.frame})
		}
		n.sendEvent(LinkEvent{Kind: LinkRepairEnd, Head: c.getHead()})
	default:
		after := c.getHead()
		if request.Mode.Start == StartAfter {
			after = request.Mode.After
		}
		n.sendEvent(LinkEvent{Kind: LinkAck, Header: c.latest, After: after})
		if n.stopFeed(); request.Mode.Start == StartRepairOnly {
			return
		}
		n.device.liveFeeds = append(n.device.liveFeeds, n)
		for _, header := range c.listBatches(after, math.MaxInt64) {
			n.sendEvent(LinkEvent{Kind: LinkFrame, Header: header, Frame: c.frame})
		}
	}
}
