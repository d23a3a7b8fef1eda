package auditnode

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// TicketIssuer answers a request for audit tickets in the caller's process.
type TicketIssuer func(context.Context, *apiv1.IssueAuditTicketsRequest) (*apiv1.IssueAuditTicketsResponse, error)

// credential is the audit.Ticket.Credential of this driver.
type credential struct {
	streamID           uint32
	isBackup, isPaired bool
	batchCount         uint32
	key                identity.PrivateKey
	// tickets and controlTickets are the Series and the ControlTickets of the audit.Ticket.
	tickets, controlTickets []*apiv1.Ticket
	// lifetime is that of the tickets when they arrived, if the auditor can sign them itself, and otherwise 0.
	lifetime time.Duration
	// route has the control relays.
	route *apiv1.StreamRoute
}

// ticketSource gets audit tickets from issuers. It is safe for concurrent use.
type ticketSource struct {
	auditor *auditor
	issuers *issuerclient.Pool
	// localIssuer, when set, replaces the issuers.
	localIssuer TicketIssuer
	// substitutes holds, for an issuer that has failed, the one that was asked in its place.
	substitutes *lru.Cache[issuerclient.Issuer, substituteIssuer]
}

type substituteIssuer struct {
	address  string
	chosenAt time.Time
}

func newTicketSource(auditor *auditor) *ticketSource {
	substitutes, _ := lru.New[issuerclient.Issuer, substituteIssuer](maxSentinelCount) // It fails only for a size below 1.
	return &ticketSource{auditor: auditor, substitutes: substitutes, issuers: issuerclient.NewPool(auditor.meter.newCountingDial(auditor.Dial, kindTicketRequest), auditor.certificate)}
}

func (s *ticketSource) fetchTickets(ctx context.Context, fetch audit.FetchTickets) []audit.Ticket {
	credentials := make([]*credential, len(fetch.Orders))
	credentialsBySponsor, streamsBySponsor := map[uint32][]*credential{}, map[uint32]*apiv1.AuditStream{}
	for index, order := range fetch.Orders {
		credentials[index] = &credential{streamID: order.Stream.GetStreamId(), key: identity.GenerateKey(), isBackup: order.IsBackup, isPaired: order.IsPaired(), batchCount: order.GetBatchCount()}
		if s.isSponsor(order.Stream) {
			credentials[index].batchCount = math.MaxUint32
		}
		sponsor := order.Stream.GetSponsorId()
		credentialsBySponsor[sponsor], streamsBySponsor[sponsor] = append(credentialsBySponsor[sponsor], credentials[index]), order.Stream
	}
	var requests sync.WaitGroup
	for sponsor, unsigned := range credentialsBySponsor {
		requests.Go(func() { s.fillCredentials(ctx, fetch, streamsBySponsor[sponsor], unsigned) })
	}
	requests.Wait()
	tickets := make([]audit.Ticket, len(credentials))
	for index, filled := range credentials {
		if len(filled.tickets) > 0 {
			tickets[index] = audit.Ticket{Credential: filled, Series: filled.tickets, ControlTickets: filled.controlTickets}
			if s.isSponsor(fetch.Orders[index].Stream) {
				filled.lifetime = time.UnixMilli(filled.tickets[0].GetExpiresAtMs()).Sub(s.auditor.View.Now())
			}
			for _, control := range filled.route.GetRelays() {
				tickets[index].Controls = append(tickets[index].Controls, protocol.RelayID(control.GetRelayId()))
			}
		}
	}
	return tickets
}

func (s *ticketSource) isSponsor(stream *apiv1.AuditStream) bool {
	return bytes.Equal(stream.GetServiceKey(), s.auditor.Key.Public().Bytes())
}

// fillCredentials gives tickets and a route to the credentials, which belong to the sponsor of stream. Those that
// the issuer refuses get no tickets.
func (s *ticketSource) fillCredentials(ctx context.Context, fetch audit.FetchTickets, stream *apiv1.AuditStream, credentials []*credential) {
	request := &apiv1.IssueAuditTicketsRequest{RelayId: uint32(fetch.Relay), CaseId: uint64(fetch.Case)}
	var groups [][]*credential // Parallel to request.Orders.
	for _, unsigned := range credentials {
		index := slices.IndexFunc(groups, func(group []*credential) bool {
			return group[0].streamID == unsigned.streamID && group[0].isBackup == unsigned.isBackup && group[0].isPaired == unsigned.isPaired &&
				group[0].batchCount == unsigned.batchCount
		})
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
			request.Orders = append(request.Orders, &apiv1.AuditTicketOrder{StreamId: unsigned.streamID, Backup: unsigned.isBackup, BatchCount: unsigned.batchCount, IsPaired: unsigned.isPaired})
		}
		groups[index] = append(groups[index], unsigned)
		request.Orders[index].SubscriberKeys = append(request.Orders[index].SubscriberKeys, unsigned.key.Public().Bytes())
	}
	response, err := s.requestTickets(ctx, stream, request)
	if err != nil || len(response.GetBatches()) != len(groups) {
		s.auditor.Logger.Debug("no audit tickets", "sponsor_id", stream.GetSponsorId(), "relay_id", fetch.Relay, "error", err)
		return
	}
	for groupIndex, batch := range response.GetBatches() {
		for _, unsigned := range groups[groupIndex] {
			key := unsigned.key.Public()
			unsigned.tickets, unsigned.controlTickets, unsigned.route = selectTickets(batch.GetTickets(), key), selectTickets(batch.GetControlTickets(), key), batch.GetRoute()
		}
	}
}

func selectTickets(tickets []*apiv1.Ticket, subscriber identity.PublicKey) []*apiv1.Ticket {
	return slices.DeleteFunc(slices.Clone(tickets), func(issued *apiv1.Ticket) bool { return !bytes.Equal(issued.GetSubscriberKey(), subscriber[:]) })
}

// requestTickets asks the issuer of stream, and then one of the sponsor's others.
func (s *ticketSource) requestTickets(ctx context.Context, stream *apiv1.AuditStream, request *apiv1.IssueAuditTicketsRequest) (*apiv1.IssueAuditTicketsResponse, error) {
	if s.localIssuer != nil {
		return s.localIssuer(ctx, request)
	}
	serviceKey, err := identity.NewPublicKey(stream.GetServiceKey())
	if err != nil {
		return nil, err
	}
	callIssuer := func(address string) (*apiv1.IssueAuditTicketsResponse, error) {
		s.auditor.meter.addMessages(kindTicketRequest, 2)
		issuer := issuerclient.Issuer{Address: address, Trust: issuerclient.Trust{ServiceKey: serviceKey}}
		return issuerclient.Call(ctx, s.issuers, issuer, apiv1connect.IssuerServiceClient.IssueAuditTickets, request)
	}
	listIssuers := func() ([]string, error) {
		queryContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		sponsor, err := s.auditor.Client.GetSponsor(queryContext, protocol.SponsorID(stream.GetSponsorId()))
		return sponsor.GetServices().GetIssuerAddresses(), err
	}
	return s.callWithFailover(issuerclient.Issuer{Address: stream.GetIssuerAddress(), Trust: issuerclient.Trust{ServiceKey: serviceKey}}, listIssuers, callIssuer)
}

// callWithFailover prefers a substitute for an epoch, because the timeout of a silent issuer can outlast a voting period.
func (s *ticketSource) callWithFailover(home issuerclient.Issuer, listIssuers func() ([]string, error),
	callIssuer func(address string) (*apiv1.IssueAuditTicketsResponse, error),
) (*apiv1.IssueAuditTicketsResponse, error) {
	firstAddress := home.Address
	if substitute, exists := s.substitutes.Get(home); exists && time.Since(substitute.chosenAt) < s.auditor.epochLength {
		firstAddress = substitute.address
	}
	response, err := callIssuer(firstAddress)
	if err == nil || connect.CodeOf(err) == connect.CodePermissionDenied {
		return response, err
	}
	addresses, queryErr := listIssuers()
	others := slices.DeleteFunc(addresses, func(address string) bool { return address == firstAddress })
	if len(others) == 0 {
		return nil, errors.Join(err, queryErr)
	}
	substitute := substituteIssuer{others[rand.IntN(len(others))], time.Now()}
	s.substitutes.Add(home, substitute)
	return callIssuer(substitute.address)
}
