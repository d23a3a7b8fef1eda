package issuer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// minTicketLifetime is the least Config.TicketLifetime. It lets a ticket reach a relay whose clock is a round ahead.
	minTicketLifetime = 5 * time.Second
	// publisherClockTolerance widens the hours of a grant's payload keys.
	publisherClockTolerance = 5 * time.Minute
	// fastRenewalsPerLease is how often a subscriber renews in one lease duration while a better grant may be available.
	fastRenewalsPerLease = 10
)

// getMaxLeaseDuration returns the longest lifetime of a grant's first ticket. Subscribers renew after about two epochs.
func getMaxLeaseDuration(epochLength time.Duration) time.Duration {
	return genesis.GetMaxLeaseDuration(epochLength)
}

// drawLeaseDuration draws from the top third of its range, which spreads renewals, and keeps a relay from telling by the
// expiry how long the holder has kept a ticket unused.
func drawLeaseDuration(epochLength time.Duration) time.Duration {
	return getMaxLeaseDuration(epochLength) - rand.N(getMaxLeaseDuration(epochLength)/3)
}

// IssueTicket implements the RPC of that name.
func (i *Issuer) IssueTicket(ctx context.Context, request *apiv1.IssueTicketRequest) (response *apiv1.IssueTicketResponse, err error) {
	defer func() {
		if err != nil {
			i.tickets.WithLabelValues("refused").Inc()
		}
	}()
	if request.GetWireVersion() != ticket.WireVersion {
		// A client of version 1 retries silently after most codes, and reports this one.
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf(
			"the client speaks wire version %d and this network speaks %d: upgrade the client", max(1, request.GetWireVersion()), ticket.WireVersion))
	}
	routes, now := i.getRoutes(), i.getTime()
	claims, err := i.config.Access.authorizeStream(ctx, request.GetToken(), request.GetStreamName(), now.Time())
	if err != nil {
		return nil, err
	}
	if err := i.checkClosure(ctx, routes, request, claims, now); err != nil {
		return nil, err
	}
	route, err := i.findRoute(ctx, routes, request.GetStreamName())
	if err != nil {
		return nil, err
	}
	if ticket.CompareRoute(route, request.GetKnownStreamId(), request.GetKnownRouteVersion()) <= 0 {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("this issuer has no route newer than version %d of stream %d", request.GetKnownRouteVersion(), request.GetKnownStreamId()))
	}
	if substitutes := i.listSubstitutes(); len(substitutes) > 0 && claims.WithholdingLimit > 0 && !request.GetRefusesRedirect() {
		return newRedirect(substitutes[int(route.GetStreamId())%len(substitutes)]), nil
	}
	isHome := routes.isHome(protocol.StreamID(route.GetStreamId()))
	if !isHome && !request.GetRefusesRedirect() && !i.isSubstituteFor(routes.getHomeIndex(protocol.StreamID(route.GetStreamId()))) {
		return newRedirect(route.GetIssuerAddress()), nil
	}
	grant, err := i.issueGrant(request, claims, route, now)
	if addresses := routes.getIssuerAddresses(); errors.Is(err, errNoCapacity) && !request.GetRefusesRedirect() && len(addresses) > 1 {
		// Each of the other issuers has its own share of the relays' capacity. A subscriber gets the same one at each
		// renewal, because its lease at a previous one would use up capacity there too.
		offset := 1 + int(binary.BigEndian.Uint16(request.GetSubscriberKey()))%(len(addresses)-1)
		return newRedirect(addresses[(routes.issuerIndex+offset)%len(addresses)]), nil
	}
	if err != nil {
		return nil, err
	}
	grant.LaunchTimeMs, grant.LedgerTimeMs, grant.Stale = routes.Status.GetLaunchTimeMs(), routes.Status.GetTimeMs(), !i.config.View.IsConnected()
	if !isHome || (grant.MinReceiptMillionths > 0 && grant.LaunchTimeMs == 0) {
		// The subscriber returns to the home issuer as soon as it can, and receipts need the epochs.
		grant.RenewAtMs = min(grant.RenewAtMs, int64(now.Add(drawLeaseDuration(i.epochLength)/fastRenewalsPerLease)))
	}
	i.tickets.WithLabelValues("issued").Inc()
	return &apiv1.IssueTicketResponse{Outcome: &apiv1.IssueTicketResponse_Grant{Grant: grant}}, nil
}

func newRedirect(address string) *apiv1.IssueTicketResponse {
	return &apiv1.IssueTicketResponse{Outcome: &apiv1.IssueTicketResponse_RedirectAddress{RedirectAddress: address}}
}

func (i *Issuer) issueGrant(request *apiv1.IssueTicketRequest, claims Claims, route *apiv1.StreamRoute, now protocol.Timestamp) (*apiv1.Grant, error) {
	subscriber, err := identity.NewPublicKey(request.GetSubscriberKey())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("subscriber_key: %w", err))
	}
	stream, account := ticket.NewStream(i.network, route), i.hasher.getAccountID(claims.Subject, subscriber)
	accessDuration := min(claims.Expiry.Sub(now.Time()), i.config.TicketLifetime)
	leaseDuration := min(accessDuration, drawLeaseDuration(i.epochLength))
	keyedSlot, reportDraw := i.hasher.drawForAccount(account, stream.Scope, now)
	renewal := leaseRequest{
		route: route, subscriber: subscriber, account: account, withholdingLimit: claims.WithholdingLimit, receiptDraw: i.hasher.drawReceiptRight(account, now),
		usesWebSocket: request.GetWebsocket(), accessDuration: accessDuration, keyedSlot: keyedSlot, now: now, expiresAt: now.Add(leaseDuration),
		refusedRedirect: len(i.listSubstitutes()) > 0,
	}
	if routes := i.getRoutes(); routes.reportsAudience(stream.ID) && !routes.isHome(stream.ID) {
		renewal.releasesAt = now.Add(2 * getMaxLeaseDuration(i.epochLength) / fastRenewalsPerLease) // One renewal may fail.
	}
	if previous := request.GetPreviousTicket(); previous != nil {
		if holder, err := i.withPreviousKey(stream, route).Authenticate(previous); err == nil && holder == subscriber {
			renewal.previous = previous
			renewal.isKeyHolder = func() bool {
				return ticket.VerifyRelease(request.GetReleaseSignature(), subscriber, i.network, previous) == nil
			}
		}
	}
	terms, err := i.audiences.renewLease(renewal)
	if err != nil {
		return nil, connect.NewError(connect.CodeResourceExhausted, err)
	}
	// A relay sees its subscribers' tickets, and must not be able to end their right to withhold.
	if terms.hasMoved && i.getRoutes().reportsAudience(stream.ID) && renewal.isKeyHolder() {
		i.replacedTickets.addTicket(leaseID{stream.ID, subscriber}, protocol.Timestamp(renewal.previous.GetExpiresAtMs()))
	}
	grant := &apiv1.Grant{
		NetworkId: i.network[:], EpochMs: i.epochLength.Milliseconds(), Route: route,
		Ticket: stream.Issue(i.config.ServiceKey, terms.slot, subscriber, renewal.expiresAt),
		TimeMs: int64(now), RenewAtMs: int64(now.Add(leaseDuration * 3 / 4)),
		PayloadKeys:          i.derivePayloadKeys(route, stream.Scope, now, accessDuration),
		MinReceiptMillionths: uint32(math.Ceil(terms.minReceiptProbability * ticket.Million)),
		RenewalPass:          i.hasher.newRenewalPass(now.Add(accessDuration)),
	}
	if accessDuration > leaseDuration {
		grant.ReserveTicket = stream.IssueReserve(i.config.ServiceKey, grant.Ticket, now.Add(accessDuration))
	}
	if request.GetPreviousTicket() == nil {
		limits, _ := ticket.ListBatchLimits(math.MaxUint32)
		grant.LimitedTickets = stream.IssueLimited(i.config.ServiceKey, grant.Ticket, protocol.RelayID(ticket.GetPrimaryRelay(route, terms.slot).GetRelayId()), limits)
	}
	if request.GetWebsocket() {
		stream.SignGrantKeys(i.config.ServiceKey, grant)
	}
	if reportDraw < terms.reportProbability {
		grant.ReportRight = &apiv1.ReportRight{ExpiresAtMs: int64(renewal.expiresAt)}
		stream.SignReportRight(i.config.ServiceKey, grant.Ticket, grant.ReportRight)
	}
	return grant, nil
}

// withPreviousKey lets a subscriber keep its slot across a replacement of the service key. That admits nobody.
func (i *Issuer) withPreviousKey(stream ticket.Stream, route *apiv1.StreamRoute) ticket.Stream {
	if previousKey, err := identity.NewPublicKey(route.GetPreviousServiceKey()); err == nil {
		stream.ServiceKeys = []identity.PublicKey{i.config.ServiceKey.Public(), previousKey}
	}
	return stream
}

func (i *Issuer) derivePayloadKeys(route *apiv1.StreamRoute, scope protocol.StreamScope, now protocol.Timestamp, accessDuration time.Duration) (keys []*apiv1.PayloadKey) {
	firstHour := payloadkey.GetHour(now.Add(-wire.GetRetentionTime(i.epochLength) - publisherClockTolerance).Time())
	lastHour := payloadkey.GetHour(now.Add(accessDuration + publisherClockTolerance).Time())
	for _, publisherKey := range listRecentPublisherKeys(route, now.Add(-wire.GetRetentionTime(i.epochLength)-publisherClockTolerance)) {
		secret, err := i.getSecret(publisherKey)
		if err != nil { // The key is absent, or cannot sign a batch either.
			continue
		}
		for _, secret := range append([]payloadkey.Secret{secret}, i.config.SecretStore.ListReplacedSecrets(identity.PublicKey(publisherKey))...) {
			for hour := firstHour; hour <= lastHour; hour++ {
				id, key := secret.DeriveKey(scope, hour)
				keys = append(keys, &apiv1.PayloadKey{Id: uint64(id), Key: key[:]})
			}
			lastHour = payloadkey.GetHour(now.Add(publisherClockTolerance).Time()) // A replaced key gets no future hours.
		}
	}
	return keys
}

// listRecentPublisherKeys returns the current key, the previous one, and each earlier one that was replaced after since.
func listRecentPublisherKeys(route *apiv1.StreamRoute, since protocol.Timestamp) [][]byte {
	keys, formers := [][]byte{route.GetPublisherKey(), route.GetPreviousPublisherKey()}, route.GetFormerPublishers()
	for _, former := range formers[:max(0, len(formers)-1)] {
		if wire.Generation(former.GetLastGeneration()) >= wire.GetMinGeneration(since.Time()) {
			keys = append(keys, former.GetKey())
		}
	}
	return keys
}

func (i *Issuer) getSecret(encodedPublisherKey []byte) (payloadkey.Secret, error) {
	publisherKey, err := identity.NewPublicKey(encodedPublisherKey)
	if err != nil {
		return payloadkey.Secret{}, err
	}
	secret, isCached := i.secrets.Get(publisherKey)
	if !isCached {
		if secret, err = payloadkey.NewIssuerSecret(i.config.ServiceKey, publisherKey); err == nil {
			i.secrets.Add(publisherKey, secret)
		}
	}
	return secret, err
}

// ReleaseTicket implements the RPC of that name.
func (i *Issuer) ReleaseTicket(_ context.Context, request *apiv1.ReleaseTicketRequest) (*apiv1.ReleaseTicketResponse, error) {
	route, err := i.findTicketRoute(request.GetTicket())
	if err != nil {
		return nil, err
	}
	subscriber, err := ticket.NewStream(i.network, route).Verify(request.GetTicket(), i.getTime())
	if err == nil {
		err = ticket.VerifyRelease(request.GetSignature(), subscriber, i.network, request.GetTicket())
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	i.audiences.releaseLease(route, subscriber, request.GetTicket())
	return &apiv1.ReleaseTicketResponse{}, nil
}
