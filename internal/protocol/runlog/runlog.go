// Package runlog has the rules of a stream's RunLog, which orders its publishers. The ledger applies them, and publishers
// read their result. docs/protocol.md explains the model.
package runlog

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// RulesVersion is the first version of the ledger's rules that has run logs.
	RulesVersion = 4
	// DefaultMaxOffline applies to a stream whose settings have no max_offline_ms.
	DefaultMaxOffline = time.Hour
	// MaxLead is how far a registered generation may be ahead of the ledger's time. It is one default round, so that a stream
	// can use every generation, and no more, so that generations order the publishers' starts.
	MaxLead = 2 * time.Second
	// MaxBatchSize bounds the streams of one UpdateRuns or GetRunLogs.
	MaxBatchSize = 1000
	// maxRunCount bounds the log of a publisher that crashes repeatedly.
	maxRunCount = 16
	// maxFormerPublisherCount bounds the size of a route.
	maxFormerPublisherCount = 8
)

// GetMaxOfflineMs returns the setting or its default.
func GetMaxOfflineMs(settings *apiv1.StreamSettings) int64 {
	return cmp.Or(settings.GetMaxOfflineMs(), DefaultMaxOffline.Milliseconds())
}

// GetMaxGeneration returns the highest generation that the ledger registers at now.
func GetMaxGeneration(now protocol.Timestamp) wire.Generation {
	return wire.GetMinGeneration(now.Time().Add(MaxLead))
}

// GetLastRun returns nil for a stream that has had no run.
func GetLastRun(log *apiv1.RunLog) *apiv1.Run {
	if runs := log.GetRuns(); len(runs) > 0 {
		return runs[len(runs)-1]
	}
	return nil
}

// FindRun returns nil unless the log lists a run with that ID, which is not 0.
func FindRun(log *apiv1.RunLog, id uint64) *apiv1.Run {
	if index := slices.IndexFunc(log.GetRuns(), func(run *apiv1.Run) bool { return run.GetId() == id }); index >= 0 && id != 0 {
		return log.Runs[index]
	}
	return nil
}

// IsFinished reports whether run is known to publish no further message.
func IsFinished(run *apiv1.Run) bool { return run.GetEnd() != nil || run.GetStopped() }

// MayConfirm reports whether a message that run publishes at now may get confirmed.
func MayConfirm(run *apiv1.Run, now protocol.Timestamp) bool {
	return !IsFinished(run) && (run.GetLeaseEndMs() == 0 || int64(now) < run.GetLeaseEndMs())
}

// IsFormerKeyOf reports whether key has been replaced, and is the one that registered run.
func IsFormerKeyOf(log *apiv1.RunLog, key []byte, run *apiv1.Run) bool {
	index := slices.IndexFunc(log.GetFormerPublishers(), func(former *apiv1.FormerPublisher) bool { return former.LastGeneration >= run.GetGeneration() })
	return index >= 0 && bytes.Equal(log.FormerPublishers[index].Key, key)
}

// StartRun reports whether it has applied start. It stops the runs that held the same lock.
func StartRun(log *apiv1.RunLog, start *apiv1.RunStart, now protocol.Timestamp, maxOfflineMs int64) bool {
	last := GetLastRun(log)
	if start.GetId() == 0 || start.KnownGeneration != log.Generation || start.Generation <= log.Generation ||
		start.Generation > uint64(GetMaxGeneration(now)) || IsFinished(FindRun(log, start.Id)) {
		return false
	}
	if log.Generation = start.Generation; last.GetId() == start.Id {
		last.Generation = start.Generation
		return true
	}
	for _, run := range log.Runs {
		run.Stopped = run.Stopped || run.Id == start.Id || start.LockId != 0 && run.LockId == start.LockId
		if run.Id == start.Id { // The publisher registers again after a restore.
			run.Id = 0
		}
	}
	appendRun(log, now, &apiv1.Run{
		Id: start.Id, Generation: start.Generation, LockId: start.LockId, MaxOfflineMs: maxOfflineMs,
		StartedAtMs: min(cmp.Or(start.StartedAtMs, int64(now)), int64(now.Add(MaxLead))),
	})
	return true
}

func appendRun(log *apiv1.RunLog, now protocol.Timestamp, added *apiv1.Run) {
	predecessor := GetLastRun(log)
	runs := slices.DeleteFunc(log.Runs, func(run *apiv1.Run) bool { return run != predecessor && !MayConfirm(run, now) })
	if len(runs) == maxRunCount {
		merged := &apiv1.Run{Generation: runs[1].Generation, MaxOfflineMs: max(runs[0].MaxOfflineMs, runs[1].MaxOfflineMs)}
		runs = slices.Replace(runs, 0, 2, merged)
	}
	log.Runs = append(runs, added)
}

// EndRun reports whether it has recorded the end. A run keeps its first one.
func EndRun(log *apiv1.RunLog, ended *apiv1.EndedRun) bool {
	run, end := FindRun(log, ended.GetId()), ended.GetEnd()
	if run == nil || run.End != nil || end == nil || len(end.HeadProof) != 0 && len(end.HeadProof) != wire.ProofSize {
		return false
	}
	// The next run's frames could not name an end in a provisional generation, which may be above their own.
	if uint64(wire.GetGeneration(protocol.Sequence(end.LastSequence))) > run.Generation || end.UncertainBefore > run.Generation {
		wasStopped := run.Stopped
		run.Stopped = true
		return !wasStopped
	}
	run.End = end.CloneVT()
	for _, earlier := range log.Runs[:max(0, findLastProof(log))] {
		if earlier.End != nil {
			earlier.End.HeadProof = nil
		}
	}
	return true
}

func findLastProof(log *apiv1.RunLog) (index int) {
	for index = len(log.GetRuns()) - 1; index >= 0 && len(log.Runs[index].End.GetHeadProof()) == 0; {
		index--
	}
	return index
}

// GetEndProof returns the unverified proof of the latest end that has one, or nil.
func GetEndProof(log *apiv1.RunLog) wire.HeadProof {
	if index := findLastProof(log); index >= 0 {
		return log.Runs[index].End.HeadProof
	}
	return nil
}

// StopRuns reports whether it has marked any of the runs through generation as stopped.
func StopRuns(log *apiv1.RunLog, generation uint64) (hasChanged bool) {
	for _, run := range log.Runs {
		if run.Generation <= generation && !IsFinished(run) {
			run.Stopped, hasChanged = true, true
		}
	}
	return hasChanged
}

func isUndated(run *apiv1.Run) bool { return !IsFinished(run) && run.LeaseEndMs == 0 }

// NeedsSeal reports whether DateSupersededRuns would change log.
func NeedsSeal(log *apiv1.RunLog) bool {
	runs := log.GetRuns()
	return len(runs) > 1 && slices.ContainsFunc(runs[:len(runs)-1], isUndated)
}

// DateSupersededRuns runs in a seal. The ledger's time at a successor's start may be a whole outage older than the last
// read of the superseded run, and that of the next seal is not.
func DateSupersededRuns(log *apiv1.RunLog, sealedAt protocol.Timestamp) {
	for _, run := range log.Runs[:len(log.Runs)-1] {
		if isUndated(run) {
			run.LeaseEndMs = int64(sealedAt) + run.MaxOfflineMs
		}
	}
}

// RaiseMaxOffline follows a change of the setting, which the last run may read from now on.
func RaiseMaxOffline(log *apiv1.RunLog, maxOfflineMs int64) {
	if last := GetLastRun(log); last != nil {
		last.MaxOfflineMs = max(last.MaxOfflineMs, maxOfflineMs)
	}
}

// RecordFormerPublisher limits a key that is replaced at now to the generations so far.
func RecordFormerPublisher(log *apiv1.RunLog, key []byte, now protocol.Timestamp) {
	log.Generation = max(log.Generation, uint64(wire.GetMinGeneration(now.Time())))
	log.FormerPublishers = append(log.FormerPublishers, &apiv1.FormerPublisher{Key: key, LastGeneration: log.Generation})
	if len(log.FormerPublishers) > maxFormerPublisherCount {
		log.FormerPublishers = slices.Delete(log.FormerPublishers, 0, 1)
		log.FormerPublishers[0].Key = nil
	}
}

// RecordRestore adds an anonymous run above every generation that the lost part of the history may have given out.
func RecordRestore(log *apiv1.RunLog, restoredAt protocol.Timestamp, maxOfflineMs int64) {
	log.Generation = max(log.Generation, uint64(GetMaxGeneration(restoredAt)))
	appendRun(log, restoredAt, &apiv1.Run{Generation: log.Generation, MaxOfflineMs: maxOfflineMs})
}

// GetStatus returns nil while the last run may sign a further frame, or if its last one states the truth.
func GetStatus(log *apiv1.RunLog) *apiv1.RunStatus {
	last := GetLastRun(log)
	if last != nil && last.Id == 0 {
		return &apiv1.RunStatus{RestoredGeneration: last.Generation}
	}
	end, _ := wire.HeadProof(last.GetEnd().GetHeadProof()).DecodeHeader() // An invalid proof has the zero Header.
	if len(log.GetRuns()) < 2 || !IsFinished(last) || end.RunID != 0 && !end.IsOverlapping || NeedsSeal(log) {
		return nil
	}
	status := &apiv1.RunStatus{OverlapGeneration: last.Generation}
	for _, run := range log.Runs {
		if !IsFinished(run) {
			status.OverlapEndMs = max(status.OverlapEndMs, run.LeaseEndMs)
		}
	}
	return status
}

// NewSuccessorLog returns the log of a stream that takes the name of the one with predecessor, or nil. Cursors belong to the
// name, so its sequence numbers never repeat.
func NewSuccessorLog(predecessor *apiv1.RunLog) *apiv1.RunLog {
	if predecessor == nil {
		return nil
	}
	return &apiv1.RunLog{Generation: predecessor.Generation}
}

// NewEnd returns what the valid proof of a RunEnd frame states.
func NewEnd(proof wire.HeadProof) *apiv1.RunEnd {
	header, _ := proof.DecodeHeader()
	return &apiv1.RunEnd{LastSequence: uint64(header.Previous), UncertainBefore: uint64(header.UncertainBefore), TimeMs: header.GetPublishTime().UnixMilli(), HeadProof: proof}
}
