package subscriber

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/internal/stream/relaylink"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// link is the connection that the core has asked for at one relay.
type link struct {
	*relaylink.Link
	relay    RelayID
	endpoint *apiv1.RelayEndpoint
	dialedAt time.Time
	// err explains the link's next fault, unless that is a timeout.
	err error
	// hasReplacedKey means that the link verifies frames with a publisher key that has since been replaced.
	hasReplacedKey bool
	// lastTicket is set if the service key was replaced after the relay left the route. That relay accepts no later ticket.
	lastTicket *apiv1.Ticket
}

func (s *Subscription) executeOnLinkLocked(action *subscribercore.Action) {
	switch target := s.links[action.Relay]; action.Kind {
	case subscribercore.ActionDial:
		s.links[action.Relay] = s.openLinkLocked(action.Relay, action.Mode, action.IsRedundant)
	case subscribercore.ActionClose:
		target.Close()
		delete(s.links, action.Relay)
		s.queue.resumed.Broadcast()
	case subscribercore.ActionSetMode:
		target.SetMode(action.Mode)
	case subscribercore.ActionSetRedundant:
		target.SetRedundant(action.IsRedundant)
	case subscribercore.ActionPing:
		s.stats.Pings++
		target.SendPing()
	case subscribercore.ActionRepair:
		if s.stats.RepairRequests++; s.getTicketLocked(action.Relay).GetBatchLimit() > 0 {
			s.showTicketLocked(s.grant.GetTicket())
		}
		target.RequestRepair(action.After, action.Until)
	case subscribercore.ActionReport:
		target.SendReport(s.newLossReportLocked(action.Service))
	case subscribercore.ActionFault:
		s.handleFaultLocked(target, action.Fault)
	}
}

func (s *Subscription) openLinkLocked(relay RelayID, mode subscribercore.Mode, isRedundant bool) *link {
	opened := &link{relay: relay, endpoint: s.grant.findRelay(relay), dialedAt: s.getTime()}
	if replaced := s.links[relay]; replaced != nil {
		opened.endpoint, opened.lastTicket = cmp.Or(opened.endpoint, replaced.endpoint), replaced.lastTicket
		replaced.Close()
		s.queue.resumed.Broadcast()
	} else if opened.endpoint == nil {
		opened.endpoint = findEndpoint(s.formerRelays, relay)
	}
	// The core closes every link before it ends, and the last event of each ends its handshake.
	handshake, endHandshake := context.WithCancel(context.Background())
	isPrimary := relay == s.stats.PrimaryRelay
	// Only the link's goroutine uses these.
	var handshakeStartedAt time.Time
	var dialed dialTarget
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		dialed = dialTarget{address, isPrimary}
		if err := s.waitForDialSlot(ctx, handshake, opened, dialed); err != nil {
			return nil, err
		}
		handshakeStartedAt = time.Now()
		socket, err := transport.ResolveDial(s.client.config.Dial)(ctx, network, address)
		if err == nil {
			s.handleLinkEvent(opened, subscribercore.LinkEvent{Kind: subscribercore.LinkConnected})
		}
		return socket, err
	}
	verifier := s.client.getVerifier(s.grant)
	verifier.AddLinks(1)
	var handleOffer func()
	if !s.isWatched && relay == s.stats.PrimaryRelay {
		handleOffer = s.queue.wake.notify
	}
	opened.Link = relaylink.Open(context.Background(), relaylink.Config{
		Dial: dial, Relay: opened.endpoint, UseWebSocket: s.request.UseWebSocket, IsRedundant: isRedundant,
		Network: s.grant.stream.Network, Key: s.key, Ticket: s.getTicketLocked(relay), Mode: mode, Verifier: verifier,
		AnswerProbe: func(nonce []byte) *apiv1.Receipt { return s.answerProbe(relay, nonce) },
		HandleRoute: s.handleRoute, HandleOffer: handleOffer, TrustsChains: true,
		HandleEvent: func(event subscribercore.LinkEvent) {
			if event.Kind == subscribercore.LinkAck && handshake.Err() == nil {
				s.client.dials.recordHandshake(dialed, handshakeStartedAt)
			}
			if event.Frame == nil {
				endHandshake()
			}
			if event.Kind == subscribercore.LinkClosed {
				verifier.AddLinks(-1)
			}
			s.handleLinkEvent(opened, event)
		},
	})
	return opened
}

// waitForDialSlot tells the core of the wait, so that it does not count toward the relay's timeouts. A wait behind
// handshakes that the relay leaves unanswered counts, like those handshakes.
func (s *Subscription) waitForDialSlot(ctx, handshake context.Context, source *link, target dialTarget) error {
	setQueued := func(isQueued bool) {
		if isQueued {
			s.handleLinkEvent(source, subscribercore.LinkEvent{Kind: subscribercore.LinkQueued})
		} else {
			s.handleLinkEvent(source, subscribercore.LinkEvent{Kind: subscribercore.LinkDequeued})
		}
	}
	if err := s.client.dials.acquireSlot(ctx, handshake, target, setQueued); err != nil {
		return err
	}
	if !target.isPrimary {
		if err := checkSpareDescriptors(); err != nil {
			setQueued(true) // The relay has not failed, so this must not count toward a gap.
			return err
		}
	}
	setQueued(false)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stats.Dials++
	return nil
}

// handleLinkEvent blocks while the queue is full, which passes the backpressure on to the relay. A dial's progress does not.
func (s *Subscription) handleLinkEvent(source *link, event subscribercore.LinkEvent) {
	processGate.acquireSlot()
	event.Frame = bytes.Clone(event.Frame)
	if s.lockWithSlot() {
		defer processGate.releaseSlot()
	}
	defer s.mutex.Unlock()
	if source == s.borrowed { // The caller is Next, which empties the queue after this read.
		s.isNextReading = false
		s.resumeLocked()
	}
	for s.queue.isPaused && event.Kind < subscribercore.LinkQueued && s.links[source.relay] == source {
		s.queue.resumed.Wait()
	}
	if s.links[source.relay] != source {
		return
	}
	switch {
	case event.Kind == subscribercore.LinkFrame && event.Header.MessageCount == 0:
		s.stats.Checkpoints++
	case event.Kind == subscribercore.LinkInvalid:
		s.stats.InvalidFrames++
	}
	source.err = event.Err
	if !event.Header.HasReplacedKey && !source.hasReplacedKey {
		s.advanceTicketLocked(event.Header)
	}
	s.stepLocked(subscribercore.Event{Kind: subscribercore.EventLink, Relay: source.relay, Link: event})
}

func (s *Subscription) handleFaultLocked(source *link, fault subscribercore.Fault) {
	cause := source.err
	source.err = nil
	s.logger.Debug("relay fault", "relay_id", source.relay, "fault", fault.String(), "error", cause)
	switch {
	case cause != nil:
		s.linkErr = fmt.Errorf("relay %d: %w", source.relay, cause)
	case fault == subscribercore.FaultDisconnected:
		s.linkErr = fmt.Errorf("relay %d did not answer in time", source.relay)
	default:
		return
	}
	refusal, isRefusal := errors.AsType[*relayclient.CloseError](cause)
	// While the issuer answers, it decides whether the ticket has expired. An auditor has no long ticket to show.
	if isRefusal && refusal.Code == apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED && s.renewal.err != nil {
		s.showTicketLocked(s.grant.GetLongTicket())
	}
	// When no relay serves the subscription, and none answers slowly, the likely cause is a new route, ticket key or publisher key.
	isLastResort, status := source.relay != s.stats.PrimaryRelay || len(s.grant.listRelays()) == 1, s.core.GetStatus()
	isRouteStale := isRefusal && refusal.Code == apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED &&
		(status != subscribercore.StatusLive || source.relay == s.stats.PrimaryRelay)
	isInvalid := fault != subscribercore.FaultDisconnected
	isUrgent := isRouteStale || isLastResort && (isInvalid || status == subscribercore.StatusUnreachable && !s.core.IsCongested())
	if isUrgent || isInvalid || isRefusal && mayGrantResolve(refusal.Code, source.relay == s.stats.PrimaryRelay && s.ticket.GetBestEffort()) {
		s.refreshGrantLocked(isUrgent)
	}
}

// mayGrantResolve is false for the refusals that only call for another relay. A best-effort ticket may get a position with room.
func mayGrantResolve(code apiv1.CloseCode, isBestEffortPrimary bool) bool {
	switch code {
	case apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED:
		return true
	case apiv1.CloseCode_CLOSE_CODE_OVERLOADED, apiv1.CloseCode_CLOSE_CODE_DISPLACED:
		return isBestEffortPrimary
	default:
		return false
	}
}
