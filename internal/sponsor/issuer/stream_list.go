package issuer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"net"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

const (
	// listingInterval spaces the listings of all watchlists. Each costs a handshake, so together they take about a tenth of a core.
	listingInterval = 5 * time.Millisecond
	// maxScheduledAccounts is the number of listings in the longest delay at the default epoch.
	maxScheduledAccounts = 120_000
)

// listingSchedule gives each account the next free time for its listings. One that asks early keeps its time, so it delays no other.
type listingSchedule struct {
	mutex    sync.Mutex
	lastAt   protocol.Timestamp
	accounts *simplelru.LRU[string, protocol.Timestamp]
}

func newListingSchedule() *listingSchedule {
	accounts, _ := simplelru.NewLRU[string, protocol.Timestamp](maxScheduledAccounts, nil) // It fails only for a size below 1.
	return &listingSchedule{accounts: accounts}
}

// reserveDelay takes a token's subject or, for public access, the caller's host.
func (s *listingSchedule) reserveDelay(subject string, now protocol.Timestamp, maxDelay time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if dueAt, _ := s.accounts.Get(subject); dueAt > now {
		return dueAt.Sub(now)
	}
	s.lastAt = min(max(s.lastAt.Add(listingInterval), now.Add(issuerclient.MinListingDelay)), now.Add(maxDelay))
	s.accounts.Add(subject, s.lastAt)
	return s.lastAt.Sub(now)
}

func newNameLister(streamsByName map[string]protocol.StreamID) func() []string {
	return sync.OnceValue(func() []string { return slices.Sorted(maps.Keys(streamsByName)) })
}

// selectNames returns the part of sorted that pattern matches.
func selectNames(sorted []string, pattern string) []string {
	prefix, _ := protocol.CutWildcard(pattern)
	sorted = sorted[sort.SearchStrings(sorted, prefix):]
	return sorted[:sort.Search(len(sorted), func(index int) bool { return !protocol.MatchesName(pattern, sorted[index]) })]
}

// listAdmittedNames returns the names of sorted that have prefix, and that one of admitted matches.
func listAdmittedNames(sorted []string, prefix string, admitted []string) (names []string) {
	var ranges [][]string
	sorted = selectNames(sorted, prefix+"*")
	for _, pattern := range admitted {
		if selected := selectNames(sorted, pattern); len(selected) > 0 {
			ranges = append(ranges, selected)
		}
	}
	slices.SortFunc(ranges, func(left, right []string) int { return strings.Compare(left[0], right[0]) })
	for _, selected := range ranges { // Ranges may overlap.
		if len(names) > 0 {
			selected = selected[sort.Search(len(selected), func(index int) bool { return selected[index] > names[len(names)-1] }):]
		}
		names = append(names, selected...)
	}
	return names
}

// ListAdmittedStreams implements the RPC of that name.
func (i *Issuer) ListAdmittedStreams(ctx context.Context, request *apiv1.ListAdmittedStreamsRequest) (*apiv1.ListAdmittedStreamsResponse, error) {
	routes, now, prefix := i.getRoutes(), i.getTime(), request.GetPrefix()
	claims, err := i.config.Access.authenticateToken(ctx, request.GetToken(), now.Time())
	if err == nil {
		err = routes.revocations.checkAccount(claims.Subject, now)
	}
	overlapsPrefix := func(pattern string) bool {
		return strings.HasPrefix(pattern, prefix) || protocol.IsWildcard(pattern) && protocol.MatchesName(pattern, prefix)
	}
	switch {
	case err != nil:
		return nil, err
	case !slices.ContainsFunc(claims.Streams, overlapsPrefix):
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the token's streams claim %q matches no name that begins with %q", claims.Streams, prefix))
	case routes.GetOwnSponsor() == nil:
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("this issuer has no view of the ledger yet"))
	}
	names := listAdmittedNames(routes.listNames(), prefix, claims.Streams)
	if len(names) > issuerclient.MaxListedStreams {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("%d streams begin with %q, limit is %d", len(names), prefix, issuerclient.MaxListedStreams))
	}
	digest := fnv.New64a()
	_, _ = digest.Write([]byte(strings.Join(names, "\x00")))
	response := &apiv1.ListAdmittedStreamsResponse{
		Digest: digest.Sum64() | 1, PollAfterMs: i.listings.reserveDelay(cmp.Or(claims.Subject, getCallerHost(ctx)), now, wire.GetRetentionTime(i.epochLength)/2).Milliseconds(),
		Stale: !i.config.View.IsConnected(), IssuerAddresses: routes.getIssuerAddresses(),
	}
	if response.Digest != request.GetKnownDigest() {
		response.Names = names
	}
	return response, nil
}

func getCallerHost(ctx context.Context) (host string) {
	if call, exists := connect.CallInfoForHandlerContext(ctx); exists {
		host, _, _ = net.SplitHostPort(call.Peer().Addr)
	}
	return host
}
