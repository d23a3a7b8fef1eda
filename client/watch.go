package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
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
	request = request.CloneVT()
	request.AcceptsCompactRoutes = true
	var assembler rpc.UpdateAssembler
	var abandonedCount atomic.Int32 // Since the last complete update.
	return c.retry(ctx, func(current *attempt) error {
		request.InterruptedUpdates = assembler.Restart()
		isEstablished := false
		defer func() {
			if isEstablished {
				c.nodes.countWatch(-1)
			}
		}()
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		probeContext, stopProbe := context.WithCancel(ctx)
		defer stopProbe()
		go func(watched *nodeConnection) {
			if int(abandonedCount.Load()) >= len(c.nodes.listNodes())/2 {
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
		err := receiveStream(ctx, c, current, c.getWatchTimeout(), service.Watch, request, func(part *apiv1.WatchUpdate) error {
			stopProbe()
			complete, err := assembler.AddPart(part)
			if complete == nil {
				if len(part.Routes) > 0 {
					current.recordProgress()
				}
				malformedErr = err
				return err
			}
			abandonedCount.Store(0)
			current.recordProgress()
			request.KnownVersion, request.KnownTimeMs = complete.Version, complete.Status.GetTimeMs()
			if len(complete.Members) > 0 {
				if err := c.SetMembers(complete.Members); err != nil {
					return err
				}
			}
			if !isEstablished {
				isEstablished = true
				c.nodes.countWatch(1)
			}
			return handle(complete)
		})
		if malformedErr != nil {
			assembler = rpc.UpdateAssembler{}
		}
		return cmp.Or(malformedErr, err) // err would be final, but another node may be intact.
	})
}

// WatchEvents passes handle each event from request.FirstSequence on, with its sequence number, in order and exactly
// once, until ctx ends or handle returns an error. A FirstSequence of 1 replays the whole history; 0 starts with
// the first event after the watch is established. A restore from a backup may reuse sequence numbers, and so ends
// the watch with ErrHistoryChanged.
func (c *Client) WatchEvents(ctx context.Context, request *apiv1.WatchEventsRequest, handle func(sequence uint64, event *apiv1.Event) error) error {
	request = request.CloneVT()
	getFirstRestoreCount := sync.OnceValue(c.nodes.history.getRestoreCount)
	isRestored := func() bool { return getFirstRestoreCount() != c.nodes.history.getRestoreCount() }
	return c.retry(ctx, func(current *attempt) error {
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
