package cli

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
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

func describeHistory(record output.Record, summary machinestore.HistorySummary) output.Record {
	return record.Add("lineage", machinestore.FormatLineage(summary.Lineage)).
		Add("record_count", summary.RecordCount).
		Add("ledger_time", summary.LedgerTime.Time()).
		Add("settled_epoch", uint64(summary.SettledEpoch))
}

// loadOptionalNodeKey returns the zero key if no node key is configured.
func (f nodeKeyFlag) loadOptionalNodeKey() (identity.PublicKey, error) {
	if f.NodeKey == "" {
		return identity.PublicKey{}, nil
	}
	key, err := f.loadNodeKey()
	if err != nil {
		return identity.PublicKey{}, err
	}
	return key.Public(), nil
}

type ledgerInitCommand struct {
	dataDirectoryFlag
	nodeKeyFlag
}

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
	nodeKey, err := c.loadOptionalNodeKey()
	if err != nil {
		return err
	}
	if err := node.CreateDirectoryForKeyOwner(c.DataDirectory, c.NodeKey); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	summary, err := node.RestoreBackup(initial, c.DataDirectory, machinestore.LineageOptions{Name: node.FirstLineageName, NodeKey: nodeKey})
	if err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("initialized", c.DataDirectory).Add("lineage", machinestore.FormatLineage(summary.Lineage)))
}

type ledgerRepairCommand struct {
	dataDirectoryFlag
	coldDirectoryFlag
	File string `arg:"" help:"A backup file or directory, an export, or history/records in another node's data directory while that has no segments."`
}

func (c *ledgerRepairCommand) Run(s *session) error {
	initial, err := c.loadOfflineGenesis(s)
	if err != nil {
		return err
	}
	repairCount, err := c.repairDirectory(initial, s.newLogger())
	if err != nil {
		return fmt.Errorf("repair from %s: %w", c.File, err)
	}
	return s.printRecord(output.NewRecord("repair_count", repairCount))
}

func (c *ledgerRepairCommand) repairDirectory(initial *apiv1.Genesis, logger *slog.Logger) (repairCount uint64, _ error) {
	if isDirectory(c.File) {
		return node.RepairFromBackupDirectory(initial, c.DataDirectory, c.ColdDirectory, logger, c.File)
	}
	source, err := os.Open(c.File)
	if err != nil {
		return 0, usageError{err}
	}
	defer source.Close()
	size, err := source.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, usageError{err}
	}
	return node.RepairDirectory(initial, c.DataDirectory, c.ColdDirectory, logger, io.NewSectionReader(source, 0, size))
}

type ledgerSalvageCommand struct {
	dataDirectoryFlag
	coldDirectoryFlag
	Out string `required:"" placeholder:"FILE" help:"File to create."`
}

func (c *ledgerSalvageCommand) Run(s *session) error {
	initial, err := c.loadOfflineGenesis(s)
	if err != nil {
		return err
	}
	var summary machinestore.HistorySummary
	if err := durable.StreamNewFile(c.Out, publicFileMode, func(file io.Writer) (err error) {
		summary, err = node.SalvageDirectory(initial, c.DataDirectory, c.ColdDirectory, filepath.Dir(c.Out), s.newLogger(), file)
		return err
	}); err != nil {
		return err
	}
	return s.printRecord(describeHistory(output.NewRecord("file", c.Out), summary))
}

type ledgerRestoreCommand struct {
	dataDirectoryFlag
	nodeKeyFlag
	lostMembersFlag
	retentionFlags
	Lineage string   `default:"restored" placeholder:"NAME" help:"Name of the new lineage, which the history records."`
	Files   []string `arg:"" name:"file" help:"Output of 'ledger backup' or 'ledger salvage'. Of several, the one that holds the committed records of all the others is restored."`
}

func (c *ledgerRestoreCommand) Run(s *session) error {
	initial, err := c.loadOfflineGenesis(s)
	if err != nil {
		return err
	}
	if err := protocol.ValidateName(c.Lineage); err != nil {
		return newUsageError("--lineage: %w", err)
	}
	nodeKey, err := c.loadOptionalNodeKey()
	if err != nil {
		return err
	}
	var files []machinestore.BackupFile
	for _, path := range c.Files {
		file, err := openBackup(initial, path)
		if err != nil {
			return usageError{err}
		}
		defer file.Close()
		files = append(files, machinestore.BackupFile{Name: path, Content: file})
	}
	// A single file is read only once, so it may be a pipe.
	selection := machinestore.BackupSelection{Selected: files[0]}
	if len(files) > 1 {
		selection, err = machinestore.SelectBackup(initial, nil, files)
	}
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
	if err := node.CreateDirectoryForKeyOwner(c.DataDirectory, c.NodeKey); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	path := selection.Selected.Name
	// Nodes order lineages by their start, so the new one must follow even a lineage that a wrong clock dated.
	started, err := node.RestoreBackup(initial, c.DataDirectory, machinestore.LineageOptions{
		Name: c.Lineage, Now: selection.LastLineageStart + 1, Backup: selection.Selected.Content, LostMemberIDs: c.LostMembers, NodeKey: nodeKey,
		Retention: c.getRetention(),
	})
	if err != nil {
		return fmt.Errorf("restore %s: %w", path, err)
	}
	for _, name := range selection.DivergentNames {
		s.newLogger().Warn("a file ends in records that the restored history lacks; nothing shows that a ledger committed them", "file", name)
	}
	return s.printRecord(describeHistory(output.NewRecord("restored", c.DataDirectory).Add("file", path), started.HistorySummary).
		Add("beacon_key_discarded", len(started.Lineage.NewKeyHolderIds) > 0).
		Add("voters", started.VoterIDs))
}
