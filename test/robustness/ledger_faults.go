package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// ledgerInjector runs one episode at a time. Every node recovers between episodes, and an episode damages at most two
// disks, which keeps the run within the fault bound of docs/replication.md.
type ledgerInjector struct {
	*run
	random        *rand.Rand
	injectedCount int
	// damageCount selects the next disk fault, so that each kind occurs equally often.
	damageCount         int
	staleVoteCount      int
	replacementCount    int
	hasPublishedMembers bool
}

// injectEpisodes runs shuffled cycles of episodes until it has injected l.faultCount faults.
func (l *ledgerInjector) injectEpisodes(ctx context.Context, episodes []episode) error {
	for {
		for _, index := range l.random.Perm(len(episodes)) {
			if !sleepFor(ctx, drawDuration(l.random, 300*time.Millisecond, 2*time.Second)) || l.injectedCount >= l.faultCount {
				return ctx.Err()
			}
			if err := l.injectEpisode(ctx, episodes[index]); err != nil {
				return err
			}
		}
	}
}

// scratchDirectory is empty at the start of each episode.
const scratchDirectory = "data/scratch"

func (l *ledgerInjector) getScratchPath(name string) string {
	return filepath.Join(l.Directory, scratchDirectory, name)
}

func (l *ledgerInjector) injectEpisode(ctx context.Context, selected episode) error {
	if err := errors.Join(os.RemoveAll(l.getScratchPath("")), os.Mkdir(l.getScratchPath(""), 0o700)); err != nil {
		return err
	}
	if err := selected.inject(l, ctx, l.shuffleNodes(ctx)); err != nil {
		return err
	}
	return l.waitForNodes(ctx)
}

// shuffleNodes returns the leader, followed by the other members in random order.
func (l *ledgerInjector) shuffleNodes(ctx context.Context) []*ledgerNode {
	nodes := l.listNodes()
	l.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	status, _, _ := callNode(ctx, l.run, nodes[0], nodes[0].api.GetNodeStatus, &apiv1.GetNodeStatusRequest{})
	if index := slices.IndexFunc(nodes, func(node *ledgerNode) bool { return node.id == status.GetLeaderId() }); index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	return nodes
}

// splitMinority selects one or two nodes. They include the leader, nodes[0], in two of three draws.
func (l *ledgerInjector) splitMinority(nodes []*ledgerNode) (minority, majority []*ledgerNode) {
	if l.random.IntN(3) == 0 {
		slices.Reverse(nodes)
	}
	size := 1 + l.random.IntN(2)
	return nodes[:size], nodes[size:]
}

func (l *ledgerInjector) sleepBetween(ctx context.Context, shortestSeconds, longestSeconds float64) {
	sleepFor(ctx, drawDuration(l.random, time.Duration(shortestSeconds*1e9), time.Duration(longestSeconds*1e9)))
}

func (l *ledgerInjector) startLedgerFault(kind string, nodes []*ledgerNode) (end func() history.Interval) {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	l.injectedCount++
	return l.startFault("ledger "+kind, strings.Join(names, ", "))
}

// killNodes signals all nodes before it waits for any, so that they stop at nearly the same time.
func (l *ledgerInjector) killNodes(nodes []*ledgerNode) {
	for _, node := range nodes {
		l.restartExitedNode(node)
	}
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		node.Stop()
	}
}

func (l *ledgerInjector) selectDiskFault() cluster.DiskFault {
	l.damageCount++
	return []cluster.DiskFault{cluster.DiskEmpty, cluster.DiskOld, cluster.DiskTorn, cluster.DiskCorrupt}[l.damageCount%4]
}

func (l *ledgerInjector) restartNode(node *ledgerNode, fault cluster.DiskFault) error {
	// The number of draws depends on the files, so they come from a separate generator.
	description, err := node.DamageDisk(fault, l.newRandom("disk", l.injectedCount))
	if err != nil {
		return err
	}
	if fault != cluster.DiskIntact {
		l.startLedgerFault(fmt.Sprintf("%s disk", fault), []*ledgerNode{node})()
	}
	switch fault {
	case cluster.DiskIntact:
		node.imageHasDamagedFiles = node.hasDamagedFiles
	case cluster.DiskEmpty:
		node.hasDamagedFiles = false
	case cluster.DiskOld:
		node.hasDamagedFiles = node.imageHasDamagedFiles
	default:
		node.hasDamagedFiles = true
		l.logProgress("damaged in %s:%s", node.Name, description)
	}
	return node.Start()
}

// restartNodes damages the disks of the first damagedCount nodes.
func (l *ledgerInjector) restartNodes(nodes []*ledgerNode, damagedCount int) error {
	for index, node := range nodes {
		fault := cluster.DiskIntact
		if index < damagedCount {
			fault = l.selectDiskFault()
		}
		if err := l.restartNode(node, fault); err != nil {
			return err
		}
	}
	return nil
}

func listLinks(senders, receivers []*ledgerNode) (links []cluster.Link) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			links = append(links, cluster.Link{From: sender.Process, To: receiver.Process})
		}
	}
	return links
}

func listTwoWayLinks(a, b []*ledgerNode) []cluster.Link {
	return append(listLinks(a, b), listLinks(b, a)...)
}

// startPartition blocks links, which must leave each node of minority without a round trip to a majority.
func (l *ledgerInjector) startPartition(kind string, minority []*ledgerNode, links []cluster.Link, minorityReceives bool) (heal func()) {
	partition := history.Partition{MinorityReceives: minorityReceives}
	for _, node := range minority {
		partition.Minority = append(partition.Minority, node.id)
	}
	unblock := l.BlockLinks(links)
	end := l.startLedgerFault(kind, minority)
	return func() {
		partition.Interval = end()
		appendRecord(l.run, &l.history.Partitions, partition)
		unblock()
	}
}
