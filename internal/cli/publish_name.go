package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/streamlist"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/publisher"
)

const (
	// cachedNameTimeout is how long publish waits for the ledger before it resolves a name as an earlier run did.
	cachedNameTimeout = 2 * time.Second
	// routeTimeout is how long a line waits for the route of a stream that has just been created.
	routeTimeout = 2 * time.Second
	// routeRetryDelay bounds the share of time for which the lines of one name wait in vain.
	routeRetryDelay = 15 * routeTimeout
)

// getStateDirectory gives each selection of streams a directory of its own, so that one configuration serves several publish commands at once.
func (c *publishCommand) getStateDirectory(ledger *client.Client, key identity.PublicKey, name string) string {
	if c.DataDirectory == "" {
		return ""
	}
	digest := sha256.Sum256(fmt.Append(nil, ledger.NetworkID(), key, name))
	return filepath.Join(c.DataDirectory, fmt.Sprintf("stream-%x", digest[:8]))
}

// resolveName works without the ledger after an earlier run, whose state directory records the resolved name.
func (c *publishCommand) resolveName(s *session, ledger *client.Client, key identity.PrivateKey, argument string) (string, error) {
	hasStateDirectory := func(name string) bool {
		_, err := os.Stat(c.getStateDirectory(ledger, key.Public(), name))
		return err == nil
	}
	return resolveStreamName(argument, func(name string) (bool, error) {
		if hasStateDirectory(name) {
			return true, nil
		}
		timeout, isCached := s.Timeout, hasStateDirectory(streamlist.NormalizeName(name))
		if isCached {
			timeout = min(timeout, cachedNameTimeout)
		}
		ctx, cancel := context.WithTimeout(s.ctx, timeout)
		defer cancel()
		authenticated, err := ledger.CloneWithKey(key) // Anonymous callers cannot exhaust the capacity for this key.
		if err != nil {
			return false, err
		}
		defer authenticated.Close()
		exists, err := hasSponsorStream(ctx, authenticated, key.Public(), name)
		if err != nil && (!isCached || s.ctx.Err() != nil) {
			return false, fmt.Errorf("look up stream %+q: %w", name, err)
		}
		return exists, nil
	})
}

// hasSponsorStream is hasStream for the sponsor to which publisherKey belongs.
func hasSponsorStream(ctx context.Context, ledger *client.Client, publisherKey identity.PublicKey, name string) (bool, error) {
	found, err := findSponsorStream(ctx, ledger, publisherKey, name)
	return found != nil, err
}

// findSponsorStream returns the newest stream called name of the sponsor to which publisherKey belongs, or nil.
func findSponsorStream(ctx context.Context, ledger *client.Client, publisherKey identity.PublicKey, name string) (*apiv1.Stream, error) {
	page, err := ledger.ListStreams(ctx, &apiv1.ListStreamsRequest{PublisherKey: publisherKey.Bytes(), Page: &apiv1.Page{Size: 1}})
	if err != nil || len(page.Streams) == 0 {
		return nil, err
	}
	found, err := ledger.GetStreamByName(ctx, protocol.SponsorID(page.Streams[0].SponsorId), name)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	return found, err
}

// routeWaiter decides which lines wait for a route. Every other stream's lines wait behind them.
type routeWaiter struct {
	publisherKey identity.PublicKey
	findStream   func(ctx context.Context, name string) (*apiv1.Stream, error)
	// retryTimes has the names whose last line has waited in vain.
	retryTimes map[string]time.Time
}

// waitForRoute polls hasRoute until the ledger shows that no open stream of that name has the publisher's key.
func (w *routeWaiter) waitForRoute(ctx context.Context, name string, hasRoute func() bool) {
	if time.Now().Before(w.retryTimes[name]) {
		return
	}
	delete(w.retryTimes, name)
	var query sync.WaitGroup
	defer query.Wait()
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	query.Go(func() {
		if found, err := w.findStream(ctx, name); err == nil && (!isStreamOpen(found) || !bytes.Equal(found.GetSettings().GetPublisherKey(), w.publisherKey.Bytes())) {
			cancel()
		}
	})
	for !hasRoute() {
		if retry.Sleep(ctx, routeTimeout/100) != nil {
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				w.retryTimes[name] = time.Now().Add(routeRetryDelay)
			}
			return
		}
	}
}

// findStream resolves the name on a line. It waits for the route of a stream that has just been created.
func (c *publishCommand) findStream(ctx context.Context, sender *publisher.Publisher, name string) (publisher.StreamID, error) {
	id, err := sender.FindStream(name)
	if err == nil {
		return id, nil
	} else if normalized := streamlist.NormalizeName(name); normalized != name {
		return c.findStream(ctx, sender, normalized)
	} else if !protocol.MatchesAnyName(c.Streams, name) {
		return 0, newUsageError("stream %q is not among the command's arguments", name)
	}
	if sender.IsConnected() {
		c.routes.waitForRoute(ctx, name, func() bool { return c.isPublished(name) })
	}
	return sender.FindStream(name)
}
