package issuerclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

var (
	// ErrDenied reports that the issuer refused the token.
	ErrDenied = errors.New("access denied")
	// ErrRevoked is an ErrDenied after which relays close the tickets too.
	ErrRevoked = fmt.Errorf("%w: the sponsor has revoked the account", ErrDenied)
	// ErrUnknownStream reports that the sponsor has no open stream of that name.
	ErrUnknownStream = errors.New("unknown stream")
)

// ClosedStreamError is ErrUnknownStream with the last keys of the session's stream.
type ClosedStreamError struct {
	// Grant is well formed, and gives access to the messages that the relays still retain.
	Grant *apiv1.Grant
	cause error
}

func (e *ClosedStreamError) Error() string { return e.cause.Error() }
func (e *ClosedStreamError) Unwrap() error { return e.cause }

// supersedes reports whether e has a later route than other, which may be nil. A grant that is not stale has the last one.
func (e *ClosedStreamError) supersedes(other *ClosedStreamError) bool {
	return other == nil || !e.Grant.GetStale() || other.Grant.GetStale() && e.Grant.GetRoute().GetRouteVersion() >= other.Grant.GetRoute().GetRouteVersion()
}

// Session is one subscription's side of the exchange with its sponsor's issuers. It fails over among them, and follows
// a replaced service key. It is safe for concurrent use.
type Session struct {
	// UsesWebSocket states the subscription's transport. Set it before the first RequestGrant.
	UsesWebSocket bool
	// MissingKey is IssueTicketRequest.missing_key_id.
	MissingKey atomic.Uint64

	pool              *Pool
	source            source
	fallbackAddresses []string
	streamName        string
	subscriberKey     identity.PrivateKey
	state             atomic.Pointer[sessionState]
	// closure is the refusal with the best last grant since state, or nil.
	closure atomic.Pointer[ClosedStreamError]
	join    atomic.Pointer[joinTime]
}

// joinTime describes a session's first grant.
type joinTime struct {
	timeMs  int64
	isStale bool
}

// mayFollowClosure reports whether the stream of last may have closed before the join, unknown to the issuer. The ledger dates a
// closure by its last seal. An issuer notices a partition only after seconds, so a current grant alone orders nothing in that round.
func (j *joinTime) mayFollowClosure(last *apiv1.Grant) bool {
	closedAtMs := last.GetRoute().GetClosedAtMs()
	return j != nil && closedAtMs != 0 && closedAtMs <= j.timeMs && (j.isStale || last.GetClosureSeenAtMs() <= j.timeMs)
}

// sessionState is what the latest grant established.
type sessionState struct {
	issuer Issuer
	stream ticket.Stream
	// ticket is nil before the first grant.
	ticket      *apiv1.Ticket
	renewalPass string
	addresses   []string
	// encodedRoute was the stream's route at ledgerTimeMs. Decoded, it would take three times the memory.
	encodedRoute []byte
	ledgerTimeMs int64
}

func (s *sessionState) decodeRoute() *apiv1.StreamRoute {
	route := new(apiv1.StreamRoute)
	_ = route.UnmarshalVT(s.encodedRoute) // validateGrant has encoded it.
	return route
}

type validGrant struct {
	sessionState
	grant      *apiv1.Grant
	receivedAt time.Time
}

// NewSession opens no connection. pinnedKey is the sponsor key or the service key.
func (p *Pool) NewSession(address string, pinnedKey identity.PublicKey, streamName string, subscriberKey identity.PrivateKey) *Session {
	session := &Session{pool: p, source: source{address, pinnedKey}, streamName: streamName, subscriberKey: subscriberKey}
	session.state.Store(&sessionState{issuer: Issuer{Address: address, Trust: Trust{ServiceKey: pinnedKey, SponsorKey: pinnedKey}}})
	return session
}

// SetSource adds the addresses of other issuers, and the least serial of an endorsement by the pinned key. Call it
// before the first RequestGrant.
func (s *Session) SetSource(fallbackAddresses []string, minSerial uint64) {
	state := s.state.Load()
	s.fallbackAddresses, state.issuer.Trust.MinSerial = fallbackAddresses, minSerial
}

// RequestGrant tries each known issuer once, and returns a grant whose network ID, keys and ticket are well formed, and
// whose route is no older than the last. An error that matches ErrDenied or ErrUnknownStream is final for this token, and
// so is ErrUntrusted before the first grant. After any other the caller may retry; GetRetryDelay says when.
//
// A grant is for another stream than the last only if that one may have closed before the session's first grant.
func (s *Session) RequestGrant(ctx context.Context, token string) (*apiv1.Grant, error) {
	state := s.state.Load()
	grant, err := s.exchangeGrant(ctx, token, state, nil)
	if errors.Is(err, ErrUnknownStream) && !hasLastRoute(err) && state.ticket != nil {
		grant, err = s.exchangeGrant(ctx, token, state, state.decodeRoute())
	}
	if closure, hasGrant := errors.AsType[*ClosedStreamError](err); hasGrant {
		if s.join.Load().mayFollowClosure(closure.Grant) {
			rejoining := *state
			rejoining.ticket = nil
			if grant, err := s.exchangeGrant(ctx, token, &rejoining, nil); !errors.Is(err, ErrUnknownStream) {
				return grant, err
			}
		}
		if !closure.supersedes(s.closure.Load()) {
			return nil, closure.cause
		}
		s.closure.Store(closure)
	}
	return grant, err
}

func (s *Session) exchangeGrant(ctx context.Context, token string, state *sessionState, previousRoute *apiv1.StreamRoute) (*apiv1.Grant, error) {
	ctx = withRenewalPass(ctx, state.renewalPass)
	exchange := grantExchange{pool: s.pool, held: state, hasFailed: map[string]bool{}, request: &apiv1.IssueTicketRequest{
		StreamName: s.streamName, SubscriberKey: s.subscriberKey.Public().Bytes(), Token: token,
		PreviousTicket: state.ticket, PreviousRoute: previousRoute, Websocket: s.UsesWebSocket, MissingKeyId: s.MissingKey.Load(),
	}}
	if state.ticket != nil {
		exchange.request.ReleaseSignature = ticket.SignRelease(s.subscriberKey, state.stream.Network, state.ticket)
	} else if state.stream.ID != 0 { // No issuer that has missed the closure answers.
		exchange.request.KnownStreamId, exchange.request.KnownRouteVersion = uint32(state.stream.ID), math.MaxUint64
	}
	addresses := s.pool.rankAddresses(slices.Concat(s.pool.listAddresses(s.source), state.addresses, s.fallbackAddresses))
	next, err := exchange.requestFromAny(ctx, addresses)
	if err == nil && next.grant.GetStale() {
		next, err = exchange.findNewerGrant(ctx, next, s.fallbackAddresses)
	}
	if previousRoute != nil && errors.Is(err, ErrUnknownStream) && !hasLastRoute(err) {
		err = exchange.findLastGrant(ctx, err, addresses)
	}
	if err != nil {
		return nil, err
	}
	if state.ticket != nil && next.stream.Scope != state.stream.Scope {
		return nil, fmt.Errorf("%w: stream %d was closed, and name %q now belongs to stream %d", ErrUnknownStream, state.stream.ID, s.streamName, next.stream.ID)
	}
	s.state.Store(new(next.sessionState))
	s.closure.Store(nil)
	s.join.CompareAndSwap(nil, &joinTime{timeMs: next.grant.GetTimeMs(), isStale: next.grant.GetStale()})
	s.pool.recordAddresses(s.source, next.addresses, next.grant.GetStale())
	return next.grant, nil
}

// GetRetryDelay returns the time for which an overloaded issuer of the sponsor has asked this client to send no request.
func (s *Session) GetRetryDelay() time.Duration { return s.pool.getRetryDelay(s.state.Load().issuer) }

// hasLastRoute reports whether err has the grant of a closed stream, and that is not stale.
func hasLastRoute(err error) bool {
	closure, hasGrant := errors.AsType[*ClosedStreamError](err)
	return hasGrant && !closure.Grant.GetStale()
}

// classifyError takes the grant that came with err, or nil.
func classifyError(err error, lastGrant *apiv1.Grant) error {
	refusal, _ := errors.AsType[*connect.Error](err)
	switch code := connect.CodeOf(err); {
	case !connect.IsWireError(err):
		return err
	case code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied:
		return fmt.Errorf("%w: %s", ErrDenied, refusal.Message())
	case code == connect.CodeNotFound:
		err = fmt.Errorf("%w: %s", ErrUnknownStream, refusal.Message())
		if _, grantErr := validateGrant("", lastGrant); grantErr == nil {
			return &ClosedStreamError{Grant: lastGrant, cause: err}
		}
	}
	return err
}

func validateGrant(address string, grant *apiv1.Grant) (*validGrant, error) {
	route := grant.GetRoute()
	network, networkErr := protocol.NewHash(grant.GetNetworkId())
	serviceKey, serviceErr := identity.NewPublicKey(route.GetServiceKey())
	_, publisherErr := identity.NewPublicKey(route.GetPublisherKey())
	stream := ticket.NewStream(network, route)
	_, ticketErr := stream.Authenticate(grant.GetTicket())
	if err := errors.Join(networkErr, serviceErr, publisherErr, ticketErr); err != nil {
		return nil, fmt.Errorf("malformed grant: %w", err)
	}
	if len(route.GetRelays()) == 0 || grant.GetEpochMs() <= 0 {
		return nil, fmt.Errorf("malformed grant: %d relay positions, epoch_ms %d", len(route.GetRelays()), grant.GetEpochMs())
	}
	// A route from a ledger of the first release has no sponsor key, and a sponsor of rules 1 has no endorsement.
	sponsorKey, _ := identity.NewPublicKey(route.GetSponsorKey())
	serial, _ := ticket.VerifyEndorsement(route.GetServiceKeyEndorsement(), sponsorKey, serviceKey)
	trust := Trust{ServiceKey: serviceKey, SponsorKey: sponsorKey, MinSerial: serial}
	encodedRoute, _ := route.MarshalVT() // Decoded fields always marshal.
	return &validGrant{grant: grant, receivedAt: time.Now(), sessionState: sessionState{
		issuer: Issuer{Address: address, Trust: trust, IsRenewal: true}, renewalPass: grant.GetRenewalPass(), stream: stream, ticket: grant.GetTicket(),
		addresses: route.GetIssuerAddresses(), encodedRoute: encodedRoute, ledgerTimeMs: grant.GetLedgerTimeMs(),
	}}, nil
}

// SubmitReceipt adds the ticket and the signature to receipt, and sends it to the issuer of the latest grant.
func (s *Session) SubmitReceipt(ctx context.Context, receipt *apiv1.WithholdingReceipt) error {
	state := s.state.Load()
	receipt.Ticket = state.ticket
	state.stream.SignWithholdingReceipt(s.subscriberKey, receipt)
	_, err := Call(ctx, s.pool, state.issuer, apiv1connect.IssuerServiceClient.SubmitReceipt, &apiv1.SubmitReceiptRequest{Receipt: receipt})
	return err
}

// ReleaseTicket removes the subscription from its stream's audience. Submit its last receipt first.
func (s *Session) ReleaseTicket(ctx context.Context) error {
	state := s.state.Load()
	if state.ticket == nil {
		return nil
	}
	held := state.ticket
	_, err := callByDatagram(ctx, s.pool, state.issuer, DatagramReleaseTicket, apiv1connect.IssuerServiceClient.ReleaseTicket,
		&apiv1.ReleaseTicketRequest{Ticket: held, Signature: ticket.SignRelease(s.subscriberKey, state.stream.Network, held)},
		(*apiv1.ReleaseTicketRequest).MarshalVT, (*apiv1.ReleaseTicketResponse).UnmarshalVT)
	return err
}
