package client

import (
	"context"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// GetRunLogs returns the recent publishers of up to 1,000 streams. Its time is the earlier of two members'.
func (c *Client) GetRunLogs(ctx context.Context, request *apiv1.GetRunLogsRequest) (*apiv1.GetRunLogsResponse, error) {
	first, second, err := callTwoMembers(ctx, c, service.GetRunLogs, request, func(a, b *apiv1.GetRunLogsResponse) bool {
		return c.areTimesClose(a.TimeMs, b.TimeMs) && slices.EqualFunc(a.Streams, b.Streams, (*apiv1.StreamRuns).EqualVT)
	})
	if err == nil {
		first.TimeMs = min(first.TimeMs, second.TimeMs)
	}
	return first, err
}
