package cli

import (
	"context"
	"errors"
	"slices"
	"strings"
	"unicode"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/streamlist"
	"github.com/streamjury/streamjury/internal/protocol"
)

// listNameCandidates returns the stream names that the argument name may select, in order of precedence. Commands create
// only normalized names, but the API accepts any Unicode form.
func listNameCandidates(name string) []string {
	return slices.Compact([]string{name, streamlist.NormalizeName(name)})
}

// foldSpaces replaces each Unicode space in name, such as the no-break space that editors insert, with U+0020.
func foldSpaces(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) {
			return ' '
		}
		return character
	}, name)
}

// resolveStreamName returns the stream name that name selects in every command. hasStream must count the sponsor's closed
// streams too, so that a closure never changes the result. It is not called for a normalized name.
func resolveStreamName(name string, hasStream func(name string) (bool, error)) (string, error) {
	candidates := listNameCandidates(name)
	for _, candidate := range candidates[:len(candidates)-1] {
		if exists, err := hasStream(candidate); exists || err != nil {
			return candidate, err
		}
	}
	return candidates[len(candidates)-1], nil
}

// hasStream reports whether the sponsor has an open or closed stream of exactly this name.
func hasStream(ctx context.Context, ledger *client.Client, sponsorID protocol.SponsorID, name string) (bool, error) {
	_, err := ledger.GetStreamByName(ctx, sponsorID, name)
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// streamNameIndex resolves many names against one listing of a sponsor's streams.
type streamNameIndex struct {
	newestByName          map[string]*apiv1.Stream
	openNamesByNormalized map[string]string
}

func newStreamNameIndex(newestByName map[string]*apiv1.Stream) streamNameIndex {
	index := streamNameIndex{newestByName, map[string]string{}}
	for name, stream := range newestByName {
		if isStreamOpen(stream) {
			index.openNamesByNormalized[streamlist.NormalizeName(name)] = name
		}
	}
	return index
}

func (i streamNameIndex) resolveName(name string) string {
	resolved, _ := resolveStreamName(name, func(name string) (bool, error) { return i.newestByName[name] != nil, nil }) // The lookup cannot fail.
	return resolved
}

// resolveOrderName returns the name to order. It refuses to create a name that is not normalized, and to fund a stream
// while another one is open under a different Unicode form of name, which an earlier order may have selected.
func (i streamNameIndex) resolveOrderName(name string) (string, error) {
	resolved, normalized := i.resolveName(name), streamlist.NormalizeName(name)
	selected := i.newestByName[resolved]
	switch openName, hasOpenForm := i.openNamesByNormalized[normalized]; {
	case resolved != normalized && !isStreamOpen(selected):
		return "", newUsageError("the name %+q selects the closed stream %d: use its composed Unicode form %q", name, selected.Id, normalized)
	case resolved != normalized && isStreamOpen(i.newestByName[normalized]):
		return "", newUsageError("the name %+q may mean the open stream %d or %d: use `stream top-up` for the first, or the composed Unicode form %q for the second",
			name, selected.Id, i.newestByName[normalized].Id, normalized)
	case hasOpenForm && !isStreamOpen(selected):
		return "", newUsageError("the name %+q may mean the open stream %+q: copy that name from `stream list`, or choose another", name, openName)
	}
	return resolved, nil
}
