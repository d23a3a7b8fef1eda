package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/streamjury/streamjury/test/robustness/cluster"
)

// cloneNode starts a copy of a running node, which two of the other members then reach at its address. In two of three
// draws a partition gives each copy two members, so that both sides count three of five. Then either copy is stopped.
func (l *ledgerInjector) cloneNode(ctx context.Context, nodes []*ledgerNode) error {
	l.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	original, members := nodes[0], l.listNodes()
	clone := l.newLedgerProcess(fmt.Sprintf("%s-clone-%d", original.Name, l.injectedCount), original.Name+".key", original.member.GetNodeKey())
	clone.id = original.id
	if err := original.CopyDisk(clone.DataDirectory); err != nil {
		return err
	}
	defer l.startLedgerFault("clone", nodes[:1])()
	defer l.RedirectLinks(listLinks(nodes[3:], nodes[:1]), cluster.Endpoint{Process: clone.Process, Address: clone.peerAddress})()
	l.nodes.Store(new(append(l.listNodes(), clone)))
	if err := clone.Start(); err != nil {
		return err
	}
	if variant := l.random.IntN(3); variant > 0 {
		if variant == 2 {
			l.sleepBetween(ctx, 0.5, 3)
		}
		defer l.BlockLinks(listTwoWayLinks(nodes[:3], append(slices.Clone(nodes[3:]), clone)))()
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
