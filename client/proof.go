package client

import (
	"context"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// GetProof returns the proof of a closed case or of a payment, for verifier.VerifyProof.
func (c *Client) GetProof(ctx context.Context, request *apiv1.GetProofRequest) (*apiv1.Proof, error) {
	return call(ctx, c, service.GetProof, request)
}
