package verifier

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/history"
)

// Follower verifies a history as it grows. It is not safe for concurrent use.
type Follower struct {
	options Options
	// replay is nil before the first part.
	replay *replay
}

// NewFollower returns a follower whose first part is an export. It calls the callbacks of options for each part.
func NewFollower(options Options) *Follower { return &Follower{options: options} }

// NewRequest returns the request for the part that follows the verified records.
func (f *Follower) NewRequest() *apiv1.ExportRequest {
	if f.replay == nil {
		return new(apiv1.ExportRequest)
	}
	rootHash := f.replay.ledger.GetRootHash()
	return &apiv1.ExportRequest{FirstRecordIndex: f.replay.ledger.GetRecordCount(), PrefixRootHash: rootHash[:]}
}

// VerifyPart is Verify for the answer to NewRequest. The report covers all parts. Discard the follower after an error.
func (f *Follower) VerifyPart(ctx context.Context, part io.Reader) (*Report, error) {
	reader := bufio.NewReaderSize(part, readBufferSize)
	header, err := readHeader(reader)
	if err != nil {
		return nil, err
	}
	if f.replay == nil {
		if f.replay, err = startReplay(header, reader, f.options); err != nil {
			return nil, err
		}
	}
	if header.FirstRecordIndex == 0 { // A node of an older release omits nothing.
		if header.FirstRecordIndex, err = f.skipVerifiedRecords(reader, header.Checkpoint); err != nil {
			return nil, err
		}
	}
	if expectedIndex := f.replay.ledger.GetRecordCount(); header.FirstRecordIndex != expectedIndex || header.Checkpoint.RecordCount < expectedIndex {
		return nil, fmt.Errorf("%w: it has the records from %d to %d, expected from %d", ErrInvalidHeader, header.FirstRecordIndex, header.Checkpoint.RecordCount, expectedIndex)
	}
	return f.replay.verifyRecords(ctx, reader, header.Checkpoint)
}

// skipVerifiedRecords reads the start of a whole export, which must be the verified records, and returns their number.
func (f *Follower) skipVerifiedRecords(export io.Reader, end *apiv1.LedgerCheckpoint) (uint64, error) {
	verified := f.replay.ledger.GetTree()
	skipped, err := history.ReadTree(export, min(verified.GetRecordCount(), end.RecordCount))
	if err != nil {
		return 0, newRecordError(skipped.GetRecordCount(), err)
	}
	if skipped.GetRootHash() != verified.GetRootHash() {
		return 0, fmt.Errorf("%w: the export of %d records does not begin with the verified %d records with root %v",
			ErrHistoryChanged, end.RecordCount, verified.GetRecordCount(), verified.GetRootHash())
	}
	return verified.GetRecordCount(), nil
}

// Witness compares the checkpoints that the members have signed. It is not safe for concurrent use.
type Witness struct {
	network Hash
	// logs has one element for each lineage that a node has named in the last call of Compare.
	logs map[uint64]*attestation.CheckpointLog
}

// NewWitness returns a witness of the network with genesisHash.
func NewWitness(genesisHash Hash) *Witness { return &Witness{network: genesisHash} }

// Compare takes a recent status of each node that answers, and returns a proof once two checkpoints of one round differ.
// Call it about once a round.
func (w *Witness) Compare(members []*apiv1.LedgerMember, statuses []*apiv1.NodeStatus) *apiv1.Equivocation {
	logs := map[uint64]*attestation.CheckpointLog{}
	var proof *apiv1.Equivocation
	for _, status := range statuses {
		scope := attestation.Scope{Network: w.network, LineageID: status.GetLineage().GetId()}
		logs[scope.LineageID] = cmp.Or(logs[scope.LineageID], w.logs[scope.LineageID], new(attestation.CheckpointLog))
		for _, attested := range slices.Concat(status.GetCheckpoints(), status.GetEquivocation().GetAttestations()) {
			if attestation.Verify(members, scope, attestation.CheckpointKind, attested) != nil {
				continue
			}
			if found := logs[scope.LineageID].Add(members, scope, attested); len(found.GetAttestations()) > len(proof.GetAttestations()) {
				proof = found
			}
		}
	}
	if len(statuses) > 0 {
		w.logs = logs
	}
	return proof
}
