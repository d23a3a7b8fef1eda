package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/streamjury/streamjury/test/robustness/history"
)

// oldRecordCount records exist once a network is set up.
const oldRecordCount = 40

// damagedBlockStride separates the damaged blocks of different nodes, so that each record keeps an intact copy.
const damagedBlockStride = 8

// corruptOldHistory flips a bit of an old record on every node, and of the offsets and hashes on some. In a third of the
// draws it is the same record everywhere, which needs `ledger repair`.
func (l *ledgerInjector) corruptOldHistory(ctx context.Context, nodes []*ledgerNode) error {
	export, recordIndexes, isSameRecord := l.getScratchPath("repair.export"), l.random.Perm(oldRecordCount), l.random.IntN(3) == 0
	if err := errors.Join(l.waitForScrubs(ctx), l.runLedgerCommand("export", "--out", export)); err != nil {
		return err
	}
	kind := "latent corruption of different records"
	if isSameRecord {
		kind = "latent corruption of one record everywhere"
	}
	defer l.startLedgerFault(kind, nodes)()
	var damages []history.Damage
	for index, node := range nodes {
		if isSameRecord {
			recordIndexes[index] = recordIndexes[0]
		}
		nodeDamages, err := l.damageRecord(node, int64(recordIndexes[index]))
		if err != nil {
			return fmt.Errorf("damage the history of %s: %w", node.Name, err)
		}
		damages = append(damages, nodeDamages...)
	}
	l.sleepBetween(ctx, 0, 2)
	// A node scrubs after each start.
	l.killNodes(nodes)
	var err error
	if isSameRecord {
		err = l.runLedgerCommand("ledger", "repair", export, "--data-directory", drawElement(l.random, nodes).DataDirectory)
	}
	err = errors.Join(err, l.restartNodes(nodes, 0), l.waitForScrubs(ctx))
	for _, damage := range damages {
		var readErr error
		damage.Final, readErr = retryAfterCompaction(func() (uint32, error) { return computeChecksum(damage) })
		appendRecord(l.run, &l.history.Damages, damage)
		err = errors.Join(err, readErr)
	}
	return err
}

// damageRecord damages the record at recordIndex. A flipped bit in a compressed segment destroys a whole block, so there
// recordIndex selects a block instead.
func (l *ledgerInjector) damageRecord(node *ledgerNode, recordIndex int64) (damages []history.Damage, _ error) {
	getPath := func(name string) string { return filepath.Join(node.DataDirectory, "history", name) }
	bounds, err := readHistoryRange(getPath("offsets"), 8*recordIndex, 16)
	if err != nil {
		return nil, err
	}
	start, end := int64(binary.BigEndian.Uint64(bounds)), int64(binary.BigEndian.Uint64(bounds[8:]))
	names, offset := []string{"records"}, start+l.random.Int64N(end-start)
	if name := drawElement(l.random, []string{"", "", "offsets", "hashes"}); name != "" {
		names = append(names, name)
	}
	for _, name := range names {
		damage, err := retryAfterCompaction(func() (history.Damage, error) {
			if name != "records" {
				offset = l.random.Int64N(8 * oldRecordCount)
			} else if _, isCompressed := findFirstSegment(getPath(name)); isCompressed {
				offset = recordIndex * damagedBlockStride * blockBytes
			}
			return damageHistoryFile(getPath(name), offset, l.random)
		})
		if err != nil {
			return nil, err
		}
		l.logProgress("damaged in %s: %d bytes at offset %d of %s", node.Name, damage.Length, damage.Offset, name)
		damages = append(damages, damage)
	}
	return damages, nil
}

// retryAfterCompaction repeats access once if its file was gone: a running node replaces a plain segment with a compressed one.
func retryAfterCompaction[Result any](access func() (Result, error)) (Result, error) {
	result, err := access()
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) {
		return access()
	}
	return result, err
}

var completedScrubPattern = regexp.MustCompile(`(?m)^streamjury_ledger_history_scrubs_total [1-9]`)

// waitForScrubs returns once every node answers, has checked its whole history, and knows of no damage.
func (r *run) waitForScrubs(ctx context.Context) error {
	if err := r.waitForNodes(ctx); err != nil {
		return err
	}
	for _, node := range r.listNodes() {
		if err := r.waitUntil(ctx, node.Name+" has scrubbed its history", recoveryTimeout, func() bool {
			r.restartExitedNodes()
			metrics, _ := node.FetchMonitorPage("/metrics")
			return completedScrubPattern.Match(metrics) && bytes.Contains(metrics, []byte("\nstreamjury_ledger_history_damaged 0\n"))
		}); err != nil {
			return err
		}
	}
	return nil
}
