package client

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/agreed"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol"
)

// getWatchTimeout tolerates one late heartbeat.
func (c *Client) getWatchTimeout() time.Duration {
	return 2*rpc.GetHeartbeatInterval(c.config.Genesis.Parameters) + time.Second
}

// Watch passes handle the state that request.Filter selects, and then each change and heartbeat, until ctx ends or
// handle returns an error. Every update is complete, and two members have shown its records, so the first may replace
// everything whatever request.KnownVersion is. After a failover the watch resumes from the last update. Do not modify a
// record: later updates are compared with it.
func (c *Client) Watch(ctx context.Context, request *apiv1.WatchRequest, handle func(*apiv1.WatchUpdate) error) error {
	if c.nodes.isTrusted(c.nodes.selectNode(nil)) {
		if err := c.watchTrusted(ctx, request, handle); !errors.Is(err, errUnconfirmed) {
			return err
		}
	}
	watchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	known := agreed.NewSnapshot(c.config.Genesis.Parameters)
	var handleErr error
	err := c.watchPair(watchContext, (&agreed.Agreement{
		Filter: request.GetFilter(), Logger: c.nodes.history.logger, GetSnapshot: func() *agreed.Snapshot { return known }, OnClock: func(protocol.Timestamp) {},
		OnAgreed: func(first, second *agreed.Snapshot, _ time.Time) {
			if handleErr != nil {
				return
			}
			update := known.NewUpdate(first, second, request.GetFilter())
			known.ReduceUpdate(update)
			known, _ = known.ApplyUpdate(update)
			if handleErr = c.passUpdate(update, handle); handleErr != nil {
				cancel()
			}
		},
	}).OpenSource)
	return cmp.Or(handleErr, err)
}

// watchTrusted is Watch on one member at a time. It returns errUnconfirmed once that member needs a second one.
func (c *Client) watchTrusted(ctx context.Context, request *apiv1.WatchRequest, handle func(*apiv1.WatchUpdate) error) error {
	cursor := newWatchCursor(request)
	var abandonedCount atomic.Int32
	return c.retry(ctx, func(current *attempt) error {
		return c.watchNode(ctx, current, cursor, &abandonedCount, func(update *apiv1.WatchUpdate) error {
			if !c.nodes.isTrusted(current.node) {
				return errUnconfirmed
			}
			return c.passUpdate(update, handle)
		})
	})
}

func (c *Client) passUpdate(update *apiv1.WatchUpdate, handle func(*apiv1.WatchUpdate) error) error {
	if len(update.Members) > 0 {
		if err := c.SetMembers(update.Members); err != nil {
			return err
		}
	}
	return handle(update)
}

// watchCursor is what a watch keeps from one connection to the next.
type watchCursor struct {
	request   *apiv1.WatchRequest
	assembler rpc.UpdateAssembler
	// hasPartialProgress is true if the last connection ended inside an update, after some of its routes.
	hasPartialProgress bool
}

func newWatchCursor(request *apiv1.WatchRequest) *watchCursor {
	cursor := &watchCursor{request: request.CloneVT()}
	cursor.request.AcceptsCompactRoutes = true
	return cursor
}

// watchNode runs one attempt of a watch. abandonedCount counts the nodes that it has left as silent since its last update.
func (c *Client) watchNode(ctx context.Context, current *attempt, cursor *watchCursor, abandonedCount *atomic.Int32, handle func(*apiv1.WatchUpdate) error) error {
	cursor.request.InterruptedUpdates, cursor.hasPartialProgress = cursor.assembler.Restart(), false
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	probeContext, stopProbe := context.WithCancel(ctx)
	defer stopProbe()
	go func(watched *nodeConnection) {
		if int(abandonedCount.Load()) >= c.nodes.countNodes()/2 {
			return // If a majority seems silent, the cause is the client's own link.
		}
		if responder := c.findResponsiveNode(probeContext, watched); responder != nil {
			abandonedCount.Add(1)
			c.nodes.failOver(watched)
			c.nodes.prefer(ReplicaID(responder.member.Id))
			cancel(errStreamSilent)
		}
	}(current.node)
	var malformedErr error
	err := receiveStream(ctx, c, current, c.getWatchTimeout(), service.Watch, cursor.request, func(part *apiv1.WatchUpdate) error {
		stopProbe()
		complete, err := cursor.assembler.AddPart(part)
		if complete == nil {
			if len(part.Routes) > 0 {
				current.recordProgress()
				cursor.hasPartialProgress = true
			}
			malformedErr = err
			return err
		}
		abandonedCount.Store(0)
		current.recordProgress()
		cursor.request.KnownVersion, cursor.request.KnownTimeMs, cursor.hasPartialProgress = complete.Version, complete.Status.GetTimeMs(), false
		return handle(complete)
	})
	if malformedErr != nil {
		cursor.assembler, cursor.hasPartialProgress = rpc.UpdateAssembler{}, false
	}
	return cmp.Or(malformedErr, err) // err would be final, but another node may be intact.
}
