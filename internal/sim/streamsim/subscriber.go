package streamsim

import (
	"cmp"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// subscriber is one consumer, which may resume with a new subscribercore.Subscription.
type subscriber struct {
	*world
	index int
	side  int
	core  *subscribercore.Subscription
	timer timer
	view  view
	links [relayCount]*feed
	// firstPosition selects the primary.
	firstPosition int
	// highestGeneration is that of any frame before the start.
	highestGeneration wire.Generation
	// provisionalGenerations has those of the frames so far, for the planted bugs.
	provisionalGenerations map[wire.Generation]bool
	consumer               consumer
}

func (w *world) addSubscriber() {
	added := &subscriber{world: w, index: len(w.subscribers), firstPosition: w.random.IntN(relayCount), provisionalGenerations: map[wire.Generation]bool{}}
	w.subscribers = append(w.subscribers, added)
	mode := subscribercore.Mode{Start: subscribercore.StartNew}
	if added.consumer.isLatest = w.isOneIn(4); added.consumer.isLatest {
		mode.Start, added.consumer.lostLatest = subscribercore.StartLatest, w.findLostLatest()
	}
	added.subscribe(mode)
}

// subscribe needs a grant, which an issuer gives from its own view while the ledger is down.
func (s *subscriber) subscribe(mode subscribercore.Mode) {
	for _, link := range s.links {
		if link != nil {
			link.isClosed = true
		}
	}
	s.links, s.view = [relayCount]*feed{}, view{}
	s.core = subscribercore.NewSubscription(subscribercore.Config{Mode: mode, HasLiveBackup: s.isOneIn(4), Random: s.random.Float64})
	s.applyGrant()
}

func (s *subscriber) resume() {
	if last := s.consumer.lastDelivered; last != 0 && s.consumer.endedAt.IsZero() && !s.ledger.isClosed {
		s.trace("subscriber %d resumes after %s", s.index, formatSequence(last))
		s.subscribe(subscribercore.Mode{Start: subscribercore.StartAfter, After: last})
	}
}

func (s *subscriber) poll() {
	if s.side == 0 && s.consumer.endedAt.IsZero() && s.view.version != s.ledger.version {
		s.applyGrant()
	}
	for _, link := range s.links {
		if link != nil && link.isBroken() {
			link.receive(subscribercore.LinkEvent{Kind: subscribercore.LinkClosed})
		}
	}
}

func (s *subscriber) applyGrant() {
	previous, next := s.view, s.ledger.view
	hasNewKey := previous.log != nil && previous.keyIndex != next.keyIndex
	if s.view = next; previous.log != nil && !hasNewKey && !previous.isClosed && !next.isClosed && slices.Equal(previous.relays, next.relays) {
		return
	}
	first := s.firstPosition % len(next.relays)
	route := &subscribercore.Route{
		Timing: subscribercore.Timing{EpochLength: epochLength, Deadline: deadline},
		Relays: slices.Concat(next.relays[first:], next.relays[:first]), HasNewKeys: hasNewKey, HasNewPublisherKey: hasNewKey,
	}
	if status := runlog.GetStatus(next.log); !next.isClosed {
		route.RestoredGeneration = wire.Generation(status.GetRestoredGeneration())
		if int64(s.ledger.time) >= status.GetOverlapEndMs() && s.Bug != OverlapNeverEnds {
			route.OverlapEndedGeneration = wire.Generation(status.GetOverlapGeneration())
		}
	}
	if s.Bug == OverlapEndsWithTheRun && runlog.IsFinished(runlog.GetLastRun(next.log)) {
		route.OverlapEndedGeneration = wire.Generation(next.log.Generation)
	}
	if last := runlog.GetLastRun(next.log); next.isClosed {
		route.LastRun = &subscribercore.LastRun{
			RunID: wire.RunID(last.GetId()), HasEnd: last == nil || last.End != nil,
			LastSequence: protocol.Sequence(last.GetEnd().GetLastSequence()), UncertainBefore: wire.Generation(last.GetEnd().GetUncertainBefore()),
		}
		if !previous.isClosed {
			s.consumer.closedAt = s.now
		}
		if !route.LastRun.HasEnd && s.Bug == ClosureIgnoresUnended {
			route.LastRun.HasEnd, route.LastRun.LastSequence = true, s.core.GetHead()
		}
	}
	s.step(subscribercore.Event{Kind: subscribercore.EventRoute, Route: route})
}

func (s *subscriber) step(event subscribercore.Event) {
	core := s.core
	for _, action := range slices.Clone(core.Step(s.now, event)) {
		s.executeAction(action)
	}
	s.timer.set(s.world, core.GetWakeTime(), func() { s.step(subscribercore.Event{Kind: subscribercore.EventTick}) })
}

func (s *subscriber) executeAction(action subscribercore.Action) {
	sendRequest := func(handle func(*feed)) {
		link := s.links[action.Relay-1]
		link.send(&link.toRelay, func() { handle(link) })
	}
	switch action.Kind {
	case subscribercore.ActionDial:
		s.dialRelay(s.relays[action.Relay-1])
		fallthrough
	case subscribercore.ActionSetMode:
		sendRequest(func(link *feed) { link.setMode(action.Mode) })
	case subscribercore.ActionClose:
		s.links[action.Relay-1].isClosed, s.links[action.Relay-1] = true, nil
	case subscribercore.ActionPing:
		sendRequest(func(link *feed) {
			link.sendEvent(subscribercore.LinkEvent{Kind: subscribercore.LinkPong, Head: link.relay.log.GetHead()})
		})
	case subscribercore.ActionRepair:
		sendRequest(func(link *feed) { link.sendRepair(action.After, action.Until) })
	case subscribercore.ActionGap:
		if generation := wire.GetGeneration(action.Until); s.Bug == ShortProvisionalGap && action.Until == generation.GetLastSequence() && s.provisionalGenerations[generation] {
			action.Until = generation.GetFirstSequence() - 1
		}
		if s.Bug == GapFromProvisionalHead && action.After == 0 && s.provisionalGenerations[wire.GetGeneration(action.Until)] {
			action.After = s.core.GetHead()
		}
		fallthrough
	default:
		if s.recordAction(action); s.Bug == DeliverTwice && action.Kind == subscribercore.ActionDeliver {
			s.recordAction(action)
		}
	}
}

func (s *subscriber) dialRelay(target *relay) {
	if replaced := s.links[target.id-1]; replaced != nil {
		replaced.isClosed = true
	}
	link, keys, hasEnded := &feed{connection: target.accept(&s.side)}, s.view, false
	link.receive = func(event subscribercore.LinkEvent) {
		if hasEnded || s.links[target.id-1] != link {
			return
		}
		hasEnded = event.Kind == subscribercore.LinkClosed
		s.verifyEvent(keys, &event)
		s.step(subscribercore.Event{Kind: subscribercore.EventLink, Relay: target.id, Link: event})
	}
	s.links[target.id-1] = link
}

// verifyEvent does what package relaylink does with the keys that a link had at its dial.
func (s *subscriber) verifyEvent(keys view, event *subscribercore.LinkEvent) {
	header := &event.Header
	switch {
	case header.RunID == 0 || s.verifyHeader(keys, header):
	case event.Frame != nil:
		*event = subscribercore.LinkEvent{Kind: subscribercore.LinkInvalid}
	default:
		event.Header, event.HasInvalidProof = wire.Header{}, true
	}
	if event.RecordedEnd != nil && !s.verifyHeader(keys, event.RecordedEnd) {
		event.RecordedEnd = nil
	}
	if s.Bug == StaleLatest && s.consumer.isLatest && s.consumer.startedAt.IsZero() && header.RunID != 0 {
		*header = decodeHeader(s.record.frames[0])
	}
	if s.consumer.startedAt.IsZero() {
		s.highestGeneration = max(s.highestGeneration, header.GetRun().Generation, cmp.Or(event.RecordedEnd, header).GetRun().Generation)
	}
	if header.IsProvisional {
		s.provisionalGenerations[header.GetRun().Generation] = true
	}
	header.IsOverlapping = header.IsOverlapping && s.Bug != IgnoredOverlap
	header.IsProvisional = header.IsProvisional && s.Bug != IgnoredProvisional
	if s.Bug == IgnoredUncertainty {
		header.UncertainBefore = 0
	}
}
