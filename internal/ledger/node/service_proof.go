package node

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/proof"
	"github.com/streamjury/streamjury/internal/protocol"
)

func (s *service) GetProof(ctx context.Context, request *apiv1.GetProofRequest) (*apiv1.Proof, error) {
	recordIndex, err := queryArchive(ctx, s, func(events *archive.Archive) (*uint64, error) { return findSubject(events, request) })
	if err != nil {
		return nil, err
	}
	if _, err := s.waitForCheckpoint(ctx, *recordIndex+1); err != nil {
		return nil, err
	}
	built := new(apiv1.Proof)
	built.KeyChain, err = s.buildProof(ctx, func(builder *proof.Builder) error {
		if request.CaseId != 0 {
			proven, err := builder.ProveCase(*recordIndex, request.CaseId, s.ledger.archive.GetMembership)
			built.Subject = &apiv1.Proof_Case{Case: proven}
			return err
		}
		proven, err := builder.ProvePayment(*recordIndex, request.Epoch, request.RelayId)
		if built.Subject = (&apiv1.Proof_Payment{Payment: proven}); err == nil {
			_, err = requireFound(proven, "payment to relay %d in epoch %d", request.RelayId, request.Epoch)
		}
		return err
	})
	return built, err
}

func findSubject(events *archive.Archive, request *apiv1.GetProofRequest) (*uint64, error) {
	if request.CaseId != 0 {
		recordIndex, isFound, err := events.FindClosure(protocol.CaseID(request.CaseId))
		if err == nil && !isFound {
			err = newError(connect.CodeNotFound, "closed case %d", request.CaseId)
		}
		return &recordIndex, err
	}
	recordIndex, isFound, err := events.FindSettlement(protocol.Epoch(request.Epoch))
	if err == nil && !isFound {
		err = newError(connect.CodeNotFound, "settlement of epoch %d", request.Epoch)
	}
	return &recordIndex, err
}

// buildProof is runProofBuilder for a caller.
func (s *service) buildProof(ctx context.Context, build func(*proof.Builder) error) (*apiv1.KeyChain, error) {
	return queryArchive(ctx, s, func(*archive.Archive) (*apiv1.KeyChain, error) { return s.runProofBuilder(build) })
}

// runProofBuilder returns the key chain of the rounds that build has used. The archive must be current.
func (s *service) runProofBuilder(build func(*proof.Builder) error) (*apiv1.KeyChain, error) {
	sessions, err := s.ledger.archive.ListKeySessions()
	if err != nil {
		return nil, err
	}
	builder := proof.NewBuilder(s.config.Genesis, s.ledger.GetHistory(), sessions, s.keys.getCache())
	if err = build(builder); errors.Is(err, proof.ErrUnprovable) {
		err = newError(connect.CodeFailedPrecondition, "%w; verify a whole export instead", err)
	}
	s.keys.addKeys(builder.GetUsedKeys())
	return builder.GetKeyChain(), err
}
