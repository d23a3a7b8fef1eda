package gateway

import (
	"context"
	"errors"

	"golang.org/x/text/unicode/norm"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/subscriber"
)

// resolveStreamName returns the composed Unicode form of pattern, unless the watchlist has a stream of exactly that name. It
// waits for the issuer only if the watchlist admits both forms.
func (g *gateway) resolveStreamName(ctx context.Context, pattern string) string {
	composed := norm.NFC.String(pattern)
	if composed == pattern || len(g.selectStreams(composed).Sources) == 0 {
		return pattern
	}
	exact := g.selectStreams(pattern)
	if len(exact.Sources) == 0 || protocol.IsWildcard(pattern) {
		return composed
	} else if _, isForwarded := g.forwarded.Load(pattern); isForwarded {
		return pattern
	}
	ctx, cancel := context.WithTimeout(ctx, g.Timeout)
	defer cancel()
	watchlist, _ := g.sharedReceiver.StartWatch(exact) // The request is valid.
	defer watchlist.Close()
	if first, _ := watchlist.Next(ctx); errors.Is(first.Err, subscriber.ErrUnknownStream) || errors.Is(first.Err, subscriber.ErrDenied) {
		return composed
	}
	return pattern // Its subscription reports any other error.
}
