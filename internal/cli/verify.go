package cli

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/verifier"
)

type genesisHashFlag struct {
	GenesisHash protocol.Hash `placeholder:"HASH" help:"Accept only an export of this network. The default is the hash of --genesis, if that is set."`
	Extends     string        `type:"path" placeholder:"FILE" xor:"known" help:"An earlier export that you have verified. Fail unless this one continues it."`
	Checkpoint  *string       `placeholder:"COUNT:HASH" xor:"known" help:"A record_count and checkpoint_root_hash that you trust. Fail unless the export contains them."`
}

// loadKnownCheckpoint returns nil when neither flag is set.
func (f genesisHashFlag) loadKnownCheckpoint() (*verifier.Checkpoint, error) {
	if f.Extends != "" {
		return loadSetting("extends", f.Extends, func(path string) (*verifier.Checkpoint, error) {
			earlier, err := os.Open(path)
			if err != nil {
				return nil, err
			}
			defer earlier.Close()
			return verifier.ReadCheckpoint(earlier)
		})
	}
	if f.Checkpoint == nil {
		return nil, nil
	}
	countText, hashText, _ := strings.Cut(*f.Checkpoint, ":")
	recordCount, countErr := strconv.ParseUint(countText, 10, 64)
	rootHash, hashErr := protocol.ParseHash(hashText)
	if countErr != nil || hashErr != nil {
		return nil, newUsageError("--checkpoint is %q, expected a record count, a colon and 64 hexadecimal digits", *f.Checkpoint)
	}
	return &verifier.Checkpoint{RecordCount: recordCount, RootHash: rootHash}, nil
}

// resolveGenesisHash returns zero if no setting names a network.
func (f genesisHashFlag) resolveGenesisHash(s *session) (protocol.Hash, error) {
	if f.GenesisHash != (protocol.Hash{}) || s.Genesis == "" {
		return f.GenesisHash, nil
	}
	initial, err := s.loadGenesis()
	if err != nil {
		return protocol.Hash{}, err
	}
	return genesis.GetNetworkID(initial), nil
}

// verifyExport also reports whether the export was pinned to a network.
func (f genesisHashFlag) verifyExport(s *session, path string, callbacks verifier.Options) (_ *verifier.Report, isPinned bool, err error) {
	if f.GenesisHash, err = f.resolveGenesisHash(s); err != nil {
		return nil, false, err
	}
	known, err := f.loadKnownCheckpoint()
	if err != nil {
		return nil, false, err
	}
	export, err := os.Open(path)
	if err != nil {
		return nil, false, usageError{err}
	}
	defer export.Close()
	reportProgress := s.newProgressReporter()
	report, err := verifier.Verify(s.ctx, export, verifier.Options{
		GenesisHash:     f.GenesisHash,
		KnownCheckpoint: known,
		From:            callbacks.From,
		OnEvent:         callbacks.OnEvent,
		OnFinalState:    callbacks.OnFinalState,
		OnProgress: func(progress verifier.Progress) {
			reportProgress("verified %d of %d records", progress.RecordCount, progress.TotalRecordCount)
		},
	})
	if err != nil {
		return nil, false, fmt.Errorf("verification of %s failed: %w", path, err)
	}
	s.printCaveats(report.Caveats)
	return report, f.GenesisHash != protocol.Hash{}, nil
}

type verifyCommand struct {
	genesisHashFlag
	From   dateValue `placeholder:"DATE" help:"Accept the output of 'export --since' for this time or an earlier one: a day or an RFC 3339 time."`
	Follow bool      `help:"Be a witness until interrupted: verify the running ledger as it grows, after the export if one is given, and compare the checkpoints that its members sign."`
	Proof  string    `type:"path" placeholder:"FILE" default:"equivocation.proof" help:"Where --follow saves the proof that members have signed different histories."`
	File   string    `arg:"" optional:"" help:"Output of 'export', 'case prove', 'payment prove' or 'verify --follow'."`
}

func (c *verifyCommand) Run(s *session) error {
	if c.Follow {
		return c.follow(s)
	} else if c.File == "" {
		return newUsageError("expected a file, or --follow")
	} else if file := readEquivocation(c.File); file != nil {
		genesisHash, err := c.resolveGenesisHash(s)
		if err != nil {
			return err
		}
		return s.printEquivocation(genesisHash, file)
	}
	if content, err := readProofFile(c.File); err != nil {
		return err
	} else if content != nil {
		return c.verifyProof(s, content)
	}
	report, isPinned, err := c.verifyExport(s, c.File, verifier.Options{From: c.From.start})
	if errors.Is(err, verifier.ErrStartsLate) {
		return fmt.Errorf("%w; accept that with --from", err)
	} else if err != nil {
		return err
	}
	var lineages []string
	for _, lineage := range report.Lineages {
		lineages = append(lineages, fmt.Sprintf("%s from record %d", machinestore.FormatLineage(&apiv1.Lineage{Id: lineage.ID, Name: lineage.Name}), lineage.FirstRecordIndex))
	}
	return s.printRecord(output.NewRecord("verified", true).
		Add("network_name", report.NetworkName).
		Add("genesis_hash", report.GenesisHash).
		Add("genesis_pinned", isPinned).
		Add("authenticated", report.IsAuthenticated).
		Add("rules_version", report.RulesVersion).
		Add("lineages", strings.Join(lineages, ", ")).
		Add("beacon_public_key", report.BeaconPublicKey).
		Add("key_holder_ids", report.KeyHolderIDs).
		Add("checkpoint_round", report.LastCheckpoint.Round).
		Add("checkpoint_time", report.LastCheckpoint.Time).
		Add("checkpoint_root_hash", report.LastCheckpoint.RootHash).
		Add("record_count", report.LastCheckpoint.RecordCount).
		Add("transaction_count", report.TransactionCount).
		Add("round_count", report.RoundCount).
		Add("panel_count", report.PanelCount).
		Add("verdict_count", report.VerdictCount).
		Add("ejection_count", report.EjectionCount).
		Add("settled_epoch_count", report.SettledEpochCount).
		Add("payment_count", report.PaymentCount).
		Add("total_paid", report.TotalPaid))
}

func (s *session) printCaveats(caveats []string) {
	for _, caveat := range caveats {
		_, _ = fmt.Fprintln(s.streams.Error, "caveat:", caveat)
	}
}
