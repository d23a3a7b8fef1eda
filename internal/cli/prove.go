package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/verifier"
)

type paymentCommands struct {
	Prove paymentProveCommand `cmd:"" help:"Write a small file with which 'verify' checks one relay's pay for one epoch offline."`
}

type paymentProveCommand struct {
	Epoch uint64 `arg:"" help:"A settled epoch."`
	Relay uint32 `required:"" placeholder:"ID" help:"The relay that was paid."`
	Out   string `required:"" placeholder:"FILE" help:"File to create."`
}

func (c *paymentProveCommand) Run(s *session) error {
	return s.writeProof(c.Out, &apiv1.GetProofRequest{Epoch: c.Epoch, RelayId: c.Relay})
}

type caseProveCommand struct {
	ID  uint64 `arg:"" help:"ID of a closed case."`
	Out string `required:"" placeholder:"FILE" help:"File to create."`
}

func (c *caseProveCommand) Run(s *session) error {
	if c.ID == 0 {
		return newUsageError("case ID is 0, expected at least 1")
	}
	return s.writeProof(c.Out, &apiv1.GetProofRequest{CaseId: c.ID})
}

// writeProof writes only a proof that verifies.
func (s *session) writeProof(path string, request *apiv1.GetProofRequest) error {
	proven, err := query(s, (*client.Client).GetProof, request)
	if err != nil {
		return err
	}
	report, err := verifier.VerifyProof(s.ledger.NetworkID(), proven)
	if err != nil {
		return fmt.Errorf("the ledger node's proof is invalid: %w", err)
	}
	if report.Case.GetId() != request.CaseId || report.Epoch != request.Epoch || report.Payment.GetRelayId() != request.RelayId {
		return fmt.Errorf("the ledger node's proof is not about %v", request)
	}
	content, err := verifier.EncodeProof(proven)
	if err != nil {
		return err
	}
	if err := durable.StreamNewFile(path, publicFileMode, func(file io.Writer) error {
		_, err := file.Write(content)
		return err
	}); err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("file", path).Add("byte_count", len(content)))
}

// readProofFile returns nil for any file that does not start like a proof. It reads nothing from a pipe, which may carry an export.
func readProofFile(path string) ([]byte, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil, nil //nolint:nilerr // The verification of an export reports it.
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, usageError{err}
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	if start, _ := reader.Peek(len(verifier.ProofMagic)); string(start) != verifier.ProofMagic {
		return nil, nil
	}
	return io.ReadAll(io.LimitReader(reader, history.MaxRecordSize))
}

func (c *verifyCommand) verifyProof(s *session, content []byte) error {
	if c.Extends != "" || c.Checkpoint != nil {
		return newUsageError("--extends and --checkpoint apply to an export, and %s is a proof", c.File)
	}
	genesisHash, err := c.resolveGenesisHash(s)
	if err != nil {
		return err
	}
	proven, err := verifier.DecodeProof(content)
	var report *verifier.ProofReport
	if err == nil {
		report, err = verifier.VerifyProof(genesisHash, proven)
	}
	if err != nil {
		return fmt.Errorf("verification of %s failed: %w", c.File, err)
	}
	s.printCaveats(report.Caveats)
	record := output.NewRecord("verified", true).
		Add("network_name", report.NetworkName).
		Add("genesis_hash", report.GenesisHash).
		Add("genesis_pinned", genesisHash != protocol.Hash{}).
		Add("beacon_public_key", report.Checkpoint.PublicKey).
		Add("checkpoint_round", report.Checkpoint.Round).
		Add("checkpoint_time", output.ConvertTime(report.Checkpoint.TimeMs))
	if payment := report.Payment; payment != nil {
		return s.printRecord(record.Add("epoch", report.Epoch).Add("relay_id", payment.RelayId).Add("amount", payment.Amount).Add("unpaid_ms", payment.UnpaidMs))
	}
	var panels []output.Record
	for index, panel := range report.Case.Panels {
		panels = append(panels, describePanel(index, panel))
	}
	return s.printRecord(record.Add("case_id", report.Case.Id).Add("accused_id", report.Case.AccusedId).Add("verdict", report.Case.Verdict).
		Add("slashed_amount", report.Case.SlashedAmount).Add("panels", panels))
}
