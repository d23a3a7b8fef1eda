package node

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/proof"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Every node saves its state after the same log entries, and attests its hash. That is no part of consensus: if two releases
// encode a state differently, that state only lacks a majority.
const (
	// statesDirectoryName holds a file for each state, named by its time: a frame with the attestation, and one with the
	// SignedState.
	statesDirectoryName = "states"
	// epochsPerSavedState is an hour at the default epoch length, and statesPerDay then a day.
	epochsPerSavedState, statesPerDay = 6, 24
	// defaultStateRetention applies without a Retention.
	defaultStateRetention = 30 * 24 * time.Hour
)

// captureDueState follows each log entry on its goroutine, without the lock. previousTime is the ledger's before that entry.
func (l *sharedLedger) captureDueState(previousTime protocol.Timestamp) {
	current := l.GetMachine()
	interval := protocol.Timestamp(epochsPerSavedState * current.GetState().GetParameters().EpochMs)
	if current.GetState().GetTime()/interval == previousTime/interval || len(current.GetView().UnsignedCheckpoints) == 0 || len(l.dueStates) > 0 {
		return
	}
	l.dueStates <- current.CaptureSnapshot()
}

// runStateSaver goes on after a failure, because the other nodes save the same states.
func (s *service) runStateSaver(ctx context.Context) {
	offer, ticks := &stateOffer{service: s}, time.Tick(stateOfferInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			offer.update(ctx)
		case snapshot := <-s.ledger.dueStates:
			if err := s.saveState(snapshot); err != nil {
				s.config.Logger.Error("cannot save the state for 'export --since'", "error", err)
			}
		}
	}
}

func (s *service) getStatePath(timeMs int64) string {
	return s.config.FS.PathJoin(s.config.DataDirectory, statesDirectoryName, strconv.FormatInt(timeMs, 10))
}

func (s *service) saveState(snapshot machine.Snapshot) error {
	signed, summary, err := proof.CompressState(snapshot)
	if err != nil {
		return err
	}
	// The generated encoders have no failure path.
	body, _ := summary.MarshalVT()
	scope := attestation.Scope{Network: s.networkID, LineageID: summary.LineageId}
	attested, _ := attestation.Sign(s.config.Key, s.id, scope, proof.StateKind, body).MarshalVT()
	content, _ := signed.MarshalVT()
	path := s.getStatePath(summary.TimeMs)
	if err := s.config.FS.MkdirAll(s.config.FS.PathDir(path), 0o700); err != nil {
		return err
	}
	if err := historystore.WriteFile(s.config.FS, path, history.AppendFrame(history.AppendFrame(nil, 0, attested), 1, content)); err != nil {
		return err
	}
	timesMs, err := s.listStateTimes()
	intervalMs := epochsPerSavedState * s.config.Genesis.Parameters.EpochMs
	for _, timeMs := range listExpiredStates(timesMs, intervalMs, cmp.Or(s.config.Retention.Period, defaultStateRetention).Milliseconds()) {
		err = errors.Join(err, s.config.FS.Remove(s.getStatePath(timeMs)))
	}
	return err
}

// listExpiredStates keeps each state for a day, and the first of each day for the retention. timesMs ascends.
func listExpiredStates(timesMs []int64, intervalMs, retentionMs int64) (expiredMs []int64) {
	dayMs := statesPerDay * intervalMs
	for index, timeMs := range timesMs {
		ageMs, isFirstOfDay := timesMs[len(timesMs)-1]-timeMs, index == 0 || timesMs[index-1]/dayMs != timeMs/dayMs
		if ageMs > dayMs && (!isFirstOfDay || ageMs > retentionMs) {
			expiredMs = append(expiredMs, timeMs)
		}
	}
	return expiredMs
}

func (s *service) listStateTimes() (timesMs []int64, _ error) {
	names, err := s.config.FS.List(s.config.FS.PathJoin(s.config.DataDirectory, statesDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if timeMs, err := strconv.ParseInt(name, 10, 64); err == nil {
			timesMs = append(timesMs, timeMs)
		}
	}
	slices.Sort(timesMs)
	return timesMs, err
}

// readState decodes the first frames of a saved state into messages.
func (s *service) readState(timeMs int64, messages ...interface{ UnmarshalVT([]byte) error }) error {
	file, err := s.config.FS.Open(s.getStatePath(timeMs))
	if err != nil {
		return newError(connect.CodeUnavailable, "node %d holds no state of time %d", s.id, timeMs)
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	for index, message := range messages {
		encoded, err := history.ReadFrame(reader, uint64(index))
		if err = errors.Join(err, message.UnmarshalVT(encoded)); err != nil {
			return newError(connect.CodeUnavailable, "node %d: state of time %d: %w", s.id, timeMs, err)
		}
	}
	return nil
}

func (s *service) GetStateAttestation(ctx context.Context, request *apiv1.GetStateAttestationRequest) (*apiv1.Attestation, error) {
	if err := s.passBarrier(ctx); err != nil {
		return nil, err
	}
	timesMs, err := s.listStateTimes()
	if timesMs = slices.DeleteFunc(timesMs, func(timeMs int64) bool { return timeMs > request.TimeMs }); len(timesMs) == 0 {
		return nil, cmp.Or(err, newError(connect.CodeNotFound, "saved state at or before time %d", request.TimeMs))
	}
	attested := new(apiv1.Attestation)
	return attested, s.readState(timesMs[len(timesMs)-1], attested)
}

// loadSignedState completes the saved state that attestations name, whose round must be revealed.
func (s *service) loadSignedState(ctx context.Context, attestations []*apiv1.Attestation) (*apiv1.SignedState, *apiv1.StateSummary, error) {
	release, err := s.scans.acquire(ctx, s.identifyCaller(ctx)) // Bounds the states that are being read.
	if err != nil {
		return nil, nil, err
	}
	defer release()
	summary, err := proof.DecodeStateSummary(attestations[0])
	if err != nil {
		return nil, nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	// The builder gets only a summary that this node has made.
	if own := new(apiv1.Attestation); s.readState(summary.TimeMs, own) != nil || !slices.Equal(own.Body, attestations[0].Body) {
		return nil, nil, newError(connect.CodeUnavailable, "node %d has not saved that state of time %d", s.id, summary.TimeMs)
	}
	chain, err := s.buildProof(ctx, func(builder *proof.Builder) error { return proveStateKey(builder, summary) })
	if err != nil {
		return nil, nil, err
	}
	signed, err := s.completeState(summary, attestations, chain)
	return signed, summary, err
}

func proveStateKey(builder *proof.Builder, summary *apiv1.StateSummary) error {
	_, err := builder.ProveRound(summary.Round, summary.RecordCount-1)
	return err
}

// completeState reads the saved state of summary, and requires that attestations and chain vouch for it.
func (s *service) completeState(summary *apiv1.StateSummary, attestations []*apiv1.Attestation, chain *apiv1.KeyChain) (*apiv1.SignedState, error) {
	signed := new(apiv1.SignedState)
	if err := s.readState(summary.TimeMs, new(apiv1.Attestation), signed); err != nil {
		return nil, err
	}
	signed.Attestations, signed.KeyChain = attestations, chain
	if _, err := proof.VerifyStateAttestations(signed); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return signed, nil
}
