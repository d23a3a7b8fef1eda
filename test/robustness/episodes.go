package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/streamjury/streamjury/test/robustness/cluster"
)

// episode is a sequence of ledger faults that ends with every member running. inject receives the leader first.
type episode struct {
	name   string
	inject func(l *ledgerInjector, ctx context.Context, nodes []*ledgerNode) error
}

var allEpisodes = []episode{
	{"kill", (*ledgerInjector).killMinority},
	{"kill_majority", (*ledgerInjector).killMajority},
	{"restart_all", (*ledgerInjector).restartAll},
	{"pause", (*ledgerInjector).pauseNodes},
	{"partition", (*ledgerInjector).partitionTwoWay},
	{"block_sends", (*ledgerInjector).blockMinoritySends},
	{"block_receives", (*ledgerInjector).blockMinorityReceives},
	{"no_majority", (*ledgerInjector).partitionThreeWays},
	{"bridge", (*ledgerInjector).partitionWithBridge},
	{"rollback", (*ledgerInjector).damageDiskThenKillLeader},
	{"stale_vote", (*ledgerInjector).offerStaleVote},
	{"overlap", (*ledgerInjector).overlapFaults},
	{"replace", (*ledgerInjector).replaceMember},
	{"outage", (*ledgerInjector).stopLedgerForThreeEpochs},
	{"salvage", (*ledgerInjector).restoreFromSalvage},
	{"restore", (*ledgerInjector).restoreFromOldBackup},
	{"clone", (*ledgerInjector).cloneNode},
	{"corruption", (*ledgerInjector).corruptOldHistory},
	{"clock", (*ledgerInjector).stepClocks},
}

func formatEpisodeNames() string {
	var names []string
	for _, listed := range allEpisodes {
		names = append(names, listed.name)
	}
	return strings.Join(names, ",")
}

func selectEpisodes(names string) ([]episode, error) {
	if names == "" {
		return allEpisodes, nil
	}
	var selected []episode
	for name := range strings.SplitSeq(names, ",") {
		index := slices.IndexFunc(allEpisodes, func(candidate episode) bool { return candidate.name == name })
		if index < 0 {
			return nil, fmt.Errorf("--episodes names %q, expected one of %s", name, formatEpisodeNames())
		}
		selected = append(selected, allEpisodes[index])
	}
	return selected, nil
}

func (l *ledgerInjector) killAndRestart(ctx context.Context, kind string, nodes []*ledgerNode, damagedCount int) error {
	defer l.startLedgerFault(kind, nodes)()
	l.killNodes(nodes)
	l.sleepBetween(ctx, 0, 2.5)
	return l.restartNodes(nodes, damagedCount)
}

func (l *ledgerInjector) killMinority(ctx context.Context, nodes []*ledgerNode) error {
	minority, _ := l.splitMinority(nodes)
	return l.killAndRestart(ctx, "kill of a minority", minority, l.random.IntN(3))
}

func (l *ledgerInjector) killMajority(ctx context.Context, nodes []*ledgerNode) error {
	return l.killAndRestart(ctx, "kill of a majority", nodes[l.random.IntN(2):][:3+l.random.IntN(2)], l.random.IntN(3))
}

func (l *ledgerInjector) restartAll(ctx context.Context, nodes []*ledgerNode) error {
	return l.killAndRestart(ctx, "kill of all nodes", nodes, l.random.IntN(3))
}

func (l *ledgerInjector) pauseNodes(ctx context.Context, nodes []*ledgerNode) error {
	paused := nodes[l.random.IntN(3)/2:][:1+l.random.IntN(3)]
	defer l.startLedgerFault("pause", paused)()
	for _, node := range paused {
		node.Signal(syscall.SIGSTOP)
		defer node.Signal(syscall.SIGCONT)
	}
	l.sleepBetween(ctx, 1, 5)
	return nil
}

func (l *ledgerInjector) holdPartition(ctx context.Context, kind string, minority []*ledgerNode, links []cluster.Link, minorityReceives bool) error {
	defer l.startPartition(kind, minority, links, minorityReceives)()
	l.sleepBetween(ctx, 2, 7)
	return nil
}

func (l *ledgerInjector) partitionTwoWay(ctx context.Context, nodes []*ledgerNode) error {
	minority, majority := l.splitMinority(nodes)
	return l.holdPartition(ctx, "partition, two-way", minority, listTwoWayLinks(minority, majority), false)
}

func (l *ledgerInjector) blockMinoritySends(ctx context.Context, nodes []*ledgerNode) error {
	minority, majority := l.splitMinority(nodes)
	return l.holdPartition(ctx, "partition, one-way", minority, listLinks(minority, majority), true)
}

func (l *ledgerInjector) blockMinorityReceives(ctx context.Context, nodes []*ledgerNode) error {
	minority, majority := l.splitMinority(nodes)
	return l.holdPartition(ctx, "partition, one-way", minority, listLinks(majority, minority), false)
}

func (l *ledgerInjector) partitionThreeWays(ctx context.Context, nodes []*ledgerNode) error {
	links := append(listTwoWayLinks(nodes[:2], nodes[2:]), listTwoWayLinks(nodes[2:4], nodes[4:])...)
	return l.holdPartition(ctx, "partition without a majority", nodes, links, false)
}

// partitionWithBridge separates two pairs that both reach the fifth node, so either pair can form a majority.
func (l *ledgerInjector) partitionWithBridge(ctx context.Context, nodes []*ledgerNode) error {
	defer l.BlockLinks(listTwoWayLinks(nodes[:2], nodes[2:4]))()
	defer l.startLedgerFault("partition with a bridge", nodes[4:])()
	l.sleepBetween(ctx, 2, 5)
	return nil
}

// damageDiskThenKillLeader kills the leader while a follower recovers from a damaged disk.
func (l *ledgerInjector) damageDiskThenKillLeader(ctx context.Context, nodes []*ledgerNode) error {
	if err := l.killAndRestart(ctx, "kill of a minority", nodes[1:2], 1); err != nil {
		return err
	}
	l.sleepBetween(ctx, 0, 0.6)
	return l.killAndRestart(ctx, "kill of a minority", nodes[:1], l.random.IntN(2))
}

// offerStaleVote lets two nodes fall behind, rolls back a third, and leaves those three alone together. They are a
// majority that lacks acknowledged transactions, so the third must not vote.
func (l *ledgerInjector) offerStaleVote(ctx context.Context, nodes []*ledgerNode) error {
	current, stale, lagging := nodes[:2], nodes[2], nodes[3:]
	heal := l.startPartition("partition, two-way", lagging, listTwoWayLinks(lagging, nodes[:3]), false)
	l.sleepBetween(ctx, 1.5, 2.5)
	l.killNodes(nodes[2:3])
	defer l.startPartition("partition, two-way", current, listTwoWayLinks(current, nodes[2:]), false)()
	heal()
	// Different guards stop an old and an empty disk, so a run alternates between them.
	l.staleVoteCount++
	err := l.restartNode(stale, []cluster.DiskFault{cluster.DiskEmpty, cluster.DiskOld}[l.staleVoteCount%2])
	l.sleepBetween(ctx, 4, 6)
	return err
}

// overlapFaults starts each fault before the cluster has recovered from the last. Only two nodes get damaged disks.
func (l *ledgerInjector) overlapFaults(ctx context.Context, nodes []*ledgerNode) error {
	for range 4 {
		index := l.random.IntN(len(nodes))
		node, peer := nodes[index:index+1], drawElement(l.random, slices.Delete(slices.Clone(nodes), index, index+1))
		// One directed link is cut until the episode ends.
		defer l.BlockLinks(listLinks(node, []*ledgerNode{peer}))()
		l.killNodes([]*ledgerNode{peer})
		end := l.startLedgerFault("kill during other faults", []*ledgerNode{peer})
		fault := cluster.DiskIntact
		if slices.Contains(nodes[:2], peer) {
			fault = l.selectDiskFault()
		}
		l.sleepBetween(ctx, 0, 0.3)
		end()
		if err := l.restartNode(peer, fault); err != nil {
			return err
		}
		l.sleepBetween(ctx, 0.05, 1.5)
	}
	return nil
}

// stopLedgerForThreeEpochs runs once in a run, because it takes as long as several other episodes.
func (l *ledgerInjector) stopLedgerForThreeEpochs(ctx context.Context, nodes []*ledgerNode) error {
	if len(l.history.LedgerOutages) > 0 {
		return l.restartAll(ctx, nodes)
	}
	l.killNodes(nodes)
	end := l.startLedgerFault("outage of three epochs", nodes)
	sleepFor(ctx, l.epoch)
	l.startSubscriber(ctx, l.streams[0], subscriberOptions{})
	sleepFor(ctx, 2*l.epoch)
	appendRecord(l.run, &l.history.LedgerOutages, end())
	return l.restartNodes(nodes, l.random.IntN(3))
}
