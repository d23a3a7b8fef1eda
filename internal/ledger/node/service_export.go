package node

import (
	"bufio"
	"context"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// chunkBytes is the size of a FileChunk. Both ends time out on whole chunks, so one is no larger than an HTTP/2 frame.
const chunkBytes = largeMessageBytes

// waitForCheckpoint returns a signed checkpoint that covers at least recordCount records, within about one round.
func (s *service) waitForCheckpoint(ctx context.Context, recordCount uint64) (*apiv1.LedgerCheckpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout+2*time.Duration(s.config.Genesis.Parameters.RoundMs)*time.Millisecond)
	defer cancel()
	signed, err := s.ledger.waitForSummary(ctx, func(current *summary) bool { return current.checkpoint.GetRecordCount() >= max(recordCount, 1) })
	if err != nil {
		return nil, newError(connect.CodeUnavailable, "the beacon has signed no checkpoint of %d records yet: %w", recordCount, err)
	}
	return signed.checkpoint, nil
}

func (s *service) GetCheckpoint(ctx context.Context, _ *apiv1.GetCheckpointRequest) (*apiv1.LedgerCheckpoint, error) {
	if err := s.passBarrier(ctx); err != nil {
		return nil, err
	}
	return s.waitForCheckpoint(ctx, 0)
}

func (s *service) GetInclusionProof(ctx context.Context, request *apiv1.GetInclusionProofRequest) (*apiv1.InclusionProof, error) {
	if err := s.passBarrier(ctx); err != nil {
		return nil, err
	}
	if recordCount := s.ledger.getRecordCount(); request.RecordIndex >= recordCount {
		return nil, newError(connect.CodeNotFound, "record %d of %d", request.RecordIndex, recordCount)
	}
	checkpoint, err := s.waitForCheckpoint(ctx, request.RecordIndex+1)
	if err != nil {
		return nil, err
	}
	release, err := s.archiveQueries.acquire(ctx, s.identifyCaller(ctx))
	if err != nil {
		return nil, err
	}
	defer release()
	return s.ledger.GetHistory().ProveInclusion(request.RecordIndex, checkpoint)
}

func (s *service) Export(ctx context.Context, request *apiv1.ExportRequest, stream *connect.ServerStream[apiv1.FileChunk]) error {
	if err := s.passBarrier(ctx); err != nil {
		return err
	}
	checkpoint, err := s.waitForCheckpoint(ctx, s.ledger.getRecordCount())
	if err != nil {
		return err
	}
	if err := s.checkExportPrefix(request, checkpoint); err != nil {
		return err
	}
	header := &apiv1.ExportHeader{Genesis: s.config.Genesis, Checkpoint: checkpoint, FirstRecordIndex: request.FirstRecordIndex}
	var start *apiv1.SignedState
	if len(request.StateAttestations) > 0 {
		var summary *apiv1.StateSummary
		if start, summary, err = s.loadSignedState(ctx, request.StateAttestations); err != nil {
			return err
		}
		header.FirstRecordIndex = summary.RecordCount
		// The next checkpoint covers the reveal of this one, which a verifier needs after the state.
		if header.Checkpoint, err = s.waitForCheckpoint(ctx, s.ledger.getRecordCount()); err != nil {
			return err
		}
	}
	if header.FirstRecordIndex == 0 {
		if err := s.requireWholeHistory(); err != nil {
			return err
		}
	}
	return s.sendFile(ctx, s.identifyCaller(ctx), stream, func(writer io.Writer) error { return s.ledger.GetHistory().WriteExportPart(writer, header, start) })
}

func (s *service) checkExportPrefix(request *apiv1.ExportRequest, checkpoint *apiv1.LedgerCheckpoint) (err error) {
	isPrefix := request.FirstRecordIndex == 0
	if !isPrefix && request.FirstRecordIndex <= checkpoint.RecordCount {
		isPrefix, err = s.ledger.HasPrefix(&replica.Head{RecordCount: request.FirstRecordIndex, RootHash: request.PrefixRootHash})
	}
	if err == nil && !isPrefix {
		return newError(connect.CodeFailedPrecondition, "the ledger's %d records do not begin with the caller's %d, whose root is %.32x",
			checkpoint.RecordCount, request.FirstRecordIndex, request.PrefixRootHash)
	}
	return err
}

func (s *service) Backup(ctx context.Context, _ *apiv1.BackupRequest, stream *connect.ServerStream[apiv1.FileChunk]) error {
	if err := s.requireBackupKey(ctx); err != nil {
		return err
	}
	if err := s.requireWholeHistory(); err != nil {
		return err
	}
	holder := quotaHolder{key: s.identifyCaller(ctx).key, class: trustedSigner}
	return s.sendFile(ctx, holder, stream, func(writer io.Writer) error { return s.replica.Backup(ctx, writer) })
}

// requireWholeHistory refuses a download before its first byte, after which a client can no longer fail over.
func (s *service) requireWholeHistory() error {
	if err := s.ledger.GetHistory().CheckColdDirectory(); err != nil {
		return newError(connect.CodeUnavailable, "node %d: %w", s.id, err)
	}
	return nil
}

// requireBackupKey admits the admin and the ledger members. A backup holds nothing secret, but taking one pauses the
// application of entries while the state is copied.
func (s *service) requireBackupKey(ctx context.Context) error {
	key, err := getCaller(ctx).getKey()
	if err != nil {
		return newError(connect.CodeUnauthenticated, "Backup needs the admin key or a member's node key as the TLS client certificate: %w", err)
	}
	network, err := s.GetNetwork(ctx, nil)
	if err != nil {
		return err
	}
	var adminKey identity.PublicKey
	s.ledger.read(func(ledger *state.State) { adminKey = ledger.GetAdminKey() })
	if key == adminKey || findMember(network.Members, key) != nil {
		return nil
	}
	return newError(connect.CodePermissionDenied, "key %s is neither the admin key nor a ledger member's node key", key)
}

func (s *service) sendFile(ctx context.Context, holder quotaHolder, stream *connect.ServerStream[apiv1.FileChunk], write func(io.Writer) error) error {
	release := s.downloads.acquire(holder, 1)
	if release == nil {
		s.metrics.refusals.WithLabelValues("downloads").Inc()
		return newError(connect.CodeResourceExhausted, "node %d is already sending %d exports; a funded key as the TLS client certificate has a slot of its own",
			s.id, s.downloads.limits.shared)
	}
	defer release()
	buffered := bufio.NewWriterSize(chunkWriter(func(chunk *apiv1.FileChunk) error { return sendMessage(ctx, stream, chunk) }), chunkBytes)
	if err := write(buffered); err != nil {
		return newError(connect.CodeUnavailable, "node %d: %w", s.id, err)
	}
	return buffered.Flush()
}

type chunkWriter func(*apiv1.FileChunk) error

func (send chunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		if err := send(&apiv1.FileChunk{Data: chunk}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
