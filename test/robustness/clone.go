package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/streamjury/streamjury/test/robustness/cluster"
)

// cloneNode starts a copy of a running node, which two of the other members then reach at its address. In four of five
// draws a partition gives each copy two members, so that both sides count three of five. Then either copy is stopped.
func (l *ledgerInjector) cloneNode(ctx context.Context, nodes []*ledgerNode) error {
	l.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	original, members := nodes[0], l.listNodes()
	clone := l.newLedgerProcess(fmt.Sprintf("%s-clone-%d", original.Name, l.injectedCount), original.Name+".key", original.member.GetNodeKey())
	clone.id, clone.ExtraArguments = original.id, original.ExtraArguments
	if err := original.CopyDisk(clone.DataDirectory); err != nil {
		return err
	}
	defer l.startLedgerFault("clone", nodes[:1])()
	endpoint := cluster.Endpoint{Process: clone.Process, Address: clone.peerAddress}
	defer l.RedirectLinks(listLinks(nodes[3:], nodes[:1]), endpoint)()
	l.nodes.Store(new(append(l.listNodes(), clone)))
	if err := clone.Start(); err != nil {
		return err
	}
	cut := listTwoWayLinks(nodes[:3], append(slices.Clone(nodes[3:]), clone))
	switch l.random.IntN(5) {
	case 0:
	case 1:
		defer l.BlockLinks(cut)()
	case 2:
		l.sleepBetween(ctx, 0.5, 3)
		defer l.BlockLinks(cut)()
	default:
		// The clone first replaces the paused original for every member, as after the migration of a virtual machine.
		original.Signal(syscall.SIGSTOP)
		restoreLinks := l.RedirectLinks(listLinks(nodes[1:3], nodes[:1]), endpoint)
		err := l.waitForRounds(ctx, clone, 2)
		defer l.BlockLinks(cut)()
		restoreLinks()
		if original.Signal(syscall.SIGCONT); err != nil {
			return err
		}
		l.sleepBetween(ctx, 4, 5)
	}
	l.sleepBetween(ctx, 6, 9)
	l.killNodes([]*ledgerNode{clone})
	l.nodes.Store(&members)
	if l.random.IntN(2) == 0 {
		return os.RemoveAll(clone.DataDirectory)
	}
	l.killNodes(nodes[:1])
	return errors.Join(os.RemoveAll(original.DataDirectory), os.Rename(clone.DataDirectory, original.DataDirectory), original.Start())
}
