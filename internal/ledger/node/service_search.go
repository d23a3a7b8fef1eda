package node

import (
	"cmp"
	"context"
	"encoding/hex"
	"iter"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	defaultSearchLimit = 20
	maxSearchLimit     = 200
	maxQueryBytes      = 256
	// minKeyPrefixDigits keeps a short number or word from matching keys by chance.
	minKeyPrefixDigits = 6
)

func (s *service) Search(ctx context.Context, request *apiv1.SearchRequest) (*apiv1.SearchResponse, error) {
	text := strings.TrimSpace(request.Query)
	if text == "" || len(text) > maxQueryBytes {
		return nil, newError(connect.CodeInvalidArgument, "query has %d bytes, expected 1 to %d", len(text), maxQueryBytes)
	}
	query := searchQuery{text: foldText(text), limit: int(min(cmp.Or(request.Limit, defaultSearchLimit), maxSearchLimit))}
	query.id, _ = strconv.ParseUint(strings.TrimPrefix(text, "#"), 10, 64) // Any other text gives an unused ID.

	response, err := scanState(ctx, s, func(ledger *state.State) (*apiv1.SearchResponse, error) {
		relayIDs := findMatches(query, ledger.GetRelayCount(), ledger.IterateRelayIDs(0), func(id protocol.RelayID) bool {
			relay := ledger.GetRelay(id)
			return relay != nil && (uint64(id) == query.id || query.matchesText(relay.Address) || query.matchesKey(relay.NodeKey) || query.matchesKey(relay.OwnerKey))
		})
		streamIDs := findMatches(query, ledger.GetStreamCount(), ledger.IterateStreamIDs(0), func(id protocol.StreamID) bool {
			settings := ledger.ObserveStream(id).Record.GetSettings()
			return settings != nil && (uint64(id) == query.id || query.matchesText(settings.Name) || query.matchesKey(settings.PublisherKey))
		})
		sponsorIDs := findMatches(query, ledger.GetSponsorCount(), iterateIDs[protocol.SponsorID](0, ledger.GetSponsorCount()), func(id protocol.SponsorID) bool {
			sponsor := ledger.GetSponsor(id)
			return uint64(id) == query.id || query.matchesText(sponsor.Name) || query.matchesKey(sponsor.Key) || query.matchesKey(sponsor.Services.GetServiceKey())
		})
		return &apiv1.SearchResponse{
			Relays:   getRecords(relayIDs, ledger.GetRelay),
			Streams:  getStreams(ledger, streamIDs),
			Sponsors: getRecords(sponsorIDs, ledger.GetSponsor),
		}, nil
	})
	if err != nil || query.id == 0 {
		return response, err
	}
	switch record, err := s.GetCase(ctx, &apiv1.GetCaseRequest{Id: query.id}); {
	case err == nil:
		response.Cases = []*apiv1.Case{record}
	case connect.CodeOf(err) != connect.CodeNotFound:
		return nil, err
	}
	return response, nil
}

type searchQuery struct {
	// text is the result of foldText.
	text  string
	id    uint64
	limit int
}

func (q searchQuery) matchesText(text string) bool {
	return strings.Contains(foldText(text), q.text)
}

// foldText removes the differences of case, and between composed and combining accents.
func foldText(text string) string { return norm.NFC.String(cases.Fold().String(text)) }

func (q searchQuery) matchesKey(key []byte) bool {
	var digits [2 * len(identity.PublicKey{})]byte
	return len(q.text) >= minKeyPrefixDigits && len(q.text) <= 2*len(key) &&
		string(hex.AppendEncode(digits[:0], key)[:len(q.text)]) == q.text
}

// findMatches returns the record with the queried ID first, then the other matches by ascending ID.
func findMatches[ID ~uint32](query searchQuery, count int, candidates iter.Seq[ID], matches func(ID) bool) []ID {
	var ids []ID
	if query.id >= 1 && query.id <= uint64(count) && matches(ID(query.id)) {
		ids = append(ids, ID(query.id))
	}
	for id := range candidates {
		if len(ids) == query.limit {
			break
		}
		if uint64(id) != query.id && matches(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
