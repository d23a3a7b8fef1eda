package client

import (
	"context"
	"io"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// ExportPart is Export without the records that request leaves out.
func (c *Client) ExportPart(ctx context.Context, request *apiv1.ExportRequest, output io.Writer) error {
	return download(ctx, c, service.Export, request, output)
}
