package client

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// maxStateSearches bounds the saved states that ExportSince passes over because too few members hold them.
const maxStateSearches = 32

// ExportSince is Export from the newest state, at or before since, that a majority of the members has saved and attested.
// It returns ErrNotFound if there is none. verifier.Options.From accepts the result.
func (c *Client) ExportSince(ctx context.Context, since time.Time, output io.Writer) error {
	network, err := c.GetNetwork(ctx)
	if err != nil {
		return err
	}
	timeMs := since.UnixMilli()
	for range maxStateSearches {
		var newestMs int64
		for body, attestations := range c.collectStateAttestations(ctx, network.Members, timeMs) {
			if len(attestations) > len(network.Members)/2 {
				return c.ExportPart(ctx, &apiv1.ExportRequest{StateAttestations: attestations}, output)
			}
			if summary := new(apiv1.StateSummary); summary.UnmarshalVT([]byte(body)) == nil && summary.TimeMs <= timeMs {
				newestMs = max(newestMs, summary.TimeMs)
			}
		}
		if timeMs = newestMs - 1; newestMs == 0 {
			break
		}
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	return fmt.Errorf("%w: no majority of the members answers with a saved state at or before %s", ErrNotFound, since.UTC().Format(time.RFC3339))
}

// collectStateAttestations groups the answers of members by their body.
func (c *Client) collectStateAttestations(ctx context.Context, members []*apiv1.LedgerMember, timeMs int64) map[string][]*apiv1.Attestation {
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	answers := make([]*apiv1.Attestation, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		if node := c.nodes.findNode(ReplicaID(member.Id)); node != nil {
			calls.Go(func() {
				answers[index], _ = node.getService().GetStateAttestation(ctx, &apiv1.GetStateAttestationRequest{TimeMs: timeMs})
			})
		}
	}
	calls.Wait()
	grouped := map[string][]*apiv1.Attestation{}
	for _, answer := range answers {
		if answer != nil {
			grouped[string(answer.Body)] = append(grouped[string(answer.Body)], answer)
		}
	}
	return grouped
}
