package issuerclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

const (
	// maxComparedIssuers bounds the other issuers that are asked after a denial or a stale grant. An expired token, or an
	// outage of the ledger, gives the same answer at all of them.
	maxComparedIssuers = 3
	// comparisonTimeout bounds the time for which a silent issuer delays a stale grant.
	comparisonTimeout = requestTimeout / 2
)

// grantExchange is one pass over a sponsor's issuers.
type grantExchange struct {
	pool      *Pool
	held      *sessionState
	request   *apiv1.IssueTicketRequest
	hasFailed map[string]bool
}

// errStaleRevocation is the answer of an issuer that would not know of the revocation's end.
var errStaleRevocation = fmt.Errorf("%w", ErrRevoked)

// requestFromAny lets only a current issuer override a stale one's revocation.
func (e grantExchange) requestFromAny(ctx context.Context, addresses []string) (*validGrant, error) {
	isRevoked := false
	next, err := callAnyIssuer(addresses, func(address string) (*validGrant, error) {
		next, err := e.callIssuer(ctx, address, e.request)
		if isRevoked = isRevoked || errors.Is(err, errStaleRevocation); isRevoked && err == nil && next.grant.GetStale() {
			next, err = nil, errStaleRevocation
		}
		e.hasFailed[address] = err != nil
		return next, err
	})
	if isRevoked && err != nil && !errors.Is(err, ErrUnknownStream) && overload.FindRefusal(err) == nil {
		return nil, ErrRevoked
	}
	return next, err
}

// callAnyIssuer returns the first result. ErrUnknownStream and ErrRevoked end it at once, because they come from the ledger,
// and so does an overloaded issuer, because the others have the same storm. A stale answer counts as a denial.
func callAnyIssuer[Result any](addresses []string, call func(address string) (*Result, error)) (*Result, error) {
	var denials, failures []error
	for _, address := range addresses {
		if len(denials) > maxComparedIssuers {
			break
		}
		switch next, err := call(address); {
		case errors.Is(err, errStaleRevocation) || errors.Is(err, errStaleListing):
			denials = append(denials, err)
		case err == nil || errors.Is(err, ErrUnknownStream) || errors.Is(err, ErrRevoked) || overload.FindRefusal(err) != nil:
			return next, err
		case errors.Is(err, ErrDenied): // This issuer may lack a new token secret.
			denials = append(denials, err)
		default:
			failures = append(failures, fmt.Errorf("issuer %s: %w", address, err))
		}
	}
	if len(denials) > 0 {
		return nil, denials[0]
	}
	if slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, ErrUntrusted) }) {
		for index, err := range failures {
			if errors.Is(err, ErrUntrusted) { // Another issuer may prove its key at the next attempt.
				failures[index] = errors.New(err.Error())
			}
		}
	}
	return nil, errors.Join(failures...)
}

// callIssuer is safe for concurrent use.
func (e grantExchange) callIssuer(ctx context.Context, address string, request *apiv1.IssueTicketRequest) (*validGrant, error) {
	issuer := e.held.issuer
	issuer.Address = address
	result, err := e.pool.requestTicket(ctx, issuer, request)
	if result.GetIsRevoked() && result.GetStale() {
		return nil, errStaleRevocation
	} else if result.GetIsRevoked() {
		return nil, ErrRevoked
	}
	if err == nil && result.GetErrorCode() != 0 {
		err = connect.NewWireError(connect.Code(result.GetErrorCode()), errors.New(result.GetErrorMessage()))
	}
	if err != nil {
		return nil, classifyError(err, result.GetGrant())
	}
	next, err := validateGrant(address, result.GetGrant())
	if err != nil {
		return nil, err
	}
	return e.replaceOutdatedRoute(next)
}

// replaceOutdatedRoute gives the grant of a lagging issuer the held route. Its ticket and payload keys serve only if the
// stream and its keys are the same.
func (e grantExchange) replaceOutdatedRoute(next *validGrant) (*validGrant, error) {
	if next.ledgerTimeMs > e.held.ledgerTimeMs {
		return next, nil
	}
	route, held := next.grant.GetRoute(), e.held.decodeRoute()
	if ticket.CompareRoute(route, held.GetStreamId(), held.GetRouteVersion()) >= 0 {
		return next, nil
	}
	hasSamePublisher := next.stream.Scope == e.held.stream.Scope && bytes.Equal(route.GetPublisherKey(), held.GetPublisherKey())
	if hasSamePublisher && bytes.Equal(route.GetPreviousServiceKey(), held.GetServiceKey()) {
		return next, nil // The issuer has started from a cache with the next service key, which the relays require.
	}
	if !hasSamePublisher || !bytes.Equal(route.GetServiceKey(), held.GetServiceKey()) {
		return nil, fmt.Errorf("its view of the ledger is outdated: it has route version %d of stream %d, and the subscription has version %d of stream %d",
			route.GetRouteVersion(), route.GetStreamId(), held.GetRouteVersion(), held.GetStreamId())
	}
	next.grant.Route, next.grant.LedgerTimeMs = held, e.held.ledgerTimeMs
	return validateGrant(next.issuer.Address, next.grant)
}

type callResult struct {
	next *validGrant
	err  error
}

// callIssuers sends request to all addresses at once. The channel gets one result for each.
func (e grantExchange) callIssuers(ctx context.Context, addresses []string, request *apiv1.IssueTicketRequest) <-chan callResult {
	results := make(chan callResult, len(addresses))
	for _, address := range addresses {
		go func() {
			next, err := e.callIssuer(ctx, address, request)
			results <- callResult{next, err}
		}()
	}
	return results
}

// findLastGrant asks the other issuers for a later route of a closed stream than refusal has, and returns the best refusal.
func (e grantExchange) findLastGrant(ctx context.Context, refusal error, addresses []string) error {
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return e.hasFailed[address] })
	request := e.request.CloneVT()
	request.KnownStreamId = math.MaxUint32 // An issuer that has missed the closure then issues no ticket.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := e.callIssuers(ctx, addresses, request)
	for range addresses {
		best, _ := errors.AsType[*ClosedStreamError](refusal)
		if closure, hasGrant := errors.AsType[*ClosedStreamError]((<-results).err); hasGrant && closure.supersedes(best) {
			if refusal = closure; hasLastRoute(refusal) {
				break
			}
		}
	}
	return refusal
}

// findNewerGrant asks some other issuers at once, and returns the grant with the newest route, which may be stale itself.
func (e grantExchange) findNewerGrant(ctx context.Context, stale *validGrant, fallbackAddresses []string) (*validGrant, error) {
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(stale.addresses, fallbackAddresses))))
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == stale.issuer.Address || e.hasFailed[address] })
	rand.Shuffle(len(addresses), func(left, right int) { addresses[left], addresses[right] = addresses[right], addresses[left] })
	addresses = addresses[:min(len(addresses), maxComparedIssuers)]

	request := e.request.CloneVT()
	request.KnownStreamId, request.KnownRouteVersion = stale.grant.GetRoute().GetStreamId(), stale.grant.GetRoute().GetRouteVersion()
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	results, newest := e.callIssuers(ctx, addresses, request), stale
	for range addresses {
		answer := <-results
		if errors.Is(answer.err, ErrUnknownStream) {
			return nil, answer.err
		}
		if known := newest.grant.GetRoute(); answer.err == nil && ticket.CompareRoute(answer.next.grant.GetRoute(), known.GetStreamId(), known.GetRouteVersion()) > 0 {
			if newest = answer.next; !newest.grant.GetStale() {
				break
			}
		}
	}
	newest.grant.TimeMs += time.Since(newest.receivedAt).Milliseconds() // The subscriber sets its clock by it.
	return newest, nil
}
