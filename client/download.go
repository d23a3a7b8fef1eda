package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// downloadSilenceTimeout covers the signing of a fresh checkpoint across a leader election. It is shorter than the
// commands' default timeout, so that they fail over from a silent node.
const downloadSilenceTimeout = 20 * time.Second

// Export writes the ledger's history to output, up to a signed checkpoint that covers everything acknowledged
// before the call. After an error, output holds a truncated export, which the verifier refuses.
func (c *Client) Export(ctx context.Context, output io.Writer) error {
	return download(ctx, c, service.Export, &apiv1.ExportRequest{}, output)
}

// Backup writes a file from which the whole ledger can be restored. Config.Key must be the admin key or a ledger
// member's node key.
func (c *Client) Backup(ctx context.Context, output io.Writer) error {
	return download(ctx, c, service.Backup, &apiv1.BackupRequest{}, output)
}

// download fails over only until the first byte is written: another node's file could differ.
func download[Request any](
	ctx context.Context, c *Client,
	method func(service, context.Context, *Request) (*connect.ServerStreamForClient[apiv1.FileChunk], error),
	request *Request, output io.Writer,
) error {
	return c.retry(ctx, func(current *attempt) error {
		if err := probeNode(ctx, current); err != nil {
			return err
		}
		writtenBytes := 0
		err := receiveStream(ctx, c, current, downloadSilenceTimeout, method, request, func(chunk *apiv1.FileChunk) error {
			writtenBytes += len(chunk.Data)
			_, err := output.Write(chunk.Data)
			return err
		})
		switch {
		case err == io.EOF: //nolint:errorlint // A wrapped io.EOF is a broken connection, not the regular end.
			return nil
		case writtenBytes > 0 && !errors.As(err, new(finalError)):
			return finalError{fmt.Errorf("%w: download from node %d ended after %d bytes: %w", ErrUnavailable, current.node.member.Id, writtenBytes, err)}
		}
		return err
	})
}

// probeNode returns an error if the attempt's node is silent, which a download would notice only after downloadSilenceTimeout.
func probeNode(ctx context.Context, current *attempt) error {
	ctx, cancel := context.WithTimeout(ctx, current.timeout)
	defer cancel()
	_, _ = current.node.getService().GetNodeStatus(ctx, &apiv1.GetNodeStatusRequest{}) // The download meets any other failure too.
	return ctx.Err()
}
