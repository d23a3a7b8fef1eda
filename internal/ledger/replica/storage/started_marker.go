package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
)

// A lineage's first snapshot with an empty log is the one old state that is not safe: it permits empty replicas to join
// it, as after 'ledger init'. The marker distinguishes a log that never had entries from one that has lost them.
const startedMarkerName = "started"

// markStarted follows the sync of the log's first entries.
func (s *Store) markStarted() error {
	if !s.isStartedMarkerDue {
		return nil
	}
	s.isStartedMarkerDue = false
	return s.replaceFile(startedMarkerName, nil)
}

// checkLineageStart returns ErrCorrupt if snapshot starts a lineage and log, which may be nil, has lost all its entries.
func (s *Store) checkLineageStart(snapshot consensus.SnapshotMetadata, log *logContent) error {
	if !snapshot.IsLineageStart() || log != nil && len(log.entries) > 0 {
		return nil
	}
	_, err := s.fs.Stat(s.getPath(startedMarkerName))
	if err == nil || log == nil {
		return fmt.Errorf("%w: %s has lost every entry of its lineage", ErrCorrupt, s.getPath(logName))
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
