package issuer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/sponsor/granting"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// publisherClockTolerance widens the hours of a grant's payload keys.
const publisherClockTolerance = 5 * time.Minute

// IssueTicket implements the RPC of that name.
func (i *Issuer) IssueTicket(context.Context, *apiv1.IssueTicketRequest) (*apiv1.IssueTicketResponse, error) {
	return nil, newUpgradeError()
}

// newUpgradeError has the one code that every earlier client reports at once.
func newUpgradeError() error {
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the client does not speak this network's wire version, %d: upgrade the client", ticket.WireVersion))
}

// IssueTickets implements the RPC of that name. It stops signing once the caller has left.
func (i *Issuer) IssueTickets(ctx context.Context, request *apiv1.IssueTicketsRequest) (*apiv1.IssueTicketsResponse, error) {
	if request.GetWireVersion() != ticket.WireVersion {
		return nil, newUpgradeError()
	}
	if count := len(request.GetRequests()); count > issuerclient.MaxTicketsPerRequest {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("requests has %d elements, limit is %d", count, issuerclient.MaxTicketsPerRequest))
	}
	queryContext, cancel := context.WithTimeout(ctx, ledgerTimeout) // All requests share it, so that the caller gets the other grants in time.
	defer cancel()
	response, tokens := new(apiv1.IssueTicketsResponse), tokenVerifier{access: i.config.Access}
	for _, entry := range request.GetRequests() {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		grant, err := i.answerRequest(queryContext, &tokens, entry)
		result, outcome := &apiv1.TicketResult{Grant: grant}, "issued"
		if refusal, isRefused := errors.AsType[*connect.Error](err); isRefused {
			result.ErrorCode, result.ErrorMessage, outcome = uint32(refusal.Code()), refusal.Message(), "refused"
			result.IsRevoked = errors.Is(err, errRevoked)
			result.Stale = result.IsRevoked && !i.config.View.IsConnected()
		} else if grant.GetTicket().GetBestEffort() {
			outcome = "best_effort"
		}
		response.Results = append(response.Results, result)
		i.tickets.WithLabelValues(outcome).Inc()
	}
	return response, nil
}

// answerRequest returns a *connect.Error or a grant, or both for a closed stream.
func (i *Issuer) answerRequest(ctx context.Context, tokens *tokenVerifier, request *apiv1.IssueTicketRequest) (*apiv1.Grant, error) {
	claims, err := tokens.authorizeStream(ctx, request.GetToken(), request.GetStreamName(), i.getTime().Time())
	if err != nil {
		i.deniedTokens.countToken(request.GetToken(), time.Now())
		return nil, err
	}
	routes, now := i.getRoutes(), i.getTime()
	if err := routes.revocations.checkAccount(claims.Subject, now); err != nil {
		return nil, err
	}
	if grant, err := i.checkClosure(ctx, routes, request, claims, now); err != nil {
		return grant, err
	}
	route, err := i.findRoute(ctx, routes, request.GetStreamName())
	if err != nil {
		return nil, err
	}
	if ticket.CompareRoute(route, request.GetKnownStreamId(), request.GetKnownRouteVersion()) <= 0 {
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("this issuer has no route newer than version %d of stream %d", request.GetKnownRouteVersion(), request.GetKnownStreamId()))
	}
	grant, err := i.issueGrant(request, tokens, routes, route, now)
	if err == nil {
		grant.PayloadKeys = slices.Concat(grant.PayloadKeys, i.deriveLastValueKeys(ctx, route, payloadkey.ID(request.GetMissingKeyId()), now))
	}
	return grant, err
}

// findProvenTicket returns nil unless the request has a genuine ticket of subscriber, and its holder's signature. A relay
// sees its subscribers' tickets, and must not be able to renew one.
func (i *Issuer) findProvenTicket(request *apiv1.IssueTicketRequest, stream ticket.Stream, route *apiv1.StreamRoute, subscriber identity.PublicKey) *apiv1.Ticket {
	previous := request.GetPreviousTicket()
	if previous == nil {
		return nil
	}
	holder, err := i.withPreviousKey(stream, route).Authenticate(previous)
	if err != nil || holder != subscriber || ticket.VerifyRelease(request.GetReleaseSignature(), subscriber, i.network, previous) != nil {
		return nil
	}
	return previous
}

func (i *Issuer) issueGrant(request *apiv1.IssueTicketRequest, tokens *tokenVerifier, routes *routeTable, route *apiv1.StreamRoute, now protocol.Timestamp) (*apiv1.Grant, error) {
	subscriber, err := identity.NewPublicKey(request.GetSubscriberKey())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("subscriber_key: %w", err))
	}
	stream, claims := ticket.NewStream(i.network, route), tokens.claims
	if tokens.account == 0 || claims.Subject == "" {
		tokens.account = i.planner.GetAccountID(routes.revocations.accountSecret, claims.Subject, subscriber)
	}
	planned := granting.Request{
		Route: route, Scope: stream.Scope, Subscriber: subscriber, Account: tokens.account, WithholdingLimit: claims.WithholdingLimit,
		AccessDuration: min(claims.Expiry.Sub(now.Time()), i.config.TicketLifetime), UsesWebSocket: request.GetWebsocket(),
		Previous: i.findProvenTicket(request, stream, route, subscriber), IsUncounted: i.events.isFull(), Now: now,
	}
	plan := i.planner.PlanGrant(planned)
	if plan.BlockedUntil != 0 {
		return nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the account is past its limit of subscriptions of stream %q for another %s",
			route.GetName(), plan.BlockedUntil.Sub(now).Round(time.Second)))
	}
	if claims.Subject != "" {
		plan.Terms.RevocationTag = tokens.tagger.ComputeTag(routes.revocations.secret, claims.Subject, subscriber, now)
	}
	grant := &apiv1.Grant{
		NetworkId: i.network[:], EpochMs: i.epochLength.Milliseconds(), Route: route, TimeMs: int64(now), RenewAtMs: int64(plan.RenewAt),
		PayloadKeys: i.derivePayloadKeys(route, stream.Scope, now, planned.AccessDuration), RenewalPass: i.planner.NewRenewalPass(plan.Terms.LongExpiry),
		MinReceiptMillionths: plan.MinReceiptMillionths, LaunchTimeMs: routes.Status.GetLaunchTimeMs(), LedgerTimeMs: routes.Status.GetTimeMs(), Stale: !i.config.View.IsConnected(),
	}
	i.signGrant(grant, request, stream, plan.Terms, plan.MayReport)
	if !planned.IsUncounted {
		i.events.addEvent(plan.Event)
	}
	return grant, nil
}

func (i *Issuer) signGrant(grant *apiv1.Grant, request *apiv1.IssueTicketRequest, stream ticket.Stream, terms ticket.Terms, mayReport bool) {
	chain := stream.IssueChain(i.config.ServiceKey, terms)
	if grant.Ticket = chain[len(terms.Limits)]; terms.LongExpiry > terms.Expiry {
		grant.LongTicket = chain[len(chain)-1]
	}
	if request.GetPreviousTicket() == nil {
		grant.LimitedTickets = chain[:len(terms.Limits)]
	}
	if request.GetWebsocket() {
		stream.SignGrantKeys(i.config.ServiceKey, grant)
	}
	if mayReport {
		grant.ReportRight = stream.NewReportRight(i.config.ServiceKey, grant.Ticket, grant.LongTicket)
	}
}

// withPreviousKey lets a subscriber keep its slot across a replacement of the service key. That admits nobody.
func (i *Issuer) withPreviousKey(stream ticket.Stream, route *apiv1.StreamRoute) ticket.Stream {
	if previousKey, err := identity.NewPublicKey(route.GetPreviousServiceKey()); err == nil {
		stream.ServiceKeys = []identity.PublicKey{i.config.ServiceKey.Public(), previousKey}
	}
	return stream
}

// getOldestKeyTime returns the start of the time whose payload keys every grant has.
func (i *Issuer) getOldestKeyTime(now protocol.Timestamp) protocol.Timestamp {
	return now.Add(-wire.GetRetentionTime(i.epochLength) - publisherClockTolerance)
}

func (i *Issuer) derivePayloadKeys(route *apiv1.StreamRoute, scope protocol.StreamScope, now protocol.Timestamp, accessDuration time.Duration) []*apiv1.PayloadKey {
	return i.deriveKeysOfPeriod(route, scope, i.getOldestKeyTime(now), now.Add(accessDuration+publisherClockTolerance), now)
}

func (i *Issuer) deriveKeysOfPeriod(route *apiv1.StreamRoute, scope protocol.StreamScope, start, end, now protocol.Timestamp) (keys []*apiv1.PayloadKey) {
	firstHour, lastHour := payloadkey.GetHour(start.Time()), payloadkey.GetHour(end.Time())
	for _, publisherKey := range listRecentPublisherKeys(route, start) {
		secret, err := i.getSecret(publisherKey)
		if err != nil { // Such a key cannot sign a batch either.
			continue
		}
		for _, secret := range append([]payloadkey.Secret{secret}, i.config.SecretStore.ListReplacedSecrets(identity.PublicKey(publisherKey))...) {
			keys = append(keys, i.listKeys(payloadKeyRange{secret, scope, firstHour}, lastHour)...)
			lastHour = min(lastHour, payloadkey.GetHour(now.Add(publisherClockTolerance).Time())) // A replaced key gets no future hours.
		}
	}
	return keys
}

// payloadKeyRange names the keys of one secret and stream from an hour on.
type payloadKeyRange struct {
	secret payloadkey.Secret
	scope  protocol.StreamScope
	first  payloadkey.Hour
}

// listKeys returns messages that grants share, and that nobody may modify.
func (i *Issuer) listKeys(keyRange payloadKeyRange, last payloadkey.Hour) []*apiv1.PayloadKey {
	count := max(0, int(last)-int(keyRange.first)+1)
	keys, _ := i.payloadKeys.Get(keyRange)
	if len(keys) < count {
		firstID, derived := keyRange.secret.DeriveKeys(keyRange.scope, keyRange.first, last)
		keys = make([]*apiv1.PayloadKey, count)
		for index := range keys {
			keys[index] = &apiv1.PayloadKey{Id: uint64(firstID) + uint64(index), Key: derived[index][:]}
		}
		i.payloadKeys.Add(keyRange, keys)
	}
	return keys[:count:count]
}

// listRecentPublisherKeys returns the current key, the previous one, and each earlier one that was replaced after since.
func listRecentPublisherKeys(route *apiv1.StreamRoute, since protocol.Timestamp) [][]byte {
	keys, formers := [][]byte{route.GetPublisherKey(), route.GetPreviousPublisherKey()}, route.GetFormerPublishers()
	for _, former := range formers[:max(0, len(formers)-1)] {
		if wire.Generation(former.GetLastGeneration()) >= wire.GetMinGeneration(since.Time()) {
			keys = append(keys, former.GetKey())
		}
	}
	return slices.DeleteFunc(keys, func(key []byte) bool { return len(key) == 0 })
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
	if !i.events.isFull() { // Otherwise the ticket's expiry ends the count.
		i.events.addEvent(audience.NewRelease(request.GetTicket(), i.getTime()))
	}
	return &apiv1.ReleaseTicketResponse{}, nil
}
