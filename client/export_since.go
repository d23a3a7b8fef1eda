package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// maxStateSearches bounds the saved states that ExportSince passes over because too few members hold them.
const maxStateSearches = 32

// ExportSince is Export from the newest state, at or before since, that a majority of the members of its time has saved and
// attested. It returns ErrNotFound if there is none. verifier.Options.From accepts the result.
func (c *Client) ExportSince(ctx context.Context, since time.Time, output io.Writer) error {
	if _, err := c.GetNetwork(ctx); err != nil {
		return err
	}
	members, timeMs := c.Members(), since.UnixMilli()
	var refusal error
	for range maxStateSearches {
		states := c.collectSavedStates(ctx, members, timeMs)
		if len(states) == 0 {
			break
		}
		for _, saved := range states {
			// One member could name a state that no other can serve. Only a node knows the members of the state's time, so
			// it counts the majority.
			if len(saved.attestations) < min(2, len(members)) {
				continue
			}
			if err := c.ExportPart(ctx, &apiv1.ExportRequest{StateAttestations: saved.attestations}, output); !errors.Is(err, ErrInvalidRequest) {
				return err
			} else if refusal == nil {
				refusal = err
			}
		}
		timeMs = states[0].timeMs - 1
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	err := fmt.Errorf("%w: no majority of the members answers with a saved state at or before %s", ErrNotFound, since.UTC().Format(time.RFC3339))
	if refusal != nil {
		return fmt.Errorf("%w; the newest was refused: %s", err, refusal.Error())
	}
	return err
}

// savedState has attestations with one body.
type savedState struct {
	timeMs       int64
	attestations []*apiv1.Attestation
}

// collectSavedStates returns the last state of each of members at or before timeMs, newest first.
func (c *Client) collectSavedStates(ctx context.Context, members []*apiv1.LedgerMember, timeMs int64) (states []savedState) {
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
	for _, answer := range answers {
		summary := new(apiv1.StateSummary)
		if answer == nil || summary.UnmarshalVT(answer.Body) != nil || summary.TimeMs > timeMs {
			continue
		}
		index := slices.IndexFunc(states, func(saved savedState) bool { return bytes.Equal(saved.attestations[0].Body, answer.Body) })
		if index < 0 {
			index, states = len(states), append(states, savedState{timeMs: summary.TimeMs})
		}
		states[index].attestations = append(states[index].attestations, answer)
	}
	slices.SortFunc(states, func(a, b savedState) int { return cmp.Compare(b.timeMs, a.timeMs) })
	return states
}
