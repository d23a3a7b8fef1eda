package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// maxEventWait is how long one call waits for an event. The attempt's timeout must leave time for it.
const maxEventWait = time.Second

// WatchEvents passes handle each event from request.FirstSequence on, with its sequence number, in order and exactly
// once, until ctx ends or handle returns an error. A FirstSequence of 1 replays the whole history; 0 starts with
// the first event after the watch is established. A restore from a backup may reuse sequence numbers, and so ends
// the watch with ErrHistoryChanged.
func (c *Client) WatchEvents(ctx context.Context, request *apiv1.WatchEventsRequest, handle func(sequence uint64, event *apiv1.Event) error) error {
	nextSequence, restoreCount := request.GetFirstSequence(), -1
	for {
		first, second, err := callTwoMembers(ctx, c, c.pollEvents, &apiv1.WatchEventsRequest{FirstSequence: nextSequence, IncludeCharges: request.GetIncludeCharges()}, haveSameStart)
		if restoreCount >= 0 && restoreCount != c.GetRestoreCount() {
			return fmt.Errorf("%w: it was restored from a backup", ErrHistoryChanged)
		} else if err != nil {
			return err
		}
		nextSequence, restoreCount = getFirstSequence(first), c.GetRestoreCount()
		for _, event := range first.Events[:min(len(first.Events), len(second.Events))] {
			if err := handle(nextSequence, event); err != nil {
				return err
			}
			nextSequence++
		}
	}
}

// pollEvents returns the first batch of events of a watch, or an empty one after a short wait.
func (c *Client) pollEvents(node service, ctx context.Context, request *apiv1.WatchEventsRequest) (response *apiv1.WatchEventsResponse, _ error) { //nolint:revive // It has the form of a method of service.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := node.WatchEvents(ctx, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer cancel() // Close would otherwise read the stream to its end.
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
	}
	if response = stream.Msg(); len(response.Events) == 0 && request.FirstSequence != 0 {
		defer time.AfterFunc(min(maxEventWait, c.config.AttemptTimeout/3), cancel).Stop()
		for len(response.Events) == 0 && stream.Receive() {
			response = stream.Msg()
		}
	}
	return response, nil
}

func getFirstSequence(batch *apiv1.WatchEventsResponse) uint64 {
	return batch.NextSequence - uint64(len(batch.Events))
}

// haveSameStart reports whether one batch begins with the other. It must be half as long, or one member could withhold or
// trickle the events.
func haveSameStart(a, b *apiv1.WatchEventsResponse) bool {
	count := min(len(a.Events), len(b.Events))
	return getFirstSequence(a) == getFirstSequence(b) && 2*count >= max(len(a.Events), len(b.Events)) &&
		slices.EqualFunc(a.Events[:count], b.Events[:count], (*apiv1.Event).EqualVT)
}
