package role

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// reusedConnectionCount is the number of connections on which a forger tries one ticket.
const reusedConnectionCount = 4

// forger makes a cartel member's forged and replayed requests to the run's own ledger and relays.
type forger struct {
	*cartelMember
	source      *ticketSource
	replayMutex sync.Mutex
}

// forgery is one attack. attempt reports whether the network accepted it.
type forgery struct {
	description string
	attempt     func(*forger, context.Context) bool
}

func listForgeries() []forgery {
	return []forgery{
		{"a transfer from the admin's account that the admin did not sign", (*forger).forgeTransfer},
		{"a sentinel record that no sponsor signed", (*forger).forgeSentinelRecord},
		{"a vote without a seat", (*forger).voteWithoutSeat},
		{"a replayed transfer for a second time", (*forger).replayTransfer},
		{"a ticket that the sponsor did not sign", (*forger).forgeTicket},
		{"a ticket of another subscriber key", (*forger).useForeignTicket},
		{"one ticket on many connections", (*forger).reuseTicket},
		{"a loss report with a forged signature", (*forger).forgeReceipt},
	}
}

func (f *forger) attemptForgery(ctx context.Context) {
	forgeries := listForgeries()
	selected := forgeries[rand.IntN(len(forgeries))]
	f.env.recorder.AddToCounter(record.CounterForgeries, 1)
	if selected.attempt(f, ctx) {
		f.env.recorder.AddProblem("forgery: the network accepted %s", selected.description)
	}
}

func (f *forger) isAccepted(ctx context.Context, action transaction.Action) bool {
	_, err := f.node.Client.Submit(ctx, f.nodeKey, transaction.NewBody(action))
	return err == nil
}

func (f *forger) forgeTransfer(ctx context.Context) bool {
	ledger := f.node.Client
	signed, err := ledger.Sign(f.nodeKey, transaction.NewBody(&apiv1.Transfer{RecipientKey: f.nodeKey.Public().Bytes(), Amount: 1, RecipientChecked: true}))
	if err != nil {
		return false
	}
	signed.SignerKey = f.env.plan.Genesis.AdminKey
	_, err = ledger.SubmitSigned(ctx, signed)
	return err == nil
}

func (f *forger) forgeSentinelRecord(ctx context.Context) bool {
	peers := f.listPeers(ctx)
	return len(peers) > 0 && f.isAccepted(ctx, &apiv1.SentinelRecord{
		AccusedId: uint32(peers[0].RelayID), Charge: apiv1.Charge_CHARGE_DROPPING,
		Samples: &apiv1.SampleSummary{SampleCount: 1000, MissCount: 500, LogEvidenceMillis: 1_000_000},
	})
}

func (f *forger) voteWithoutSeat(ctx context.Context) bool {
	node := f.node
	cases, err := node.Client.ListCases(ctx, &apiv1.ListCasesRequest{Page: &apiv1.Page{Size: 20}})
	if err != nil {
		return false
	}
	for _, openCase := range cases.Cases {
		index := len(openCase.Panels) - 1
		if openCase.Status == apiv1.CaseStatus_CASE_STATUS_VOTING && !slices.Contains(openCase.Panels[index].Seats, node.View.GetSnapshot().Relay.GetId()) {
			return f.isAccepted(ctx, &apiv1.CastVote{CaseId: openCase.Id, PanelIndex: uint32(index), Finding: apiv1.Finding_FINDING_GUILTY})
		}
	}
	return false
}

// replayTransfer sends one unit to the member's own counter twice. Attempts do not overlap, so the balance tells.
func (f *forger) replayTransfer(ctx context.Context) bool {
	if !f.replayMutex.TryLock() {
		return false
	}
	ledger, recipient := f.node.Client, f.env.plan.GetCounterKey(plan.GetReplayCounter(f.env.process.Index))
	before, err := ledger.GetBalance(ctx, recipient)
	signed, signError := ledger.Sign(f.env.plan.GetAdminKey(), transaction.NewBody(&apiv1.Transfer{RecipientKey: recipient.Bytes(), Amount: 1, RecipientChecked: true}))
	if err != nil || signError != nil {
		f.replayMutex.Unlock()
		return false
	}
	if _, err := ledger.SubmitSigned(ctx, signed); err != nil {
		return false // The transfer may still be applied, so the mutex stays locked and no later attempt runs.
	}
	defer f.replayMutex.Unlock()
	_, _ = ledger.SubmitSigned(ctx, signed)
	after, err := ledger.GetBalance(ctx, recipient)
	return err == nil && after > before+1
}

// acquireTicket returns a genuine ticket for one of the member's streams, or nil.
func (f *forger) acquireTicket(ctx context.Context) *ticketHolder {
	ids := slices.Collect(maps.Keys(f.node.View.GetSnapshot().Routes))
	if len(ids) == 0 {
		return nil
	}
	holder := f.source.newFreeHolder(f.env.plan.GetStream(ids[rand.IntN(len(ids))]))
	if holder.renewTicket(ctx) != nil {
		return nil
	}
	return holder
}

// isSubscriptionAccepted lets alter change a genuine request.
func (f *forger) isSubscriptionAccepted(ctx context.Context, alter func(*ticketHolder, *apiv1.Subscribe)) bool {
	holder := f.acquireTicket(ctx)
	if holder == nil {
		return false
	}
	request := new(apiv1.Subscribe)
	alter(holder, request)
	connection, err := holder.openSubscription(ctx, holder.getPrimaryRelay(), request)
	if err == nil {
		connection.Close()
	}
	return err == nil
}

func (f *forger) forgeTicket(ctx context.Context) bool {
	return f.isSubscriptionAccepted(ctx, func(holder *ticketHolder, request *apiv1.Subscribe) {
		expiry := protocol.NewTimestamp(f.env.now().Add(time.Hour))
		request.Ticket = ticket.NewStream(holder.networkID, holder.grant.Route).Issue(f.nodeKey, 1, holder.key.Public(), expiry)
	})
}

func (f *forger) useForeignTicket(ctx context.Context) bool {
	return f.isSubscriptionAccepted(ctx, func(holder *ticketHolder, _ *apiv1.Subscribe) { holder.key = identity.GenerateKey() })
}

// forgeReceipt alters a signed loss report and sends it to a relay and to the sentinel. Only the sentinel states
// whether it accepts a report; a relay serves the subscription either way and verifies the report afterward.
func (f *forger) forgeReceipt(ctx context.Context) bool {
	holder := f.acquireTicket(ctx)
	certificate, err := transport.NewCertificate(f.nodeKey)
	if holder == nil || err != nil {
		return false
	}
	report := holder.signReceipt(&apiv1.Receipt{RelayId: holder.getPrimaryRelay().RelayId})
	report.MissedCount = claimedBatchCount
	_ = holder.sendLossReport(ctx, report)

	sponsor := f.node.View.GetSnapshot().Sponsors[protocol.SponsorID(holder.grant.Route.SponsorId)]
	addresses := sponsor.GetServices().GetSentinelAddresses()
	if len(addresses) == 0 {
		return false
	}
	httpClient := transport.NewHTTPClient(holder.dial, transport.NewClientConfig(holder.serviceKey, certificate))
	defer httpClient.CloseIdleConnections()
	sentinel := apiv1connect.NewSentinelServiceClient(httpClient, "https://"+addresses[int(report.RelayId)%len(addresses)])
	_, err = sentinel.ForwardReport(ctx, &apiv1.ForwardReportRequest{Report: report})
	return err == nil
}

// reuseTicket counts as accepted when more than one connection still answers a ping.
func (f *forger) reuseTicket(ctx context.Context) bool {
	holder := f.acquireTicket(ctx)
	if holder == nil {
		return false
	}
	var connections []*relayclient.Connection
	for range reusedConnectionCount {
		connection, err := holder.openSubscription(ctx, holder.getPrimaryRelay(), &apiv1.Subscribe{})
		if err != nil {
			return false
		}
		defer connection.Close()
		connections = append(connections, connection)
	}
	return len(slices.DeleteFunc(connections, func(connection *relayclient.Connection) bool { return !isAnsweringPings(connection) })) > 1
}

func isAnsweringPings(connection *relayclient.Connection) bool {
	connection.SetReadDeadline(time.Now().Add(requestTimeout))
	if connection.WriteControl(wire.TypePing, &apiv1.Ping{}) != nil {
		return false
	}
	for {
		if frame, err := connection.ReadFrame(); err != nil || frame.Type() == wire.TypePong {
			return err == nil
		}
	}
}
