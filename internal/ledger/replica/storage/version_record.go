package storage

import (
	"fmt"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// minRecordedMachineVersion is the machine version of the first release that reads LogRecord.machine_version. Every earlier
// one refuses such a log, also if it could run a lower version.
const minRecordedMachineVersion = 5

// requiredVersion says that the entry at index has raised the required machine version. The zero value says nothing.
type requiredVersion struct {
	machineVersion uint32
	index          uint64
}

// RecordMachineVersion durably makes each release without machineVersion refuse the log, until a snapshot from index on does
// that. Such a release would replay the entry at index by its own rules. It may run concurrently with Write.
func (s *Store) RecordMachineVersion(machineVersion uint32, index uint64) error {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	if machineVersion < minRecordedMachineVersion || machineVersion <= s.required.machineVersion {
		return nil
	}
	s.required = requiredVersion{machineVersion, index}
	record, err := s.encoder.appendVersionRecord(nil, s.required)
	if err != nil {
		return err
	}
	s.versionErr = writeAndSync(s.logFile, s.getPath(logName), record)
	return s.versionErr
}

func (e *recordEncoder) appendVersionRecord(buffer []byte, required requiredVersion) ([]byte, error) {
	return e.appendMessage(buffer, &replicapb.LogRecord{MachineVersion: required.machineVersion, Commit: required.index, Entries: []*replicapb.LogEntry{{}}})
}

func (r requiredVersion) checkSupport(maxMachineVersion uint32) error {
	if r.machineVersion > maxMachineVersion {
		return fmt.Errorf("entry %d of the log requires rules %d, and this release has rules up to %d", r.index, r.machineVersion, maxMachineVersion)
	}
	return nil
}
