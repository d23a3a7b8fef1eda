package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/verifier"
)

const (
	// roundsPerPart keeps a witness from holding one of a node's export slots all the time.
	roundsPerPart = 5
	// roundsAfterFault lets a fork reach a round whose signatures the witness holds.
	roundsAfterFault = 64
)

var errEquivocation = errors.New("members have signed different histories")

// follow runs until an interrupt, or until it has found a fault. A later interrupt does not clear that.
func (c *verifyCommand) follow(s *session) error {
	if _, err := os.Stat(c.Proof); err == nil {
		return newUsageError("--proof is %s, which exists", c.Proof)
	}
	known, err := c.loadKnownCheckpoint()
	if err != nil {
		return err
	}
	ledger, err := s.connect()
	if err != nil {
		return err
	}
	roundLength := time.Duration(ledger.Genesis().Parameters.RoundMs) * time.Millisecond
	follower := verifier.NewFollower(verifier.Options{GenesisHash: cmp.Or(c.GenesisHash, ledger.NetworkID()), KnownCheckpoint: known, From: c.From.start})
	if c.File != "" {
		export, err := os.Open(c.File)
		if err != nil {
			return usageError{err}
		}
		_, err = follower.VerifyPart(s.ctx, export)
		if err = errors.Join(err, export.Close()); err != nil {
			return fmt.Errorf("verification of %s failed: %w", c.File, err)
		}
	}
	tasks, ctx := errgroup.WithContext(s.ctx)
	var fault error
	tasks.Go(func() error {
		err := s.followHistory(ctx, follower, roundsPerPart*roundLength)
		if ctx.Err() == nil {
			fault = err
			_, _ = fmt.Fprintf(s.streams.Error, "%v; comparing the members for %d more rounds\n", err, roundsAfterFault)
		}
		_ = retry.Sleep(ctx, roundsAfterFault*roundLength) // An interrupt or a proof ends the wait.
		return err
	})
	tasks.Go(func() error { return s.compareMembers(ctx, roundLength, c.Proof) })
	switch err := tasks.Wait(); {
	case s.ctx.Err() == nil:
		return err
	case errors.Is(err, errEquivocation):
		return incompleteError{err}
	case fault != nil:
		return incompleteError{fault}
	}
	return nil
}

func (s *session) followHistory(ctx context.Context, follower *verifier.Follower, interval time.Duration) error {
	// A part is verified only once it is whole, so that a broken connection leaves the follower as it was.
	part, err := os.CreateTemp("", "streamjury-part-")
	if err != nil {
		return err
	}
	defer func() { _, _ = part.Close(), os.Remove(part.Name()) }()
	for reportedEpochCount := -1; ; {
		request := follower.NewRequest()
		size, err := s.downloadPart(ctx, request, part)
		// A node refuses a request only for the records that it names.
		if errors.Is(err, client.ErrHistoryChanged) || errors.Is(err, client.ErrInvalidRequest) && request.FirstRecordIndex > 0 {
			return fmt.Errorf("%w: %s", verifier.ErrHistoryChanged, err.Error())
		} else if errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil {
			_, _ = fmt.Fprintln(s.streams.Error, "warning:", err)
		} else if err != nil {
			return fmt.Errorf("download the history: %w", err)
		} else if report, err := follower.VerifyPart(ctx, io.NewSectionReader(part, 0, size)); err != nil {
			return fmt.Errorf("verification of the history failed: %w", err)
		} else if int(report.SettledEpochCount) != reportedEpochCount {
			reportedEpochCount = int(report.SettledEpochCount)
			_, _ = fmt.Fprintf(s.streams.Error, "verified %d records, %d settled epochs and %d verdicts, up to round %d and checkpoint %d:%v\n", report.LastCheckpoint.RecordCount,
				report.SettledEpochCount, report.VerdictCount, report.LastCheckpoint.Round, report.LastCheckpoint.RecordCount, report.LastCheckpoint.RootHash)
		}
		if err := retry.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

// downloadPart overwrites the start of part.
func (s *session) downloadPart(ctx context.Context, request *apiv1.ExportRequest, part io.WriterAt) (size int64, err error) {
	ctx, extendTimeout, cancel := withIdleTimeout(ctx, s.Timeout)
	defer cancel()
	counter := &progressWriter{Writer: io.NewOffsetWriter(part, 0), report: func(int64) { extendTimeout() }}
	err = s.ledger.ExportPart(ctx, request, counter)
	return counter.byteCount, err
}

func (s *session) compareMembers(ctx context.Context, interval time.Duration, proofPath string) error {
	witness := verifier.NewWitness(s.ledger.NetworkID())
	for {
		answers, err := s.queryLedgerNodes()
		if err != nil {
			return err
		}
		var statuses []*apiv1.NodeStatus
		for _, answer := range answers {
			if answer.status != nil {
				statuses = append(statuses, answer.status)
			}
		}
		if proof := witness.Compare(s.ledger.Members(), statuses); proof != nil {
			file := verifier.EncodeEquivocation(proof)
			if err := durable.StreamNewFile(proofPath, publicFileMode, func(writer io.Writer) error {
				_, err := writer.Write(file)
				return err
			}); err != nil {
				return err
			}
			return errors.Join(s.printEquivocation(s.ledger.NetworkID(), file), fmt.Errorf("%w of round %d; the proof is in %s", errEquivocation, proof.Round, proofPath))
		}
		if err := retry.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

func (s *session) printEquivocation(genesisHash verifier.Hash, file []byte) error {
	report, err := verifier.VerifyEquivocation(genesisHash, file)
	if err != nil {
		return fmt.Errorf("the proof of equivocation is invalid: %w", err)
	}
	record := output.NewRecord("equivocation", true).Add("genesis_hash", report.GenesisHash).Add("round", report.Round).
		Add("fork_proven", report.IsForkProven).Add("double_signer_ids", slices.Clone(report.DoubleSignerIDs))
	for index, branch := range report.Branches {
		prefix := fmt.Sprintf("branch_%d_", index+1)
		record = record.Add(prefix+"checkpoint", fmt.Sprintf("%d:%v", branch.Checkpoint.RecordCount, branch.Checkpoint.RootHash)).
			Add(prefix+"signer_ids", branch.SignerIDs).Add(prefix+"signer_keys", strings.Join(branch.SignerKeys, ", "))
	}
	return s.printRecord(record)
}

// readEquivocation returns nil unless path holds a proof of equivocation. The check of an export reports any error.
func readEquivocation(path string) []byte {
	const maxProofBytes = 1 << 20
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > maxProofBytes {
		return nil
	}
	if file, _ := os.ReadFile(path); bytes.HasPrefix(file, []byte(verifier.EquivocationMagic)) {
		return file
	}
	return nil
}
