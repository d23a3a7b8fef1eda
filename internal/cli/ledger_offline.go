package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/durable"
	ledgerstore "github.com/streamjury/streamjury/internal/ledger/machine/durable"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/output"
	"github.com/streamjury/streamjury/internal/protocol"
)

type lostMembersFlag struct {
	LostMembers []protocol.ReplicaID `env:"STREAMJURY_LOST_MEMBERS" placeholder:"ID" help:"Members whose hosts are gone for good. The ledger recovers without waiting for them."`
}

// loadOfflineGenesis checks the settings of a command that works on a stopped node's data directory.
func (f dataDirectoryFlag) loadOfflineGenesis(s *session) (*apiv1.Genesis, error) {
	initial, err := s.loadGenesis()
	if err != nil {
		return nil, err
	}
	return initial, f.checkDataDirectory()
}

func describeHistory(record output.Record, summary ledgerstore.HistorySummary) output.Record {
	return record.Add("lineage", formatLineage(summary.Lineage)).
		Add("record_count", summary.RecordCount).
		Add("ledger_time", summary.LedgerTime.Time()).
		Add("settled_epoch", uint64(summary.SettledEpoch))
}

type ledgerInitCommand struct{ dataDirectoryFlag }

func (c *ledgerInitCommand) Run(s *session) error {
	initial, err := c.loadOfflineGenesis(s)
	if err != nil {
		return err
	}
	answers, err := s.queryLedgerNodes()
	if err != nil {
		return err
	}
	for _, answer := range answers {
		if answer.status.GetHead().GetRecordCount() > 0 || answer.status.GetBeaconReady() {
			return fmt.Errorf("node %d already holds this network's history; start this node on an empty data directory", answer.member.Id)
		}
	}
	summary, err := node.InitializeHistory(initial, c.DataDirectory)
	if err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("initialized", c.DataDirectory).Add("lineage", formatLineage(summary.Lineage)))
}

type ledgerRepairCommand struct {
	dataDirectoryFlag
	File string `arg:"" help:"A backup, an export, or history/records in another node's data directory."`
}

func (c *ledgerRepairCommand) Run(s *session) error {
	initial, err := c.loadOfflineGenesis(s)
	if err != nil {
		return err
	}
	source, err := os.Open(c.File)
	if err != nil {
		return usageError{err}
	}
	defer source.Close()
	repairCount, err := node.RepairDirectory(initial, c.DataDirectory, s.newLogger(), source)
	if err != nil {
		return fmt.Errorf("repair from %s: %w", c.File, err)
	}
	return s.printRecord(output.NewRecord("repair_count", repairCount))
}

type ledgerSalvageCommand struct {
	dataDirectoryFlag
	Out string `required:"" placeholder:"FILE" help:"File to create."`
}

func (c *ledgerSalvageCommand) Run(s *session) error {
	initial, err := c.loadOfflineGenesis(s)
	if err != nil {
		return err
	}
	var summary ledgerstore.HistorySummary
	if err := durable.StreamNewFile(c.Out, publicFileMode, func(file io.Writer) (err error) {
		summary, err = node.SalvageDirectory(initial, c.DataDirectory, s.newLogger(), file)
		return err
	}); err != nil {
		return err
	}
	return s.printRecord(describeHistory(output.NewRecord("file", c.Out), summary))
}

type ledgerRestoreCommand struct {
	dataDirectoryFlag
	lostMembersFlag
	Lineage string   `default:"restored" placeholder:"NAME" help:"Name of the new lineage, which the history records."`
	Files   []string `arg:"" name:"file" help:"Output of 'ledger backup' or 'ledger salvage'. Of several, the most up to date is restored."`
}

func (c *ledgerRestoreCommand) Run(s *session) error {
	initial, err := c.loadOfflineGenesis(s)
	if err != nil {
		return err
	}
	if err := protocol.ValidateName(c.Lineage); err != nil {
		return newUsageError("--lineage: %w", err)
	}
	path, err := selectNewestBackup(initial, c.Files)
	if err != nil {
		return err
	}
	answers, err := s.queryLedgerNodes()
	if err != nil {
		return err
	}
	for _, answer := range answers {
		if answer.status.GetServing() {
			return fmt.Errorf("node %d is serving with a majority, so a restore would fork the ledger; stop every node first", answer.member.Id)
		}
	}
	backup, err := os.Open(path)
	if err != nil {
		return usageError{err}
	}
	defer backup.Close()
	summary, err := node.RestoreBackup(initial, c.DataDirectory, backup, c.Lineage, c.LostMembers)
	if err != nil {
		return fmt.Errorf("restore %s: %w", path, err)
	}
	return s.printRecord(describeHistory(output.NewRecord("restored", c.DataDirectory).Add("file", path), summary).
		Add("beacon_key_discarded", len(summary.Lineage.NewKeyHolderIds) > 0))
}

// selectNewestBackup does not open a single file, which may be a pipe.
func selectNewestBackup(initial *apiv1.Genesis, paths []string) (newestPath string, err error) {
	if len(paths) == 1 {
		return paths[0], nil
	}
	var newest ledgerstore.HistorySummary
	for index, path := range paths {
		backup, err := os.Open(path)
		if err != nil {
			return "", usageError{err}
		}
		summary, err := ledgerstore.InspectBackup(initial, nil, backup)
		if err = errors.Join(err, backup.Close()); err != nil {
			return "", fmt.Errorf("backup %s: %w", path, err)
		}
		if index == 0 || newest.IsBefore(summary) {
			newest, newestPath = summary, path
		}
	}
	return newestPath, nil
}
