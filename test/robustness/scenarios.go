package main

import (
	"context"
	"errors"
	"slices"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// scenario is what happens to a network, under load, before it has five nodes under rules 5 and the episodes begin.
type scenario string

const (
	scenarioPlain         scenario = "plain"
	scenarioGrowth        scenario = "growth"
	scenarioUpgrade       scenario = "upgrade"
	scenarioSecondUpgrade scenario = "second_upgrade"
	scenarioThirdUpgrade  scenario = "third_upgrade"
	// scenarioLiveUpgrade starts from the fourth release, whose wire version lets the streams flow throughout.
	scenarioLiveUpgrade scenario = "live_upgrade"

	founderCount = 3
	maxNodeCount = 7
	// upgradeEpochCount epochs follow the activation of rules 2 before the court hears downtime.
	upgradeEpochCount = 12
)

var allScenarios = []scenario{scenarioPlain, scenarioGrowth, scenarioUpgrade, scenarioSecondUpgrade, scenarioThirdUpgrade, scenarioLiveUpgrade}

// initialReleases holds the commit from which each upgrade starts.
var initialReleases = map[scenario]string{scenarioUpgrade: "07b094b", scenarioSecondUpgrade: "a889453", scenarioThirdUpgrade: "befb9ec", scenarioLiveUpgrade: "77964582"}

// growLedger grows three founders to seven members, wipes the founders, rolls them back to the time when they were the
// whole ledger, and removes two members.
func (l *ledgerInjector) growLedger(ctx context.Context) error {
	founders := l.listNodes()
	for len(l.listNodes()) < maxNodeCount {
		if err := l.changeMembers(ctx, memberChange{addsNode: true}); err != nil {
			return err
		}
	}
	// The founders know only the genesis members. Empty disks must be safe under any partition.
	l.killNodes(founders)
	heal := l.startPartition("partition of wiped founders", founders, listTwoWayLinks(founders, l.listNodes()[founderCount:]), false)
	var err error
	for _, founder := range founders {
		err = errors.Join(err, l.restartNode(founder, cluster.DiskEmpty))
	}
	l.sleepBetween(ctx, 5, 8)
	heal()
	if err := errors.Join(err, l.waitForScrubs(ctx)); err != nil {
		return err
	}
	l.killNodes(founders)
	for _, founder := range founders {
		err = errors.Join(err, l.restartNode(founder, cluster.DiskOld))
	}
	if err := errors.Join(err, l.waitForScrubs(ctx)); err != nil {
		return err
	}
	l.publishMembers()
	for len(l.listNodes()) > ledgerNodeCount {
		if err := l.changeMembers(ctx, memberChange{removed: drawElement(l.random, l.listNodes())}); err != nil {
			return err
		}
	}
	return nil
}

// upgradeLedger rolls the nodes from the old release, with one step back and a fault after each step, and activates
// rules 5. The disk images of the old release remain for later episodes.
func (l *ledgerInjector) upgradeLedger(ctx context.Context) error {
	episodes, err := selectEpisodes("kill,pause,partition,restart_all")
	if err != nil {
		return err
	}
	nodes := l.shuffleNodes(ctx)
	for _, node := range slices.Concat(nodes[:3], nodes[1:2], nodes[3:], nodes[1:2]) {
		kind, binary := "upgrade of a node", l.binary
		if node.Binary == l.binary {
			kind, binary = "downgrade of a node", l.selectInitialBinary(l.binary)
			if _, err := l.RunCommand("admin", "activate-rules", "5", "--admin-key", "admin.key", "--timeout", "3s"); err == nil {
				l.reportFailure("activation", "rules 5 were activated while two members ran the old release")
			}
		}
		node.Binary = binary
		if err := errors.Join(l.killAndRestart(ctx, kind, []*ledgerNode{node}, 0), l.waitForNodes(ctx)); err != nil {
			return err
		}
		if err := l.injectEpisode(ctx, drawElement(l.random, episodes)); err != nil {
			return err
		}
	}
	l.activationStart = l.getElapsed()
	defer l.startLedgerFault("activation of rules 5", nil)()
	if err := l.runLedgerCommand("admin", "activate-rules", "5", "--admin-key", "admin.key"); err != nil {
		return err
	}
	if err := l.injectEpisode(ctx, drawElement(l.random, episodes)); err != nil {
		return err
	}
	return l.waitUntil(ctx, "rules_version is 5", recoveryTimeout+l.epoch, func() bool {
		l.restartExitedNodes()
		network, _, _ := callNode(ctx, l.run, nodes[0], nodes[0].api.GetNetwork, &apiv1.GetNetworkRequest{})
		isActive := network.GetStatus().GetRulesVersion() == 5
		l.hasRules2.CompareAndSwap(false, isActive)
		return isActive
	})
}

// upgradeDataPath restarts the relays on the new release over one epoch, and then the sponsor's daemon.
func (r *run) upgradeDataPath(ctx context.Context) error {
	random, errs := r.newRandom("relay upgrade", 0), make([]error, len(r.relays))
	var group sync.WaitGroup
	for index, relay := range r.relays {
		delay := drawDuration(random, 0, r.epoch)
		group.Go(func() {
			sleepFor(ctx, delay)
			end := r.startFault("relay upgrade", relay.Name)
			relay.Binary = r.selectRelayBinary(relay.id)
			_, errs[index] = r.restartRelay(ctx, relay, 0, cluster.DiskIntact)
			restart := end()
			appendRecord(r, &r.history.RelayOutages, history.RelayOutage{Interval: restart, RelayID: relay.id, IsRestart: true})
			if r.scenario == scenarioUpgrade || r.scenario == scenarioSecondUpgrade { // The first two releases send their keepalives to one node, which is no sighting.
				unseen := history.Interval{Start: r.activationStart, End: restart.Start}
				appendRecord(r, &r.history.RelayOutages, history.RelayOutage{Interval: unseen, RelayID: relay.id, IsRestart: true, IsRunning: true})
			}
		})
	}
	group.Wait()
	r.sponsor.Binary = r.binary
	return errors.Join(append(errs, r.registerServices(), r.restartSponsor(ctx, 0))...)
}

// upgradePublishers restarts each publisher on the new release.
func (r *run) upgradePublishers(ctx context.Context) error {
	f := &streamInjector{run: r}
	for _, s := range r.streams {
		end := r.startFault("publisher upgrade", s.source.StreamName)
		s.publisher.Binary = r.binary
		err := f.restartPublisher(ctx, s)
		end()
		if err := errors.Join(err, r.waitForCurrentRun(ctx, s)); err != nil {
			return err
		}
	}
	return nil
}
