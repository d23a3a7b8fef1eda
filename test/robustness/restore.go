package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// restoreFromSalvage restores the newest of a majority's directories, under load. It must lose nothing.
func (l *ledgerInjector) restoreFromSalvage(ctx context.Context, nodes []*ledgerNode) error {
	if err := l.waitForScrubs(ctx); err != nil {
		return err
	}
	l.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return l.restoreLedger(ctx, nodes, "", func() {})
}

// restoreFromOldBackup suspends the recorded clients only for the period that the restore loses, so that the checks
// need no exception for it. The one transfer that it loses goes to an account that those clients read.
func (l *ledgerInjector) restoreFromOldBackup(ctx context.Context, nodes []*ledgerNode) error {
	resume, err := l.suspendClients(ctx)
	defer resume()
	if err != nil {
		return err
	}
	backup, recipient := filepath.Join(scratchDirectory, "old.backup"), l.accountKeys[1][0].Public()
	if err := errors.Join(
		l.runLedgerCommand("ledger", "backup", "--admin-key", "admin.key", "--out", backup),
		l.submitSetupTransaction(ctx, l.adminKey, client.NewBody(&apiv1.Transfer{RecipientKey: recipient[:], RecipientChecked: true, Amount: 5_000})),
	); err != nil {
		return err
	}
	sleepFor(ctx, drawDuration(l.random, 0, l.epoch))
	return l.restoreLedger(ctx, nodes, backup, resume)
}

// restoreLedger follows docs/ledger-administrator.md, and then lets old directories return. It salvages a majority's
// directories if backup is empty.
func (l *ledgerInjector) restoreLedger(ctx context.Context, nodes []*ledgerNode, backup string, resumeClients func()) error {
	restore := history.Restore{Lineage: fmt.Sprintf("restore-%d", len(l.history.Restores)+1), LosesRecords: backup != ""}
	before, after := filepath.Join(scratchDirectory, "before.export"), filepath.Join(scratchDirectory, "after.export")
	if err := l.runLedgerCommand("export", "--out", before); err != nil {
		return err
	}
	l.killNodes(nodes)
	resumeClients()
	l.publishMembers()
	kind, backups := "restore of an old backup", []string{backup}
	if !restore.LosesRecords {
		kind, backups = "restore of salvaged directories", nil
	}
	end := l.startLedgerFault(kind, nodes[:1])
	var err error
	for index, node := range nodes {
		if !restore.LosesRecords && index >= len(nodes)/2 {
			backups = append(backups, filepath.Join(scratchDirectory, node.Name+".backup"))
			err = errors.Join(err, l.runLedgerCommand("ledger", "salvage", "--data-directory", node.DataDirectory, "--out", backups[len(backups)-1]))
		}
		err = errors.Join(err, os.Rename(node.DataDirectory, l.getScratchPath(node.Name)))
	}
	err = errors.Join(err, l.runLedgerCommand(append([]string{"ledger", "restore", "--data-directory", nodes[0].DataDirectory, "--lineage", restore.Lineage}, backups...)...))
	appendRecord(l.run, &l.history.RestoreOutages, end())
	if err != nil {
		return err
	}
	if err := errors.Join(l.restartNodes(nodes, 0), l.waitForNodes(ctx)); err != nil {
		return err
	}
	if err := errors.Join(l.returnOldDirectories(ctx, nodes, &restore), l.runLedgerCommand("export", "--out", after)); err != nil {
		return err
	}
	_, err = l.RunCommand("verify", after, "--extends", before)
	restore.IsExtension = err == nil
	for _, node := range nodes {
		status, _, _ := callNode(ctx, l.run, node, node.api.GetNodeStatus, &apiv1.GetNodeStatusRequest{})
		restore.NodeLineages = append(restore.NodeLineages, status.GetLineage().GetName())
	}
	appendRecord(l.run, &l.history.Restores, restore)
	return nil
}

// returnOldDirectories runs up to a majority of nodes on their directories from before the restore, for some seconds.
func (l *ledgerInjector) returnOldDirectories(ctx context.Context, nodes []*ledgerNode, restore *history.Restore) error {
	nodes = slices.Clone(nodes[l.random.IntN(3):][:1+l.random.IntN(3)])
	swapDirectories := func() (err error) {
		for _, node := range nodes {
			stored, temporary := l.getScratchPath(node.Name), l.getScratchPath("swap")
			err = errors.Join(err, os.Rename(stored, temporary), os.Rename(node.DataDirectory, stored), os.Rename(temporary, node.DataDirectory),
				l.restartNode(node, cluster.DiskIntact))
		}
		return err
	}
	for _, node := range nodes {
		restore.Return.Minority = append(restore.Return.Minority, node.id)
	}
	l.killNodes(nodes)
	end := l.startLedgerFault("return of directories from before a restore", nodes)
	if err := swapDirectories(); err != nil {
		return err
	}
	l.sleepBetween(ctx, 4, 6)
	restore.IsForkShown = l.waitUntil(ctx, "`ledger status` shows a fork", recoveryTimeout, func() bool {
		output, err := l.RunCommand("ledger", "status", "--timeout", callTimeout.String())
		return err != nil && bytes.Contains(output, []byte("forked"))
	}) == nil
	l.killNodes(nodes)
	restore.Return.Interval = end()
	return errors.Join(swapDirectories(), l.waitForNodes(ctx))
}
