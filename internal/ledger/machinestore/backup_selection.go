package machinestore

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

// BackupFile is one input of SelectBackup.
type BackupFile struct {
	Name    string
	Content io.ReadSeeker
}

// BackupSelection is the result of SelectBackup.
type BackupSelection struct {
	Selected BackupFile
	// DivergentNames are the files that end in unconfirmed records which Selected lacks.
	DivergentNames []string
	// LastLineageStart is the latest start of any file's lineage.
	LastLineageStart protocol.Timestamp
}

type inspectedBackup struct {
	BackupFile
	HistorySummary
	// term is that of the last log entry, and 0 for a backup that was salvaged without its log.
	term uint64
	// committedCount is the number of records that a running ledger is known to have committed.
	committedCount uint64
	// roots has the root at each file's RecordCount and committedCount, as far as this history reaches.
	roots map[uint64]protocol.Hash
}

// SelectBackup returns a file that holds every record which any of the files shows to be committed, or an error that
// describes the conflict. Terms and the start times of lineages say nothing about that: every restart raises the term,
// also that of a fork. curve is as in Config.
func SelectBackup(initial *apiv1.Genesis, curve beacon.Curve, files []BackupFile) (BackupSelection, error) {
	backups, err := inspectBackups(initial, curve, files)
	if err != nil {
		return BackupSelection{}, err
	}
	candidates := slices.DeleteFunc(slices.Clone(backups), func(candidate *inspectedBackup) bool {
		return slices.ContainsFunc(backups, func(other *inspectedBackup) bool { return !candidate.hasPrefixOf(other, other.committedCount) })
	})
	if len(candidates) == 0 {
		return BackupSelection{}, describeConflict(backups)
	}
	// The candidates differ only in unconfirmed records. If any of those was committed, then Raft's most up-to-date log
	// holds it, and so does every history that extends that log.
	selected := slices.MaxFunc(candidates, func(a, b *inspectedBackup) int {
		return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.RecordCount, b.RecordCount))
	})
	for _, candidate := range candidates {
		if candidate.RecordCount > selected.RecordCount && candidate.hasPrefixOf(selected, selected.RecordCount) {
			selected = candidate
		}
	}
	selection := BackupSelection{Selected: selected.BackupFile}
	for _, backup := range backups {
		if !selected.hasPrefixOf(backup, backup.RecordCount) {
			selection.DivergentNames = append(selection.DivergentNames, backup.Name)
		}
		selection.LastLineageStart = max(selection.LastLineageStart, protocol.Timestamp(backup.Lineage.GetStartedAtMs()))
	}
	_, err = selected.Content.Seek(0, io.SeekStart)
	return selection, err
}

// hasPrefixOf reports whether this history begins with the first recordCount records of other.
func (b *inspectedBackup) hasPrefixOf(other *inspectedBackup, recordCount uint64) bool {
	return recordCount <= b.RecordCount && b.roots[recordCount] == other.roots[recordCount]
}

func describeConflict(backups []*inspectedBackup) error {
	var message strings.Builder
	message.WriteString("the files hold different histories, so each choice loses committed records; name only the files of the history to keep")
	for _, backup := range backups {
		var lackedNames []string
		for _, other := range backups {
			if !backup.hasPrefixOf(other, other.committedCount) {
				lackedNames = append(lackedNames, other.Name)
			}
		}
		fmt.Fprintf(&message, "\n  %s: lineage %s, %d records, ledger time %s, settled epoch %d; lacks records of %s", backup.Name,
			FormatLineage(backup.Lineage), backup.RecordCount, backup.LedgerTime.Time().UTC().Format(time.RFC3339), backup.SettledEpoch,
			strings.Join(lackedNames, ", "))
	}
	return errors.New(message.String())
}

// inspectBackups reads the state at the start of every file, and then all records of each.
func inspectBackups(initial *apiv1.Genesis, curve beacon.Curve, files []BackupFile) (backups []*inspectedBackup, err error) {
	var recordCounts []uint64
	var frames []io.Reader
	for _, file := range files {
		reader, err := storage.NewSnapshotReader(file.Content, genesis.GetNetworkID(initial))
		if err != nil {
			return nil, fmt.Errorf("backup %s: %w", file.Name, err)
		}
		content := bufio.NewReader(reader)
		ledger, err := machine.ReadSnapshot(initial, curve, content)
		if err != nil {
			return nil, fmt.Errorf("backup %s: %w", file.Name, err)
		}
		backup := &inspectedBackup{
			BackupFile: file, HistorySummary: SummarizeHistory(ledger), term: reader.Metadata.Position.Term,
			committedCount: countCommittedRecords(ledger, reader.Metadata.UnconfirmedRecordCount),
		}
		backups, frames = append(backups, backup), append(frames, content)
		recordCounts = append(recordCounts, backup.committedCount, backup.RecordCount)
	}
	slices.Sort(recordCounts)
	for index, backup := range backups {
		if err := backup.computeRoots(frames[index], recordCounts); err != nil {
			return nil, fmt.Errorf("backup %s: %w", backup.Name, err)
		}
	}
	return backups, nil
}

// countCommittedRecords does not count the start of a lineage that no record follows: no ledger has run on it.
func countCommittedRecords(ledger *machine.Machine, unconfirmedCount uint64) uint64 {
	recordCount := ledger.GetRecordCount()
	committedCount := max(recordCount-min(unconfirmedCount, recordCount), ledger.GetCheckpoint().GetRecordCount())
	for _, lineage := range slices.Backward(ledger.ListLineages()) {
		if lineage.FirstRecordIndex+1 == recordCount {
			recordCount--
		}
	}
	return min(committedCount, recordCount)
}

// computeRoots takes recordCounts in ascending order.
func (b *inspectedBackup) computeRoots(frames io.Reader, recordCounts []uint64) error {
	var tree history.Tree
	b.roots = map[uint64]protocol.Hash{}
	for _, recordCount := range recordCounts {
		for tree.GetRecordCount() < min(recordCount, b.RecordCount) {
			record, err := history.ReadFrame(frames, tree.GetRecordCount())
			if err != nil {
				return fmt.Errorf("record %d: %w", tree.GetRecordCount(), err)
			}
			tree.Append(record)
		}
		b.roots[tree.GetRecordCount()] = tree.GetRootHash()
	}
	_, err := io.Copy(io.Discard, frames)
	return err
}
