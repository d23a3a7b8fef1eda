package consensus

import "time"

// TickInterval is the time between calls of Core.Tick.
const TickInterval = 50 * time.Millisecond

// Timeouts, in ticks.
const (
	heartbeatTicks = 2
	// electionTicks is how long a silent leader keeps its followers. One second rides out scheduling stalls
	// on a loaded machine, and leaves two of the three seconds allowed for a failover.
	electionTicks = 20
	// campaignStaggerTicks separates successive candidates by more than two round trips between sites.
	campaignStaggerTicks = 4
	probeIntervalTicks   = 4
	// retryTicks is how long a forwarded batch or a read request stays unanswered before the core follows up.
	retryTicks = 10
	// requestTimeoutTicks covers several failed elections. No command is sent to a leader after it.
	requestTimeoutTicks = 100
	// leaderLossTicks is how long a batch that was sent outlives its leader. It covers the next election.
	leaderLossTicks = 2 * electionTicks
	// writeStallTicks is how long a leader's disk may stay behind a majority's before it transfers leadership.
	writeStallTicks = 40
	// transferRetryTicks follows a failed snapshot transfer, because each capture delays the leader's applying.
	transferRetryTicks = 40
	// removalGraceTicks is how long a removed member's probes are still answered.
	removalGraceTicks         = 200
	introductionIntervalTicks = 20
	// introductionWaitTicks delays an admission without a leader after a start. It is twice the transport's longest
	// redial delay, so that a reachable member which this replica has forgotten can introduce itself first.
	introductionWaitTicks = 20
)

// Size limits.
const (
	// MaxCommandBytes limits one command.
	MaxCommandBytes = 8 << 20
	// MaxEnvelopeBytes limits one encoded Envelope, which holds at most one oversized entry.
	MaxEnvelopeBytes = MaxCommandBytes + 2*maxAppendBytes

	// maxBatchBytes ends a batch. It bounds the time for which one entry occupies the state machine.
	maxBatchBytes  = 256 << 10
	maxAppendBytes = 1 << 20
	// maxPartialBatches is the number of uncommitted batches above which only full batches are proposed.
	// It makes batches grow with load, and adds no delay to an idle replica.
	maxPartialBatches = 4
	// maxPendingBytes limits the commands that one replica holds for its clients.
	maxPendingBytes = 64 << 20
	maxPendingReads = 1 << 16
	// maxUncommittedBytes limits the entries that a leader has appended and not applied.
	maxUncommittedBytes = 64 << 20
	// maxInflightBytes per follower sustains 200 MB/s at a round trip of 70 ms.
	maxInflightBytes   = 16 << 20
	maxInflightAppends = 1024
	// maxApplyingBytes limits the entries in unconfirmed Tasks.
	maxApplyingBytes = 16 << 20
	// maxApplyLag is the number of committed, unapplied entries at which a follower stops accepting more.
	maxApplyLag = 1 << 14

	// entryWeightBytes is what an entry counts toward the snapshot interval beside its data, so that a log of
	// small entries that are slow to apply is compacted too.
	entryWeightBytes = 2 << 10
	// maxRetainedIntervals limits the snapshot intervals that a leader keeps in memory for a slow follower.
	maxRetainedIntervals = 6
)
