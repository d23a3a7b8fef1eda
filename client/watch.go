package client

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

// getWatchTimeout tolerates one late heartbeat.
func (c *Client) getWatchTimeout() time.Duration {
	return 2*rpc.GetHeartbeatInterval(c.config.Genesis.Parameters) + time.Second
}

// Watch passes handle the state that request.Filter selects, and then each change and heartbeat, until ctx ends or
// handle returns an error. Every update is complete: its parts are already merged. After a failover the watch
// resumes from the last update, so the state never moves backward, and keeps the routes that it has of an interrupted one.
// Routes share their endpoints and keys, so clone one before modifying it.
func (c *Client) Watch(ctx context.Context, request *apiv1.WatchRequest, handle func(*apiv1.WatchUpdate) error) error {
	cursor := newWatchCursor(request)
	var abandonedCount atomic.Int32
	return c.retry(ctx, func(current *attempt) error {
		return c.watchNode(ctx, current, cursor, &abandonedCount, func(update *apiv1.WatchUpdate) error {
			if len(update.Members) > 0 && c.nodes.isTrusted(current.node) {
				if err := c.SetMembers(update.Members); err != nil {
					return err
				}
			}
			c.refreshMembersWhenDue()
			return handle(update)
		})
	})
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

// WatchEvents passes handle each event from request.FirstSequence on, with its sequence number, in order and exactly
// once, until ctx ends or handle returns an error. A FirstSequence of 1 replays the whole history; 0 starts with
// the first event after the watch is established. A restore from a backup may reuse sequence numbers, and so ends
// the watch with ErrHistoryChanged.
func (c *Client) WatchEvents(ctx context.Context, request *apiv1.WatchEventsRequest, handle func(sequence uint64, event *apiv1.Event) error) error {
	request = request.CloneVT()
	var firstMark *rpc.HistoryMark
	return c.retry(ctx, func(current *attempt) error {
		isRestored := func() bool {
			mark := current.node.lastMark.Load()
			firstMark = cmp.Or(firstMark, mark)
			return mark != nil && mark.LineageStartedAt > firstMark.LineageStartedAt
		}
		err := receiveStream(ctx, c, current, c.getWatchTimeout(), service.WatchEvents, request, func(response *apiv1.WatchEventsResponse) error {
			if isRestored() {
				return ErrHistoryChanged
			}
			c.refreshMembersWhenDue()
			firstSequence := response.NextSequence - uint64(len(response.Events))
			for index, event := range response.Events {
				if err := handle(firstSequence+uint64(index), event); err != nil {
					return err
				}
			}
			request.FirstSequence = response.NextSequence
			current.recordProgress()
			return nil
		})
		if isRestored() {
			return finalError{fmt.Errorf("%w: it was restored from a backup", ErrHistoryChanged)}
		}
		return err
	})
}
