package machinestore_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/replica"
)

var errUnconfirmed = errors.New("no second member has these records")

// updateBackup downloads from source, without its last lostBytes, and lets witness confirm.
func updateBackup(t *testing.T, config machinestore.Config, source, witness *machinetest.Ledger, lostBytes int) error {
	export := exportHistory(t, source.Machine)
	_, err := machinestore.UpdateBackup(config, machinestore.BackupSource{
		OpenExport: func(*replica.Head) io.Reader { return bytes.NewReader(export[:len(export)-lostBytes]) },
		Confirm: func(head *replica.Head) error {
			if isPrefix, _ := witness.HasPrefix(head); !isPrefix {
				return errUnconfirmed
			}
			return nil
		},
	})
	return err
}

func runTransfers(ledger *machinetest.Ledger, amount uint64) {
	for range 40 {
		ledger.Submit(adminKey, newTransfer(amount))
		ledger.RunRound()
	}
}

func newBackupConfig(ledger *machinetest.Ledger) machinestore.Config {
	config := machinestore.Config{Genesis: ledger.Genesis, FS: vfs.NewMem(), Directory: "/backup"}
	config.Retention.SegmentBytes = 4096
	return config
}

func TestIncrementalBackupKeepsNothingOfOneMembersFork(t *testing.T) {
	ledger, fork := runLedger(t, vfs.NewMem()), runLedger(t, vfs.NewMem())
	config := newBackupConfig(ledger)
	require.NoError(t, updateBackup(t, config, ledger, ledger, 0))
	var before, after bytes.Buffer
	require.NoError(t, machinestore.WriteBackupFile(config, &before))
	runTransfers(ledger, 1)
	runTransfers(fork, 2)
	for _, lostBytes := range []int{0, 1} {
		require.ErrorIs(t, updateBackup(t, config, fork, ledger, lostBytes), errUnconfirmed)
	}
	require.NoError(t, machinestore.WriteBackupFile(config, &after))
	require.Equal(t, before.Bytes(), after.Bytes())
	require.NoError(t, updateBackup(t, config, ledger, ledger, 0))
	require.NoError(t, machinestore.WriteBackupFile(config, io.Discard))
}

func TestIncrementalBackupReportsItsOwnDamage(t *testing.T) {
	ledger := runLedger(t, vfs.NewMem())
	runTransfers(ledger, 1)
	for name, damage := range map[string]func(fileSystem vfs.FS, path string) error{
		"removed": vfs.FS.Remove,
		"altered": func(fileSystem vfs.FS, path string) error {
			file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 100)
			return errors.Join(err, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newBackupConfig(ledger)
			require.NoError(t, updateBackup(t, config, ledger, ledger, 0))
			names, err := config.FS.List(config.Directory)
			require.NoError(t, err)
			for _, name := range names {
				if strings.HasPrefix(name, "records.000001.") {
					require.NoError(t, damage(config.FS, config.Directory+"/"+name))
				}
			}
			require.ErrorContains(t, updateBackup(t, config, ledger, ledger, 0), "the backup is damaged")
		})
	}
}
