package node

import (
	"bytes"
	"context"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/proof"
	"github.com/streamjury/streamjury/internal/ledger/replica"
)

// stateOfferInterval lets a node that has just started offer a state about as soon as it can lead.
const stateOfferInterval = time.Second

// stateOffer exchanges the attestations of the newest saved state with the peers, and gives the replica a state that a
// majority has attested. An empty node then need not replay the history before it.
type stateOffer struct {
	*service
	// offeredBody is the summary of the state that the replica has, or that has no key chain.
	offeredBody []byte
}

// update does nothing until a later call if the state, the attestations or the archive are not ready.
func (o *stateOffer) update(ctx context.Context) {
	current, own := o.ledger.summary.Load(), new(apiv1.Attestation)
	timesMs, _ := o.listStateTimes()
	if current.status.RulesVersion < machinestore.SegmentRulesVersion || len(timesMs) == 0 || o.readState(timesMs[len(timesMs)-1], own) != nil {
		return
	}
	encoded, _ := own.MarshalVT() // The generated encoder has no failure path.
	o.replica.BroadcastAttestation(encoded)
	attestations := []*apiv1.Attestation{own}
	for _, encoded := range o.replica.ListAttestations() {
		if attested := new(apiv1.Attestation); attested.UnmarshalVT(encoded) == nil && bytes.Equal(attested.Body, own.Body) {
			attestations = append(attestations, attested)
		}
	}
	summary, err := proof.DecodeStateSummary(own)
	if err != nil || bytes.Equal(own.Body, o.offeredBody) || current.checkpoint.GetRound() < summary.Round ||
		len(attestations) < beacon.GetThreshold(len(beacon.ListKeyHolders(current.view.BeaconState))) || o.waitForArchive(ctx) != nil {
		return
	}
	chain, err := o.runProofBuilder(func(builder *proof.Builder) error { return proveStateKey(builder, summary) })
	if err != nil {
		o.offeredBody = own.Body
		o.config.Logger.Warn("an empty node will replay the whole history", "error", err)
		return
	}
	if _, err := o.completeState(summary, attestations, chain); err != nil {
		return
	}
	o.offeredBody = own.Body
	o.metrics.offeredStateRound.Set(float64(summary.Round))
	o.replica.SetSignedState(&replica.SignedState{RecordCount: summary.RecordCount, Load: func() ([]byte, error) {
		signed, err := o.completeState(summary, attestations, chain)
		if err != nil {
			return nil, err
		}
		return signed.MarshalVT()
	}})
}
