package member

import (
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/protocol"
)

// reportedCheckpointCount covers every round whose share a report holds.
const reportedCheckpointCount = 4

// checkpointExchange signs each checkpoint for which this member gives a share, and compares it with the other members'.
// A leader that shows two members different logs, to choose between two values of a round, leaves that evidence.
type checkpointExchange struct {
	log attestation.CheckpointLog
	// own is immutable, and holds the newest attestations, the last one of lastRound.
	own       []*apiv1.Attestation
	lastRound uint64
	// received holds each peer's newest attestations until the next Step.
	received map[protocol.ReplicaID][]*apiv1.Attestation
	// equivocation is of the first round with two checkpoints; nil before that.
	equivocation *apiv1.Equivocation
}

func (e *checkpointExchange) receive(from protocol.ReplicaID, attestations []*apiv1.Attestation) {
	if e.received == nil {
		e.received = map[protocol.ReplicaID][]*apiv1.Attestation{}
	}
	e.received[from] = slices.DeleteFunc(attestations[:min(len(attestations), reportedCheckpointCount)],
		func(attested *apiv1.Attestation) bool { return attested.MemberId != uint64(from) })
}

// step signs only if mayAttest, because a node with an unconfirmed history may be replaying a damaged disk.
func (e *checkpointExchange) step(config machine.DriverConfig, view machine.View, mayAttest bool) {
	for _, checkpoint := range view.UnsignedCheckpoints {
		if mayAttest && checkpoint.Round > e.lastRound {
			attested := attestation.SignCheckpoint(config.NodeKey, config.ID, view.Scope, checkpoint)
			e.own, e.lastRound = append(slices.Clip(e.own[max(0, len(e.own)+1-reportedCheckpointCount):]), attested), checkpoint.Round
			e.compare(view, attested)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(e.received)) {
		for _, attested := range e.received[id] {
			e.compare(view, attested)
		}
	}
	clear(e.received)
}

func (e *checkpointExchange) compare(view machine.View, attested *apiv1.Attestation) {
	found := e.log.Add(beacon.ListParticipants(view.BeaconState), view.Scope, attested)
	if found != nil && (e.equivocation == nil || e.equivocation.Round == found.Round) {
		e.equivocation = found
	}
}
