package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/test/robustness/history"
)

const (
	// maxReplacementCount leaves a majority of the genesis members, which restarted processes contact first.
	maxReplacementCount = 2
	// removalRoundCount rounds give the leader time to remove a lost member, which no API call reports.
	removalRoundCount = 20
)

type memberChange struct {
	addsNode bool
	removed  *ledgerNode
	// isLost is true when removed is killed before the change.
	isLost bool
	// restarted is killed and restarted during the key rotation.
	restarted []*ledgerNode
}

// replaceMember loses the old member beforehand in half of the draws, and otherwise kills another one meanwhile.
func (l *ledgerInjector) replaceMember(ctx context.Context, nodes []*ledgerNode) error {
	if l.replacementCount++; l.replacementCount > maxReplacementCount {
		return l.killMinority(ctx, nodes)
	}
	if l.random.IntN(2) == 0 {
		slices.Reverse(nodes)
	}
	change := memberChange{addsNode: true, removed: nodes[0], isLost: l.random.IntN(2) == 0}
	if !change.isLost {
		change.restarted = nodes[1:2]
	}
	return l.changeMembers(ctx, change)
}

// changeMembers follows docs/ledger-administrator.md.
func (l *ledgerInjector) changeMembers(ctx context.Context, change memberChange) error {
	oldKey, err := l.waitForNewBeaconKey(ctx, "")
	if err != nil {
		return err
	}
	defer l.startLedgerFault("change of members", nil)()
	approvers := l.listNodes()
	members := slices.DeleteFunc(l.listNodes(), func(node *ledgerNode) bool { return node == change.removed })
	if change.isLost {
		l.killNodes([]*ledgerNode{change.removed})
		approvers = slices.Clone(members)
	}
	var added *ledgerNode
	if change.addsNode {
		if added, err = l.createLedgerNode(); err != nil {
			return err
		}
		members = append(members, added)
		if !l.hasPublishedMembers {
			added.ExtraArguments = []string{"--members", strings.Join(listMemberFiles(members), ",")}
		}
	}
	if l.hasPublishedMembers {
		l.SetMemberFiles(listMemberFiles(members))
	}
	if err := l.submitMemberChange(added, change.removed, approvers); err != nil {
		return err
	}
	l.nodes.Store(&members)
	if change.restarted != nil {
		err = l.killAndRestart(ctx, "kill of a minority", change.restarted, l.random.IntN(2))
	}
	if err := errors.Join(err, l.waitForNodes(ctx)); err != nil {
		return err
	}
	// The check beacon_key reports a key that stays the same.
	newKey, _ := l.waitForNewBeaconKey(ctx, oldKey)
	appendRecord(l.run, &l.history.KeyRotations, history.KeyRotation{Before: oldKey, After: newKey})
	if change.removed != nil {
		change.removed.Stop()
	}
	if err := l.waitForRounds(ctx, members[len(members)-1], removalRoundCount); err != nil || added == nil {
		return err
	}
	return added.SaveDiskImage()
}

// submitMemberChange starts added, if it is not nil, and submits the change with the approvers' signatures.
func (r *run) submitMemberChange(added, removed *ledgerNode, approvers []*ledgerNode) error {
	approve, submit := []string{"ledger", "approve"}, []string{"admin", "remove-member"}
	if added != nil {
		if err := added.Start(); err != nil {
			return err
		}
		approve, submit = append(approve, "--add", added.getMemberFile()), []string{"admin", "add-member", added.getMemberFile()}
	}
	if removed != nil {
		if added != nil {
			submit = append(submit, "--replace")
		}
		approve, submit = append(approve, "--remove", fmt.Sprint(removed.id)), append(submit, fmt.Sprint(removed.id))
	}
	for _, approver := range approvers {
		approval, err := r.RunCommand(slices.Concat(approve, []string{"--node-key", approver.Name + ".key"})...)
		if err != nil {
			return err
		}
		submit = append(submit, "--approvals="+strings.TrimSpace(string(approval)))
	}
	return r.runLedgerCommand(append(submit, "--admin-key", "admin.key")...)
}

func listMemberFiles(nodes []*ledgerNode) (paths []string) {
	for _, node := range nodes {
		paths = append(paths, node.getMemberFile())
	}
	return paths
}

// publishMembers gives every process the current members from its next start on. Until then they rely on the genesis.
func (l *ledgerInjector) publishMembers() {
	l.hasPublishedMembers = true
	l.SetMemberFiles(listMemberFiles(l.listNodes()))
	for _, node := range l.listNodes() {
		node.ExtraArguments = nil
	}
}

func (l *ledgerInjector) waitForNewBeaconKey(ctx context.Context, oldKey string) (key string, err error) {
	err = l.waitUntil(ctx, "a node returns a new beacon_public_key", recoveryTimeout, func() bool {
		l.restartExitedNodes()
		node := l.listNodes()[0]
		network, _, err := callNode(ctx, l.run, node, node.api.GetNetwork, &apiv1.GetNetworkRequest{})
		key = hex.EncodeToString(network.GetBeaconPublicKey())
		return err == nil && key != oldKey
	})
	return key, err
}

func (l *ledgerInjector) waitForRounds(ctx context.Context, node *ledgerNode, roundCount uint64) error {
	var firstRound uint64
	return l.waitUntil(ctx, "the beacon reveals more rounds", recoveryTimeout, func() bool {
		network, _, _ := callNode(ctx, l.run, node, node.api.GetNetwork, &apiv1.GetNetworkRequest{})
		if firstRound == 0 {
			firstRound = network.GetStatus().GetRevealedRound()
		}
		return network.GetStatus().GetRevealedRound() >= firstRound+roundCount
	})
}
