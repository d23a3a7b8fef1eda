package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/statementtest"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/sim/observer"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/verifier"
)

const (
	// settlementTimeout is how long after the traffic time the last epoch may take to settle.
	settlementTimeout = time.Minute
	// replayTimeout is how long one ledger node may take to report the whole history again.
	replayTimeout = time.Minute
)

var errReplayComplete = errors.New("replay is complete")

// observeLedger follows the events of every ledger node and the routes of a majority, each separately, so that
// the failure of a minority delays no observation.
func (c *coordinator) observeLedger(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for ledgerIndex := range c.plan.Genesis.Members {
		tasks.Go(func() { _ = c.watchEvents(ctx, ledgerIndex, 0) })
	}
	tasks.Go(func() { c.watchRoutes(ctx, c.sponsorView) })
	for ledgerIndex := 1; ledgerIndex <= len(c.plan.Genesis.Members)/2; ledgerIndex++ {
		// client.New has accepted the same genesis before.
		if node, err := client.New(client.Config{Genesis: c.plan.Genesis, PreferredNode: plan.GetReplicaID(2 * ledgerIndex)}); err == nil {
			tasks.Go(func() {
				defer node.Close()
				c.watchRoutes(ctx, c.newSponsorView(node))
			})
		}
	}
}

func (r *runner) newSponsorView(ledger *client.Client) *view.View {
	return view.New(view.Config{Client: ledger, Filter: view.NewSponsorFilter(r.plan.GetSponsorKey().Public())})
}

func (c *coordinator) watchRoutes(ctx context.Context, sponsorView *view.View) {
	go func() { _ = sponsorView.Run(ctx) }() // It fails only for an invalid filter.
	var previous *view.Snapshot
	for snapshot := range sponsorView.Follow(ctx) {
		changed, _ := snapshot.DiffRoutes(previous)
		// Epochs and pay follow the leader's clock, which the scenario may skew.
		changedAt := -workload.Never
		if status := snapshot.Status; status.LaunchTimeMs != 0 {
			changedAt = time.Duration(status.TimeMs-status.LaunchTimeMs) * time.Millisecond
		}
		previous = snapshot
		c.updateObserver(func(ledger *observer.Observer) {
			for _, route := range changed {
				ledger.RecordRoute(route, changedAt)
			}
		})
	}
}

// watchEvents passes one node's events to the observer, up to lastSequence unless that is 0.
func (c *coordinator) watchEvents(ctx context.Context, ledgerIndex int, lastSequence uint64) error {
	node, err := client.New(client.Config{Genesis: c.plan.Genesis, Members: c.plan.Genesis.Members[ledgerIndex : ledgerIndex+1]})
	if err != nil {
		return err
	}
	defer node.Close()
	return node.WatchEvents(ctx, &apiv1.WatchEventsRequest{FirstSequence: 1}, func(sequence uint64, event *apiv1.Event) error {
		reportedAt := c.timeline.GetElapsed()
		c.updateObserver(func(ledger *observer.Observer) {
			if ledger.RecordEvent(ledgerIndex, sequence, event, reportedAt) {
				c.narrator.narrateEvent(event)
			}
		})
		if sequence == lastSequence {
			return errReplayComplete
		}
		return nil
	})
}

// concludeRun reads back what the ledger acknowledged, and exports and verifies its history. Each failure is a
// finding of the run. It closes stateRead once the record has every figure of the report.
func (c *coordinator) concludeRun(ctx context.Context, stateRead chan<- struct{}) {
	ledgerContext, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	recordFailure := func(step string, err error) {
		if err != nil {
			c.updateObserver(func(ledger *observer.Observer) { ledger.AddProblem("%s: %v", step, err) })
		}
	}
	if err := c.waitForLastSettlement(ledgerContext); errors.Is(err, client.ErrUnavailable) {
		recordFailure("P6: the ledger does not answer after the run", err)
		return
	}
	c.printProgress("exporting and checking the ledger")
	path := filepath.Join(c.OutputDirectory, ExportFileName)
	exportError := c.exportLedger(ledgerContext, path)
	recordFailure("P1: the export failed", exportError)
	if exportError == nil {
		recordFailure("P4: the audit's transactions cannot be counted", c.countAuditTransactions(path))
	}
	recordFailure("P6: the final state cannot be read", c.checkFinalState(ledgerContext))
	close(stateRead)
	recordFailure("P6: acknowledged events are missing", c.replayEvents(ledgerContext))
	c.printProgress("reconciling the account statements")
	_, err := statementtest.ReconcileAccounts(ledgerContext, c.ledger, c.plan.Genesis)
	recordFailure("P6: a statement does not reconcile", err)
	recordFailure("run", c.addToCounter(ledgerContext, plan.CounterExported, 1))
	if exportError == nil {
		recordFailure("P1: the export does not verify", c.verifyExport(ctx, path))
	}
}

func (c *coordinator) waitForLastSettlement(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settlementTimeout)
	defer cancel()
	if _, err := c.ledger.GetNetwork(ctx); err != nil {
		return err
	}
	return c.pollUntil(ctx, func() (bool, error) {
		return len(c.getRecord().Ledger.Settlements) >= c.plan.Scenario.CountEpochs(), nil
	})
}

// replayEvents has every ledger node report its history again, which shows an event that a crash lost or changed.
func (c *coordinator) replayEvents(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	var eventCount uint64
	c.updateObserver(func(ledger *observer.Observer) { eventCount = ledger.CountEvents() })
	var group errgroup.Group
	for ledgerIndex := range c.plan.Genesis.Members {
		group.Go(func() error {
			if _, err := c.ledger.GetNodeStatus(ctx, plan.GetReplicaID(ledgerIndex)); err != nil && c.ToleratesFaults {
				return nil //nolint:nilerr // The node's machine may have been destroyed.
			}
			if err := c.watchEvents(ctx, ledgerIndex, eventCount); !errors.Is(err, errReplayComplete) {
				return fmt.Errorf("ledger node %d did not report all %d: %w", plan.GetReplicaID(ledgerIndex), eventCount, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *coordinator) exportLedger(ctx context.Context, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(c.ledger.Export(ctx, file), file.Close())
}

func (c *coordinator) verifyExport(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	startedAt := time.Now()
	verified, err := verifier.Verify(ctx, file, verifier.Options{GenesisHash: c.ledger.NetworkID()})
	if err != nil {
		return err
	}
	summary := fmt.Sprintf("verified in %.1f s: %d transactions, %d beacon rounds, %d panels, %d ejections, %d epochs, %d payments",
		time.Since(startedAt).Seconds(), verified.TransactionCount, verified.RoundCount, verified.PanelCount,
		verified.EjectionCount, verified.SettledEpochCount, verified.PaymentCount)
	c.updateObserver(func(*observer.Observer) { c.record.ExportSummary = summary })
	return nil
}
