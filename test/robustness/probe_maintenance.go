package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"syscall"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/test/robustness/cluster"
)

const (
	// maxMaintenanceCount is a tenth of the relays, and the one whose entry exceeds that.
	maxMaintenanceCount = relayCount/10 + 1
	// lossDuration suffices for several tests of a link.
	lossDuration = 40 * time.Second
)

func (r *run) listRelaysInMaintenance(ctx context.Context) (ids []uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	listed, err := r.ledger.ListRelays(ctx, &apiv1.ListRelaysRequest{Status: apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE})
	for _, relay := range listed.GetRelays() {
		ids = append(ids, relay.GetId())
	}
	return ids, err
}

// runWithPacketLoss drops a tenth of the packets to and from this network's relays during task, and then waits for all to be active.
func (r *run) runWithPacketLoss(ctx context.Context, task func() error) error {
	listed, err := r.ledger.ListRelays(ctx, &apiv1.ListRelaysRequest{})
	if err != nil {
		return err
	}
	var endpoints []string
	for _, relay := range listed.GetRelays() {
		host, port, _ := net.SplitHostPort(relay.GetAddress()) // The ledger has checked it.
		endpoints = append(endpoints, host+" . "+port)
	}
	table, rule := fmt.Sprint("table ip robustness", r.seed), "{ "+strings.Join(endpoints, ", ")+" } numgen random mod 100 < 10 drop;"
	if output, err := exec.Command("nft", fmt.Sprintf("%s { chain input { type filter hook input priority 0; ip daddr . tcp dport %s ip saddr . tcp sport %s }; }", table, rule, rule)).CombinedOutput(); err != nil {
		return fmt.Errorf("nft, which needs root in the network namespace: %w: %s", err, output)
	}
	end := r.startFault("packet loss", "all relays")
	err = errors.Join(task(), exec.Command("nft", "delete "+table).Run())
	end()
	return errors.Join(err, r.waitForEndOfMaintenance(ctx))
}

func (r *run) waitForEndOfMaintenance(ctx context.Context) error {
	return r.waitUntil(ctx, "no relay is in maintenance", recoveryTimeout, func() bool {
		ids, err := r.listRelaysInMaintenance(ctx)
		return err == nil && len(ids) == 0
	})
}

// watchMaintenance returns the most relays that were in maintenance together, within lossDuration.
func (r *run) watchMaintenance(ctx context.Context) (peak []uint32) {
	for end := time.Now().Add(lossDuration); time.Now().Before(end) && sleepFor(ctx, pollInterval); {
		if ids, _ := r.listRelaysInMaintenance(ctx); len(ids) > len(peak) {
			peak = ids
		}
	}
	if r.logProgress("in maintenance: %v", peak); len(peak) == 0 || len(peak) > maxMaintenanceCount {
		r.reportFailure("maintenance", "the relays %v were in maintenance together, expected 1 to %d", peak, maxMaintenanceCount)
	}
	return peak
}

// probeMaintenance gives every relay a lossy link, twice. The first entrants return on old disks, and must leave. The second time the
// ledger pauses, so that all ask at once, and it is later restored to that time.
func (r *run) probeMaintenance(ctx context.Context) error {
	l := &ledgerInjector{run: r, random: r.newRandom("ledger faults", 0)}
	if err := r.runWithPacketLoss(ctx, func() (err error) {
		for _, id := range r.watchMaintenance(ctx) {
			_, restartErr := r.restartRelay(ctx, r.relays[id-1], time.Second, cluster.DiskOld)
			err = errors.Join(err, restartErr)
		}
		return err
	}); err != nil {
		return err
	}
	sleepFor(ctx, r.epoch/4) // A relay that was refused waits that long.
	const backup = "maintenance.backup"
	if err := r.runWithPacketLoss(ctx, func() error {
		end := l.startLedgerFault("pause", r.listNodes())
		for _, node := range r.listNodes() {
			node.Signal(syscall.SIGSTOP)
		}
		sleepFor(ctx, lossDuration)
		for _, node := range r.listNodes() {
			node.Signal(syscall.SIGCONT)
		}
		end()
		r.watchMaintenance(ctx)
		return r.runLedgerCommand("ledger", "backup", "--admin-key", "admin.key", "--out", backup)
	}); err != nil {
		return err
	}
	return errors.Join(l.injectEpisode(ctx, episode{inject: func(l *ledgerInjector, ctx context.Context, nodes []*ledgerNode) error {
		return l.restoreLedger(ctx, nodes, backup, func() {})
	}}), r.waitForEndOfMaintenance(ctx))
}
