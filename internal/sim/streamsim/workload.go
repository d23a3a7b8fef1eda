package streamsim

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
)

const (
	stepCount          = 60
	maxSubscriberCount = 4
	// settlingTime covers a renumbering for a subscriber's cursor, and the search of every relay.
	settlingTime = 15 * time.Second
)

// drawRoute returns 3 to 5 relays. Only AnyLiars allows a majority of liars.
func (w *world) drawRoute() []protocol.RelayID {
	for {
		var route []protocol.RelayID
		liarCount := 0
		order, size := w.random.Perm(relayCount), 3+w.random.IntN(3)
		if w.Profile == LastValues {
			size = 5
		}
		for _, index := range order[:size] {
			if route = append(route, w.relays[index].id); w.relays[index].isLiar {
				liarCount++
			}
		}
		if w.Profile.hasAnyLiars() || 2*liarCount < len(route) {
			return route
		}
	}
}

func (w *world) runWorkload() {
	w.startPublisher(0)
	w.advanceTime(2 * time.Second)
	w.addSubscriber()
	for range stepCount {
		w.advanceTime(w.drawDuration([]time.Duration{100 * time.Millisecond, time.Second, 4 * time.Second}[w.random.IntN(3)]))
		for index := range w.hosts {
			if running := w.hosts[index].publisher; running != nil && w.isOneIn(2) {
				running.publishMessage()
			}
		}
		switch w.Profile {
		case Clean:
			w.injectCleanEvent()
		case Overlaps:
			w.injectOverlapEvent()
		case LastValues:
			w.injectValueEvent()
		case Successions:
			w.injectSuccessionEvent()
		default:
			w.injectFault()
		}
	}
	w.endFaults()
}

func (w *world) injectFault() {
	l, hostIndex, target := &w.ledger, w.random.IntN(hostCount), w.relays[w.random.IntN(relayCount)]
	running := w.hosts[hostIndex].publisher
	switch choice := w.random.IntN(48); {
	case choice < 8 && running == nil:
		w.startPublisher(hostIndex)
	case choice < 3:
		running.endRun()
	case choice < 5:
		w.trace("run %d crashes", running.id)
		running.exit()
	case choice < 8:
	case choice < 12:
		w.drawPartition(2)
	case choice < 14:
		w.drawPartition(1)
	case choice < 17:
		l.isDown = !l.isDown && w.isOneIn(2)
		w.trace("ledger: down is %t", l.isDown)
	case choice < 21:
		target.isDown = !target.isDown && w.isOneIn(2)
		target.forgetStream()
		w.trace("relay %d restarts, down is %t", target.id, target.isDown)
	case choice < 26:
		w.changeSubscribers()
	case choice == 26 && w.isOneIn(2):
		w.restoreLedger()
	case l.isDown || l.isClosed:
	case choice < 30:
		w.moveStream(w.drawRoute())
	case choice == 30:
		w.replaceKey()
	case choice == 31 && w.isOneIn(4):
		w.closeStream()
	case choice == 32:
		w.declareDeadRuns()
	}
}

// injectOverlapEvent cuts off a running publisher with most of its relays, and starts others and subscribers on the ledger's side.
func (w *world) injectOverlapEvent() {
	hostIndex := w.random.IntN(hostCount)
	selected := &w.hosts[hostIndex]
	switch choice := w.random.IntN(12); {
	case choice < 4 && selected.publisher == nil:
		selected.side = 0
		w.startPublisher(hostIndex)
	case choice < 2 && selected.side == 0 && !w.ledger.isDown:
		selected.side = 1
		for index, id := range w.ledger.relays {
			w.relays[id-1].side = min(index, 1)
		}
		w.trace("run %d is cut off", selected.publisher.id)
		w.moveStream(w.drawRoute())
	case choice == 2:
		selected.publisher.endRun()
	case choice == 4:
		if w.ledger.isDown {
			w.ledger.sealsResumeAt = w.now.Add(w.drawDuration(2 * maxOffline))
		}
		w.ledger.isDown = !w.ledger.isDown && w.isOneIn(2)
		w.trace("ledger: down is %t", w.ledger.isDown)
	case choice > 8:
		w.addSubscriber()
	}
}

// injectCleanEvent keeps a majority of each route honest, running and connected, and one publisher at a time.
func (w *world) injectCleanEvent() {
	l, running := &w.ledger, w.hosts[0].publisher
	isEnding := running != nil && !running.endedAt.IsZero()
	switch choice := w.random.IntN(24); {
	case choice < 8 && running == nil && !l.isDown:
		w.advanceTime(pollInterval)
		w.startPublisher(0)
		w.advanceTime(4 * time.Second) // An outage in the start would make the run provisional.
	case choice < 2 && running != nil:
		running.endRun()
	case choice < 8:
	case choice < 10:
		l.isDown = !l.isDown && w.isOneIn(2)
		w.trace("ledger: down is %t", l.isDown)
	case choice < 13:
		w.restartOneRelay()
	case choice < 16 && running != nil && !isEnding:
		w.changeSubscribers()
	case l.isDown || l.isClosed:
	case choice < 18 && running != nil && !isEnding:
		w.moveStream(w.drawRoute())
		w.advanceTime(w.drawDuration(pollInterval))
		w.changeSubscribers() // Every relay of the new route may be empty.
		w.advanceTime(4 * time.Second)
	case choice == 18:
		w.replaceKey()
		w.advanceTime(pollInterval / 2)
		if running != nil {
			running.publishMessage()
		}
		w.advanceTime(2 * time.Second)
	case choice == 19 && w.isOneIn(4):
		w.closeStream()
		w.advanceTime(2 * time.Second)
	}
}

// restartOneRelay leaves an honest majority that has never restarted, by choosing the same relay in a route of five.
func (w *world) restartOneRelay() {
	route := w.ledger.relays
	if liarCount := len(slices.DeleteFunc(slices.Clone(route), func(id protocol.RelayID) bool { return !w.relays[id-1].isLiar })); 2*(liarCount+1) < len(route) {
		w.relays[route[0]-1].forgetStream()
		w.trace("relay %d restarts", route[0])
	}
}

func (w *world) drawPartition(sideCount int) {
	var sides []int
	drawSide := func() int {
		sides = append(sides, w.random.IntN(sideCount))
		return sides[len(sides)-1]
	}
	for index := range w.hosts {
		w.hosts[index].side = drawSide()
	}
	for _, moved := range w.relays {
		moved.side = drawSide()
	}
	for _, moved := range w.subscribers {
		moved.side = drawSide()
	}
	w.trace("sides of the hosts, relays and subscribers: %v", sides)
}

func (w *world) changeSubscribers() {
	if len(w.subscribers) < maxSubscriberCount && !w.ledger.isClosed && !w.isOneIn(3) {
		w.addSubscriber()
	} else {
		w.subscribers[w.random.IntN(len(w.subscribers))].resume()
	}
}

func (w *world) moveStream(route []protocol.RelayID) {
	w.changeLedger()
	w.ledger.relays = route
	w.trace("ledger: relays are %v", route)
}

func (w *world) closeStream() {
	w.changeLedger()
	w.ledger.isClosed = true
	w.trace("ledger: closed")
}

// declareDeadRuns is what an honest sponsor does once no process is left.
func (w *world) declareDeadRuns() {
	if !slices.ContainsFunc(w.hosts[:], func(h host) bool { return h.publisher != nil }) {
		runlog.StopRuns(w.changeLedger(), w.ledger.log.Generation)
		w.trace("ledger: every run is dead")
	}
}

// endFaults heals everything, and publishes until each subscriber has had time to catch up.
func (w *world) endFaults() {
	w.drawPartition(1)
	for _, healed := range w.relays {
		healed.isDown = false
	}
	w.ledger.isDown, w.record.isHealed = false, true
	w.advanceTime(2*maxOffline + time.Second) // Every delayed answer of the ledger has arrived.
	w.record.healedAt = w.now
	for range 6 {
		running := w.ensurePublisher()
		w.advanceTime(settlingTime)
		if running != nil {
			running.publishMessage()
		}
		w.advanceTime(5 * time.Second)
		if _, err := w.checkRecord(); err == nil {
			return
		}
	}
}

// ensurePublisher replaces a publisher whose Flush has failed for good, as an application does.
func (w *world) ensurePublisher() *publisher {
	for index := range w.hosts {
		if running := w.hosts[index].publisher; running != nil && running.endedAt.IsZero() && !running.hasFailed {
			return running
		} else if running != nil {
			running.endRun()
			w.advanceTime(closeTimeout + time.Second)
		}
	}
	return w.startPublisher(0)
}
