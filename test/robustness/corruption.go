package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/streamjury/streamjury/test/robustness/history"
)

// oldRecordCount records exist once a network is set up.
const oldRecordCount = 40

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
		directory := filepath.Join(node.DataDirectory, "history")
		offsets, err := os.ReadFile(filepath.Join(directory, "offsets"))
		if err != nil || len(offsets) <= 8*oldRecordCount {
			return errors.Join(err, fmt.Errorf("%s has %d records, expected over %d", node.Name, len(offsets)/8, oldRecordCount))
		}
		start, end := binary.BigEndian.Uint64(offsets[8*recordIndexes[index]:]), binary.BigEndian.Uint64(offsets[8*recordIndexes[index]+8:])
		damages = append(damages, history.Damage{Path: filepath.Join(directory, "records"), Offset: int64(start + l.random.Uint64N(end-start))})
		if name := drawElement(l.random, []string{"", "", "offsets", "hashes"}); name != "" {
			damages = append(damages, history.Damage{Path: filepath.Join(directory, name), Offset: l.random.Int64N(8 * oldRecordCount)})
		}
	}
	var err error
	for index := range damages {
		if damages[index].Original, err = flipBits(damages[index], 1<<l.random.IntN(8)); err != nil {
			return err
		}
	}
	l.sleepBetween(ctx, 0, 2)
	// A node scrubs after each start.
	l.killNodes(nodes)
	if isSameRecord {
		err = l.runLedgerCommand("ledger", "repair", export, "--data-directory", drawElement(l.random, nodes).DataDirectory)
	}
	err = errors.Join(err, l.restartNodes(nodes, 0), l.waitForScrubs(ctx))
	for _, damage := range damages {
		var readErr error
		damage.Final, readErr = flipBits(damage, 0)
		appendRecord(l.run, &l.history.Damages, damage)
		err = errors.Join(err, readErr)
	}
	return err
}

// flipBits returns the byte at damage's location, and then inverts the bits of mask in place.
func flipBits(damage history.Damage, mask byte) (byte, error) {
	file, err := os.OpenFile(damage.Path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	var value [1]byte
	if _, err = file.ReadAt(value[:], damage.Offset); err == nil && mask != 0 {
		_, err = file.WriteAt([]byte{value[0] ^ mask}, damage.Offset)
	}
	return value[0], errors.Join(err, file.Close())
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
			metrics, _ := fetchMonitorPage(node.monitorAddress, "/metrics")
			return completedScrubPattern.Match(metrics) && bytes.Contains(metrics, []byte("\nstreamjury_ledger_history_damaged 0\n"))
		}); err != nil {
			return err
		}
	}
	return nil
}
