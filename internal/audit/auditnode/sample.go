package auditnode

import (
	"context"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relaylink"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// sampleRun holds the connections of one audit.Sample.
type sampleRun struct {
	auditor    *auditor
	sample     *audit.Sample
	credential *credential
	verifier   *wire.Verifier
	clock      sampleClock
	links      map[audit.LinkID]sampleLink
	events     chan linkEvent
	// endpoints has the answers to audit.LocateTarget.
	endpoints chan *apiv1.RelayEndpoint
	sendEvent eventSender
	// pendingLookupCount counts the dials of the target that wait for a name server.
	pendingLookupCount atomic.Int32
}

type sampleLink struct {
	*relaylink.Link
	// ticket is the one that the link last showed. Its goroutine reads it.
	ticket *atomic.Pointer[apiv1.Ticket]
}

type linkEvent struct {
	subscribercore.LinkEvent
	link     audit.LinkID
	isTarget bool
}

// runSample returns when sample is done or ctx ends.
func (a *auditor) runSample(ctx context.Context, now time.Time, sample *audit.Sample, sendEvent eventSender) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	held := sample.Ticket.Credential.(*credential)
	a.meter.samples.Inc()
	a.meter.runningSamples.Inc()
	defer a.meter.runningSamples.Dec()
	if len(sample.Ticket.Controls) > 0 { // No downtime counts without a control.
		endMeasurement := a.delays.startMeasurement()
		defer func() {
			if endMeasurement() > time.Duration(sample.Stream.GetDeadlineMs())*time.Millisecond/delayDivisor {
				sample.DiscardDowntime()
			}
		}()
	}
	var isAnswered bool
	defer func() { a.recordSampleAnswer(isAnswered) }()
	run := &sampleRun{
		auditor: a, sample: sample, credential: held, clock: sampleClock{startTime: now, startedAt: time.Now(), latest: now},
		verifier: newVerifier(a.Client.NetworkID(), held.route, false),
		links:    map[audit.LinkID]sampleLink{}, events: make(chan linkEvent), endpoints: make(chan *apiv1.RelayEndpoint), sendEvent: sendEvent,
	}
	renewer := newTicketRenewer(held, ticket.NewStream(a.Client.NetworkID(), held.route), a.Key, a.epochLength)
	if renewer.renewals != nil {
		sample.Ticket.Series = renewer.signChain(a.View.Now())
	}
	for run.executeActions(ctx, sample.Tick(now)); !sample.IsDone(); {
		select {
		case event := <-run.events:
			isAnswered = isAnswered || event.Kind == subscribercore.LinkAck
			if event.isTarget && isMissingRoute(event.Err) {
				sample.LacksRoute = true
			} else if event.isTarget && isLocalDialError(event.Err) {
				run.executeActions(ctx, sample.EndEarly(run.clock.advanceTime(sample.GetWakeTime())))
				continue
			}
			run.executeActions(ctx, sample.Step(run.clock.advanceTime(sample.GetWakeTime()), event.link, event.LinkEvent))
		case endpoint := <-run.endpoints:
			run.executeActions(ctx, sample.SetEndpoint(run.clock.advanceTime(sample.GetWakeTime()), endpoint))
		case <-renewer.renewals:
			run.executeActions(ctx, sample.ReplaceTickets(renewer.signRenewal(a.View.Now())))
		case <-newWakeTimer(run.clock.latest, sample.GetWakeTime()):
			run.executeActions(ctx, sample.Tick(run.clock.advanceTime(sample.GetWakeTime())))
		case <-ctx.Done():
			return
		}
	}
}

// newVerifier accepts the previous publisher key only from the target. That key may have leaked, and a control could
// then forge frames that the target lacks.
func newVerifier(network protocol.NetworkID, route *apiv1.StreamRoute, isControl bool) *wire.Verifier {
	if isControl {
		return wire.NewRouteVerifier(network, route).WithoutFormerKeys()
	}
	return wire.NewRouteVerifier(network, route)
}

func (r *sampleRun) executeActions(ctx context.Context, actions []audit.LinkAction) {
	for _, action := range actions {
		switch action.Kind {
		case audit.OpenLink:
			r.links[action.Link] = r.openLink(ctx, action)
		case audit.RenewLinkTicket:
			r.links[action.Link].ticket.Store(action.Ticket)
			r.links[action.Link].RenewTicket(action.Ticket)
			r.auditor.meter.addMessages(kindSubscription, 1)
			continue
		case audit.ReportProgress:
			r.sendEvent(ctx, r.sample.TakeProgress(r.clock.latest))
			continue
		case audit.LocateTarget:
			go r.locateTarget(ctx, protocol.RelayID(r.sample.Target.GetRelayId()))
			continue
		case audit.SetLinkMode:
			r.links[action.Link].SetMode(action.Mode)
		case audit.PingLink:
			r.links[action.Link].SendPing()
		case audit.RepairLink:
			r.links[action.Link].RequestRepair(action.Mode.After, action.Mode.After+1)
		case audit.CloseLink:
			if uint32(action.Relay) == r.sample.Target.GetRelayId() && r.pendingLookupCount.Load() > 0 { // The sample's timeout preceded the resolver's.
				r.sample.LacksRoute = true
			}
			r.links[action.Link].Close()
			delete(r.links, action.Link)
			continue
		}
		r.auditor.meter.addMessages(kindSubscription, 2)
	}
}

func (r *sampleRun) locateTarget(ctx context.Context, relay protocol.RelayID) {
	record, err := r.auditor.Client.GetRelay(ctx, relay)
	if err != nil {
		return // The Core then compares the endpoint with its next target.
	}
	select {
	case r.endpoints <- &apiv1.RelayEndpoint{RelayId: record.GetId(), NodeKey: record.GetNodeKey(), Address: record.GetAddress(), WebsocketUrl: record.GetWebsocketUrl()}:
	case <-ctx.Done():
	}
}

func (r *sampleRun) openLink(ctx context.Context, action audit.LinkAction) sampleLink {
	relay, verifier, network := r.sample.Target, r.verifier, r.auditor.Client.NetworkID()
	for _, control := range r.credential.route.GetRelays() {
		if control.GetRelayId() == uint32(action.Relay) {
			relay, verifier = control, newVerifier(network, r.credential.route, true)
		}
	}
	isTarget, useWebSocket := relay == r.sample.Target, r.sample.UseWebSocket && relay.GetWebsocketUrl() != ""
	// Only the link's goroutine uses receipt. An auditor that left probes unanswered would reveal itself.
	receipt, openedAt := &apiv1.Receipt{RelayId: relay.GetRelayId(), Websocket: useWebSocket}, time.Now()
	limiter := newFrameLimiter(r.clock.latest.Add(-max(r.auditor.epochLength/4, time.Minute)))
	if isTarget {
		ctx = transport.CountPendingLookups(ctx, &r.pendingLookupCount)
	}
	opened := sampleLink{ticket: new(atomic.Pointer[apiv1.Ticket])}
	opened.ticket.Store(action.Ticket)
	opened.Link = relaylink.Open(ctx, relaylink.Config{
		Dial: r.auditor.AuditDial, Relay: relay, UseWebSocket: useWebSocket, Network: network,
		Key: r.credential.key, Ticket: action.Ticket, Mode: action.Mode, Verifier: verifier,
		HandleEvent: func(event subscribercore.LinkEvent) {
			receipt.Head = max(receipt.Head, uint64(event.Header.GetHead()))
			if event.Kind == subscribercore.LinkFrame && event.Header.MessageCount > 0 {
				receipt.ReceivedCount++
				r.auditor.meter.addMessages(kindDelivery, event.Header.MessageCount)
			}
			event.Frame = nil
			select {
			case r.events <- linkEvent{event, action.Link, isTarget}:
			case <-ctx.Done():
			}
			limiter.waitAfterFrame(ctx, event)
		},
		AnswerProbe: func(nonce []byte) *apiv1.Receipt {
			limiter.waitAfterFrame(ctx, subscribercore.LinkEvent{})
			receipt.Ticket = opened.ticket.Load()
			receipt.Nonce, receipt.SignedAtMs, receipt.SubscriptionAgeMs = nonce, r.auditor.View.Now().UnixMilli(), time.Since(openedAt).Milliseconds()
			ticket.NewStream(network, r.credential.route).SignReceipt(r.credential.key, receipt)
			return receipt
		},
	})
	return opened
}
