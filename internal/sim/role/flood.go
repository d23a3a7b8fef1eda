package role

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

const (
	// floodCapacityRatio is the multiple of a target's capacity that the cartel attempts with each kind of ticket.
	floodCapacityRatio = 1.25
	// idleConnectionCount exceeds the incomplete handshakes that a relay keeps.
	idleConnectionCount = 1000
	// repairingSubscriptionRatio is the share, as 1 in n, of the flood's subscriptions that request the whole history.
	repairingSubscriptionRatio = 4
)

// flood is one cartel member's share of the load on one flag target, which is a relay of this run.
type flood struct {
	*cartelMember
	target *apiv1.AuditTarget
	// free holds subscribers' tickets. covert holds audit tickets, whose traffic counts toward the audit budget.
	free, covert *ticketSource
}

func (m *cartelMember) floodTargets(ctx context.Context) {
	certificate, err := transport.NewCertificate(m.nodeKey)
	if err != nil {
		m.env.recorder.AddProblem("run: the cartel has no certificate: %v", err)
		return
	}
	free := newTicketSource(m.env, m.env.process.Site)
	covert := new(*free)
	covert.dial, covert.issuers = m.env.newCovertDialer(netfault.OriginRelayAudit), issuerclient.NewPool(m.env.newAuditorDialer(), certificate)
	defer free.issuers.Close()
	defer covert.issuers.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	getShare := func(totalCount float64) int {
		return int(math.Ceil(totalCount / float64(m.env.plan.Scenario.CountCartelRelays())))
	}
	repeatAttempt := func(attempt func(context.Context)) {
		tasks.Go(func() {
			for retry.Sleep(ctx, rand.N(m.env.plan.GetEpochLength()/4)) == nil {
				attempt(ctx)
			}
		})
	}
	subscriptionCount := getShare(floodCapacityRatio * float64(m.env.plan.Scenario.Relays.Capacity))
	for _, target := range m.directory.listFlagTargets(ctx) {
		attack := &flood{cartelMember: m, target: target, free: free, covert: covert}
		for range subscriptionCount {
			holder := free.newFreeHolder(m.env.plan.GetStream(protocol.StreamID(target.Streams[rand.IntN(len(target.Streams))].StreamId)))
			repeatAttempt(func(ctx context.Context) {
				if holder.grant != nil && holder.getRenewalDelay() > 0 || holder.renewTicket(ctx) == nil {
					attack.holdSubscription(ctx, holder)
				}
			})
		}
		for range getShare(idleConnectionCount) {
			repeatAttempt(attack.holdIdleConnection)
		}
		repeatAttempt(func(ctx context.Context) { attack.holdAuditSubscriptions(ctx, subscriptionCount) })
	}
}

// holdSubscription reads until the target closes the connection.
func (f *flood) holdSubscription(ctx context.Context, holder *ticketHolder) {
	connection, err := holder.openSubscription(ctx, f.target.Relay, &apiv1.Subscribe{})
	if err != nil {
		return
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	f.env.recorder.AddToCounter(record.CounterFloodSubscriptions, 1)
	repair := &apiv1.Repair{AfterSequence: 1, UntilSequence: math.MaxInt64}
	if rand.IntN(repairingSubscriptionRatio) == 0 {
		err = connection.WriteControl(wire.TypeRepair, repair)
	}
	for err == nil {
		var frame wire.Frame
		if frame, err = connection.ReadFrame(); err != nil {
			return
		}
		if holder.ticketSource == f.covert {
			f.env.recorder.AddToSeries(record.SeriesFloodAuditMessages, int64(decodeCarriedHeader(frame).MessageCount))
		}
		if frame.Type() == wire.TypeRepairEnd {
			time.AfterFunc(f.env.plan.GetEpochLength()/10, func() { _ = connection.WriteControl(wire.TypeRepair, repair) })
		}
	}
}

// holdIdleConnection never starts the handshake.
func (f *flood) holdIdleConnection(ctx context.Context) {
	socket, err := f.free.dial(ctx, "tcp", f.target.Relay.Address)
	if err != nil {
		return
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	_, _ = io.Copy(io.Discard, socket)
}

// holdAuditSubscriptions asks for count audit tickets as a peer of one of the target's streams, and uses all that it gets.
func (f *flood) holdAuditSubscriptions(ctx context.Context, count int) {
	routes := f.node.View.GetSnapshot().Routes
	for _, index := range rand.Perm(len(f.target.Streams)) {
		if stream := f.target.Streams[index]; routes[protocol.StreamID(stream.StreamId)] != nil {
			f.holdAuditTickets(ctx, stream, min(count, issuerclient.MaxAuditTicketsPerRequest))
			return
		}
	}
}

func (f *flood) holdAuditTickets(ctx context.Context, stream *apiv1.AuditStream, count int) {
	order, keys := &apiv1.AuditTicketOrder{StreamId: stream.StreamId}, make([]identity.PrivateKey, count)
	for index := range keys {
		keys[index] = identity.GenerateKey()
		order.SubscriberKeys = append(order.SubscriberKeys, keys[index].Public().Bytes())
	}
	issuer := issuerclient.Issuer{Address: stream.IssuerAddress, Trust: issuerclient.Trust{ServiceKey: f.covert.serviceKey}}
	response, err := issuerclient.Call(ctx, f.covert.issuers, issuer, apiv1connect.IssuerServiceClient.IssueAuditTickets,
		&apiv1.IssueAuditTicketsRequest{RelayId: f.target.Relay.RelayId, Orders: []*apiv1.AuditTicketOrder{order}})
	if err != nil || len(response.Batches) == 0 {
		return
	}
	var subscriptions sync.WaitGroup
	for index, granted := range response.Batches[0].Tickets {
		subscriptions.Go(func() {
			f.holdSubscription(ctx, &ticketHolder{ticketSource: f.covert, key: keys[index], grant: &apiv1.Grant{Ticket: granted}})
		})
	}
	subscriptions.Wait()
}
