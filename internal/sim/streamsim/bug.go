package streamsim

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// Bug is a planted violation of the protocol, at the input of one of the cores. Each must fail some history.
type Bug string

// TestCheckerFindsEachPlantedBug has the violation that each bug causes, and journal/registered-runs.md the rule that it breaks.
const (
	LongLease              Bug = "long-lease"
	LeaseFromReply         Bug = "lease-from-reply"
	StaleRead              Bug = "stale-read"
	OnlyPredecessor        Bug = "only-predecessor"
	LeaseEndFromStaleTime  Bug = "lease-end-from-stale-time"
	SharedLockID           Bug = "shared-lock-id"
	CertainEmptyRun        Bug = "certain-empty-run"
	RestoreAddsNoRun       Bug = "restore-adds-no-run"
	RestoreKeepsGeneration Bug = "restore-keeps-generation"
	ShortProvisionalGap    Bug = "short-provisional-gap"
	GapFromProvisionalHead Bug = "gap-from-provisional-head"
	IgnoredOverlap         Bug = "ignored-overlap"
	IgnoredUncertainty     Bug = "ignored-uncertainty"
	IgnoredProvisional     Bug = "ignored-provisional"
	ClosureIgnoresUnended  Bug = "closure-ignores-unended"
	FenceMajority          Bug = "fence-majority"
	FenceAllButOne         Bug = "fence-all-but-one"
	FenceAll               Bug = "fence-all"
	FenceOnlyLastRoute     Bug = "fence-only-last-route"
	ContinueFromDirectory  Bug = "continue-from-directory"
	EndOmitsLastMessage    Bug = "end-omits-last-message"
	DeliverTwice           Bug = "deliver-twice"
	ProvisionalAfterKnown  Bug = "provisional-after-known"
	NoSubscriberCursor     Bug = "no-subscriber-cursor"
	NoRenumbering          Bug = "no-renumbering"
	NoEndAfterClosure      Bug = "no-end-after-closure"
	NoEndFromRelays        Bug = "no-end-from-relays"
	StaleLatest            Bug = "stale-latest"
	NoRecordedEnd          Bug = "no-recorded-end"
	ReplacedKeyCannotDrain Bug = "replaced-key-cannot-drain"
	RestoreLeadsClock      Bug = "restore-leads-clock"
	InheritsUpToPrevious   Bug = "inherits-up-to-previous"
	InheritsOnlyPrevious   Bug = "inherits-only-previous"
	EmptyRelayIsWitness    Bug = "empty-relay-is-witness"
	UnsignedRunStaysOpen   Bug = "unsigned-run-stays-open"
	ReplacedKeySupersedes  Bug = "replaced-key-supersedes"
	RecreatedLogIsEmpty    Bug = "recreated-log-is-empty"
	OverlapNeverEnds       Bug = "overlap-never-ends"
	OverlapEndsWithTheRun  Bug = "overlap-ends-with-the-run"
)

// applyFence plants the Fence bugs. They take an earlier run for stopped once enough relays have acknowledged this one, although a
// relay may lie, and forgets that acknowledgement when it restarts.
func (p *publisher) applyFence(log *apiv1.RunLog) *apiv1.RunLog {
	if !slices.Contains([]Bug{FenceMajority, FenceAllButOne, FenceAll, FenceOnlyLastRoute}, p.Bug) {
		return log
	}
	log = log.CloneVT()
	for _, earlier := range p.record.publishers {
		run, route := runlog.FindRun(log, uint64(earlier.id)), earlier.relays
		if p.Bug == FenceOnlyLastRoute {
			route = p.relays
		}
		unfencedCount := len(slices.DeleteFunc(slices.Clone(route), func(id protocol.RelayID) bool { return p.isFenced[id-1] }))
		if run != nil && earlier != p && unfencedCount <= map[Bug]int{FenceMajority: (len(route) - 1) / 2, FenceAllButOne: 1}[p.Bug] {
			run.Stopped = true
		}
	}
	return log
}

// filterFetchedBatches plants the Inherits bugs, which take the run's Previous for the last message that relays have.
func (p *publisher) filterFetchedBatches(frames []wire.Frame) []wire.Frame {
	if p.previous == nil {
		return frames
	}
	return slices.DeleteFunc(frames, func(frame wire.Frame) bool {
		return p.Bug == InheritsUpToPrevious && decodeHeader(frame).GetHead() > *p.previous || p.Bug == InheritsOnlyPrevious && p.findBatch(*p.previous) == nil
	})
}

// continueFromDirectory plants that bug. Without the ledger, a publisher takes the generation and the lease of its host's last one
// from a state directory that lacks the later messages.
func (p *publisher) continueFromDirectory() {
	for _, earlier := range slices.Backward(p.record.publishers) {
		if read := earlier.lastRead; earlier != p && earlier.host == p.host && runlog.GetLastRun(read.Log).GetId() == uint64(earlier.id) {
			read.Log = read.Log.CloneVT()
			last := runlog.GetLastRun(read.Log)
			last.Id, last.End = uint64(p.id), nil
			p.applyEvent(func() { p.core.HandleRunLog(p.now, read) })
			return
		}
	}
}
