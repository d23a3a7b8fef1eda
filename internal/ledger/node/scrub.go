package node

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// A pass reads scrubStepBytes every scrubStepInterval, 10 MiB/s, and without a pause while damage is known that
	// a peer may repair.
	scrubStepBytes    = 1 << 20
	scrubStepInterval = 100 * time.Millisecond
	// defaultScrubInterval separates the passes, of which the first begins at the node's start.
	defaultScrubInterval = 10 * time.Minute
	// repairTimeout is how long an export or a snapshot transfer waits at a damaged record, and a pass for a
	// peer's answer.
	repairTimeout = 10 * time.Second
	// repairQueueLength holds one message from every peer. A dropped request is repeated.
	repairQueueLength = 8
)

type peerRepair struct {
	from    protocol.ReplicaID
	message *apiv1.RepairMessage
}

// scrubRunner paces the history's Scrubber, and exchanges damaged records with the peers.
type scrubRunner struct {
	store    *historystore.Store
	scrubber *historystore.Scrubber
	rounds   *roundRunner
	replica  *replica.Replica
	metrics  *metrics
	logger   *slog.Logger
	interval time.Duration

	nextPassTime time.Time
	// unansweredSince is the time of the first repair request since the last answer, and zero if there is none.
	unansweredSince time.Time
}

func newScrubRunner(api *service) *scrubRunner {
	store := api.ledger.GetHistory()
	return &scrubRunner{
		store: store, scrubber: historystore.NewScrubber(store), rounds: api.rounds, replica: api.replica, metrics: api.metrics,
		logger: api.config.Logger, interval: api.config.ScrubInterval,
	}
}

// run returns an error if the disk fails or the history is beyond repair.
func (r *scrubRunner) run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		previousRepairCount := r.scrubber.RepairCount
		select {
		case <-ctx.Done():
			return nil
		case repair := <-r.rounds.repairs:
			if isUsed, err := r.handleRepair(repair); err != nil {
				return err
			} else if isUsed {
				r.unansweredSince = time.Time{}
				timer.Reset(0)
			}
		case <-timer.C:
			delay, err := r.step()
			if err != nil {
				return err
			}
			timer.Reset(delay)
		}
		if repairCount := r.scrubber.RepairCount - previousRepairCount; repairCount > 0 {
			r.metrics.historyRepairs.Add(float64(repairCount))
			r.logger.Warn("repaired damage in the history; check this disk")
		}
	}
}

func (r *scrubRunner) handleRepair(repair peerRepair) (isUsed bool, err error) {
	if len(repair.message.Data) > 0 {
		return r.scrubber.ReceiveRepair(repair.message)
	}
	if answer := r.store.AnswerRepairRequest(repair.message); answer != nil {
		r.replica.SendDirect(repair.from, member.EncodeRepair(answer))
	}
	return false, nil
}

func (r *scrubRunner) step() (delay time.Duration, err error) {
	// Without its cold directory the node would fetch the whole old history from its peers.
	isColdDirectoryMissing := r.store.CheckColdDirectory() != nil
	if isColdDirectoryMissing || time.Now().Before(r.nextPassTime) && !r.store.IsDamaged() {
		return scrubStepInterval, nil //nolint:nilerr // The compaction reports the directory.
	}
	isComplete, err := r.scrubber.Step(scrubStepBytes)
	if isComplete {
		r.nextPassTime = time.Now().Add(r.interval)
		r.metrics.historyScrubs.Inc()
	}
	request, sourceIDs := r.scrubber.GetRepairRequest(), r.rounds.status.Load().AgreeingPeerIDs
	switch {
	case request == nil || len(sourceIDs) == 0:
		r.unansweredSince = time.Time{}
	case !r.unansweredSince.IsZero() && time.Since(r.unansweredSince) >= repairTimeout:
		r.logger.Error("no peer holds a damaged record; stop one node and run 'ledger repair'", "record_index", request.RecordIndex)
		r.scrubber.SkipRecord()
		r.unansweredSince = time.Time{}
	default:
		r.unansweredSince = cmp.Or(r.unansweredSince, time.Now())
		r.replica.SendDirect(sourceIDs[rand.N(len(sourceIDs))], member.EncodeRepair(request))
	}
	if request == nil && r.store.IsDamaged() && !r.scrubber.HasSkipped() {
		return 0, err
	}
	return scrubStepInterval, err
}
