package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/role"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const (
	// watchLead is how long before an after_ack event its watch is opened.
	watchLead = time.Second
	// leaderPollInterval is the period of asking for the leader during an election.
	leaderPollInterval = 50 * time.Millisecond
	// stopSignalDelay lets SIGSTOP take effect before a data directory is copied.
	stopSignalDelay = 20 * time.Millisecond
)

var errSettlementAcknowledged = errors.New("a settlement was acknowledged")

// ledgerFault is one occurrence of an event that hits ledger nodes. Each machine asks its own nodes who leads,
// and applies the fault to those of them that the event targets.
type ledgerFault struct {
	*runner
	event scenario.Event
	index int
}

func (f ledgerFault) getPreparationTime() time.Duration {
	switch {
	case f.event.Kind == scenario.EventLedgerRollback:
		return (f.event.AtS - f.event.BackupAgeS).Duration()
	case f.event.AfterAck:
		return f.event.AtS.Duration() - watchLead
	default:
		return f.event.AtS.Duration()
	}
}

func (f ledgerFault) injectFault(ctx context.Context) {
	// Every node is back at the end of the traffic time, for the final checks.
	ctx, cancel := context.WithTimeout(ctx, f.plan.GetDuration()-f.timeline.GetElapsed())
	defer cancel()
	targets, err := f.waitForTargets(ctx)
	if err != nil {
		f.printProgress("warning: event %s at %v s did not happen: %v", f.event.Kind, f.event.AtS, err)
		return
	}
	var faults sync.WaitGroup
	for _, target := range targets {
		faults.Go(func() { f.holdDown(ctx, target) })
	}
	faults.Wait()
}

func (f ledgerFault) waitForTargets(ctx context.Context) (targets []*child, err error) {
	nodes := f.children[plan.RoleLedger]
	if f.event.Kind == scenario.EventLedgerRollback {
		for _, node := range nodes {
			if err := f.backUpDisk(ctx, node); err != nil {
				return nil, err
			}
		}
	}
	if err := f.waitForTrigger(ctx); err != nil || f.event.Kind == scenario.EventLedgerOutage {
		return nodes, err
	}
	leaderIndex, err := f.findLeader(ctx)
	followerIndex := (leaderIndex + 1) % f.plan.Scenario.Run.LedgerReplicas
	for _, node := range nodes {
		if node.process.Index == leaderIndex && f.event.Target != scenario.TargetFollower ||
			node.process.Index == followerIndex && f.event.Target != scenario.TargetLeader {
			targets = append(targets, node)
		}
	}
	return targets, err
}

func (f ledgerFault) waitForTrigger(ctx context.Context) error {
	if !f.event.AfterAck {
		return f.timeline.WaitUntil(ctx, f.event.AtS.Duration())
	}
	// The leader acknowledges first, which leaves the followers the least time to catch up.
	leaderIndex, err := f.findLeader(ctx)
	if err != nil {
		return err
	}
	ledger, err := client.New(client.Config{Genesis: f.plan.Genesis, PreferredNode: plan.GetReplicaID(leaderIndex)})
	if err != nil {
		return err
	}
	defer ledger.Close()
	err = ledger.WatchEvents(ctx, &apiv1.WatchEventsRequest{}, func(_ uint64, event *apiv1.Event) error {
		if settlement := event.GetEpochSettled(); settlement != nil && float64(settlement.Epoch)*float64(f.plan.Scenario.Run.EpochS) >= float64(f.event.AtS) {
			return errSettlementAcknowledged
		}
		return nil
	})
	if errors.Is(err, errSettlementAcknowledged) {
		return nil
	}
	return err
}

// findLeader returns the index of the leader that a local node names, preferring one that names itself.
func (f ledgerFault) findLeader(ctx context.Context) (int, error) {
	for {
		var leaderID uint64
		for _, node := range f.children[plan.RoleLedger] {
			if node.isHeldDown() {
				continue
			}
			status, _ := f.ledger.GetNodeStatus(ctx, plan.GetReplicaID(node.process.Index))
			if status.GetServing() && status.LeaderId != 0 {
				if leaderID = status.LeaderId; leaderID == status.Id {
					break
				}
			}
		}
		if leaderID != 0 {
			return int(leaderID) - 1, nil
		}
		if err := retry.Sleep(ctx, leaderPollInterval); err != nil {
			return 0, fmt.Errorf("no local ledger node knows a leader: %w", err)
		}
	}
}

func (f ledgerFault) getBackupDirectory(node *child) string {
	return fmt.Sprintf("%s.backup-%d", node.getDataDirectory(), f.index)
}

// backUpDisk copies a paused node's data, which gives the image of a crash.
func (f ledgerFault) backUpDisk(ctx context.Context, node *child) error {
	defer node.pause()()
	if err := retry.Sleep(ctx, stopSignalDelay); err != nil {
		return err
	}
	if _, err := os.Stat(node.getDataDirectory()); errors.Is(err, os.ErrNotExist) {
		return os.MkdirAll(f.getBackupDirectory(node), 0o700) // Another event has just wiped it.
	}
	return os.CopyFS(f.getBackupDirectory(node), os.DirFS(node.getDataDirectory()))
}

func (f ledgerFault) holdDown(ctx context.Context, node *child) {
	start := f.timeline.GetElapsed()
	var restore func()
	switch {
	case f.event.Kind == scenario.EventLedgerPause:
		restore = node.pause()
	case f.event.LoseUnsynced:
		restore = node.kill(role.PowerLossSignal)
	default:
		restore = node.kill(syscall.SIGKILL)
	}
	defer restore()
	downtime := workload.Interval{Start: start, End: min(start+f.event.DurationS.Duration(), f.plan.GetDuration())}
	f.printProgress("event: %s hits ledger node %d for %v s", f.event.Kind, plan.GetReplicaID(node.process.Index), f.event.DurationS)
	f.recorder.AddToCounter(record.CounterFaults, 1)
	f.mutex.Lock()
	f.partial.LedgerDowntimes = append(f.partial.LedgerDowntimes, record.LedgerDowntime{Interval: downtime, LedgerIndex: node.process.Index})
	f.mutex.Unlock()
	if err := f.damageDisk(node); err != nil {
		f.recorder.AddProblem("run: event %s: %v", f.event.Kind, err)
	}
	_ = f.timeline.WaitUntil(ctx, downtime.End)
}

func (f ledgerFault) damageDisk(node *child) error {
	switch f.event.Kind {
	case scenario.EventLedgerWipe:
		return os.RemoveAll(node.getDataDirectory())
	case scenario.EventLedgerRollback:
		return errors.Join(os.RemoveAll(node.getDataDirectory()), os.Rename(f.getBackupDirectory(node), node.getDataDirectory()))
	default:
		return nil
	}
}
