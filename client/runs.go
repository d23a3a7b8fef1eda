package client

import (
	"context"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// GetRunLogs returns the recent publishers of up to 1,000 streams.
func (c *Client) GetRunLogs(ctx context.Context, request *apiv1.GetRunLogsRequest) (*apiv1.GetRunLogsResponse, error) {
	return call(ctx, c, service.GetRunLogs, request)
}
