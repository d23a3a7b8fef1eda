package replica_test

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

// version1Machine fails the test when it is given a snapshot that needs a later version.
type version1Machine struct{ *listMachine }

func (m version1Machine) Restore(reader io.Reader) error {
	err := m.listMachine.Restore(reader)
	assert.Zero(m.cluster.t, m.GetRequirements().SnapshotVersion, "version that the restored snapshot needs")
	return err
}

func startVersion2Cluster(t *testing.T) *cluster {
	t.Parallel()
	c := newCluster(t, 3)
	c.configure = func(config *replica.Config) { config.MachineVersion = 2 }
	c.startAll()
	c.requireApplied(nil)
	return c
}

func (c *cluster) startVersion1(id protocol.ReplicaID) {
	configure := c.configure
	c.configure = func(config *replica.Config) { config.StateMachine = version1Machine{c.machines[id]} }
	c.start(id)
	c.configure = configure
}

// proposeDeferrals fills several snapshot intervals with states that need version 2.
func (c *cluster) proposeDeferrals() {
	for range 100 {
		c.waitUntil("the command is acknowledged", func() bool {
			_, err := c.replicas[1].Propose(c.t.Context(), []byte("defer"))
			return err == nil
		})
	}
}

func TestTransferWaitsForAStateThatThePeerCanRestore(t *testing.T) {
	for name, endWait := range map[string]func(*cluster){
		"a later entry": func(c *cluster) { c.propose(1, "later", 1) },
		"an upgrade":    func(c *cluster) { c.cutPower(3); c.start(3) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startVersion2Cluster(t)
			c.wipeDuringDeferrals()
			c.startVersion1(3)
			c.waitUntil("replica 3 follows a leader", func() bool { return c.replicas[3].GetStatus().Leader != 0 })
			c.proposeDeferrals()
			require.Empty(t, c.machines[3].getCommands())
			endWait(c)
			c.requireApplied([]string{"defer"})
		})
	}
}

func TestLocalSnapshotWaitsForAStateThatAnOlderReleaseCanRestore(t *testing.T) {
	c := startVersion2Cluster(t)
	listFiles := func() []string {
		names, err := c.disks[2].List(directory)
		assert.NoError(t, err)
		return slices.Sorted(slices.Values(names))
	}
	c.proposeDeferrals()
	c.requireApplied(nil)
	previousNames := listFiles()
	c.cutPower(3)
	c.startVersion1(3)
	c.requireApplied(c.propose(1, "later", 1))
	c.waitUntil("the postponed snapshot is stored", func() bool { return !slices.Equal(previousNames, listFiles()) })
}

// wipeDuringDeferrals leaves replica 3 stopped and without data, while the state needs version 2.
func (c *cluster) wipeDuringDeferrals() {
	c.cutPower(3)
	c.disks[3] = nil
	c.proposeDeferrals()
}

func TestTransferredSnapshotIsReplacedByOneThatAnOlderReleaseCanRestore(t *testing.T) {
	for name, restarts := range map[string]bool{"while running": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			c := startVersion2Cluster(t)
			c.wipeDuringDeferrals()
			c.start(3)
			c.waitUntil("replica 3 has loaded the snapshot", func() bool { return len(c.machines[3].getCommands()) > 0 })
			if restarts {
				c.cutPower(3)
				c.start(3)
			}
			c.requireApplied(c.propose(1, "later", 1))
			c.waitUntil("the stored snapshot needs version 1 only", func() bool {
				store, err := storage.Open(c.disks[3].CrashClone(vfs.CrashCloneCfg{}), directory, testNetwork)
				if !assert.NoError(t, err) {
					return false
				}
				defer store.Close()
				_, stored, err := replica.LoadState(&listMachine{cluster: c}, store, slog.New(slog.DiscardHandler))
				return err == nil && stored.Snapshot.Position.Index > 0 && stored.Requirements.SnapshotVersion == 0
			})
			c.cutPower(3)
			c.startVersion1(3)
			c.requireApplied([]string{"defer"})
		})
	}
}

// incompleteMachine cannot read its records once isIncomplete is set.
type incompleteMachine struct {
	*listMachine
	isIncomplete *atomic.Bool
}

func (m incompleteMachine) WriteRecords(writer io.Writer, startIndex, endIndex uint64) error {
	if m.isIncomplete.Load() {
		return replica.ErrMissingRecords
	}
	return m.listMachine.WriteRecords(writer, startIndex, endIndex)
}

func TestOnlyReplicaWithTheRecordsBecomesTheSender(t *testing.T) {
	t.Parallel()
	c, isIncomplete := newCluster(t, 5), new(atomic.Bool)
	c.configure = func(config *replica.Config) {
		if config.MachineVersion = 4; config.ID != 4 {
			config.StateMachine = incompleteMachine{c.machines[config.ID], isIncomplete}
		}
	}
	c.startAll()
	c.requireApplied(nil)
	c.cutPower(5)
	delete(c.disks, 5)
	commands := c.propose(1, "command", 200)
	// The restart also ends a leadership of replica 4.
	c.cutPower(4)
	c.propose(1, "later", 1)
	c.start(4)
	c.requireApplied(commands)
	isIncomplete.Store(true)
	c.start(5)
	c.requireApplied(commands)
}

func TestSaveSnapshotCoversTheAppliedState(t *testing.T) {
	c := startCluster(t, 1)
	for range 3 {
		previous, err := c.disks[1].List(directory)
		require.NoError(t, err)
		c.propose(1, "command", 1)
		require.NoError(t, c.replicas[1].SaveSnapshot(t.Context()))
		require.NoError(t, c.replicas[1].SaveSnapshot(t.Context()))
		names, err := c.disks[1].List(directory)
		require.NoError(t, err)
		require.NotSubset(t, previous, names, "a new snapshot is stored")
	}
}

func TestUnreadableMembershipFileFailsTheStart(t *testing.T) {
	c := newCluster(t, 1)
	path := filepath.Join(t.TempDir(), "membership")
	require.NoError(t, os.Symlink(path, path)) // No user can read through a loop.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	_, err = replica.Start(replica.Config{
		ID: 1, Key: newKey(1), GenesisMembers: c.genesis, Listener: listener, FS: vfs.NewMem(), Directory: directory, MembershipPath: path,
		StateMachine: &listMachine{cluster: c},
	})
	require.ErrorIs(t, err, storage.ErrUnreadable)
}

// upgradingMachine requires version 6 after its first command.
type upgradingMachine struct{ *listMachine }

func (m upgradingMachine) GetRequirements() replica.Requirements {
	requirements := m.listMachine.GetRequirements()
	if len(m.getCommands()) > 0 {
		requirements.MachineVersion, requirements.SnapshotVersion = 6, 7 // The latter postpones the snapshot.
	}
	return requirements
}

func TestAcknowledgedUpgradeIsStoredBeforeItsSnapshot(t *testing.T) {
	c := newCluster(t, 1)
	c.configure = func(config *replica.Config) {
		config.MachineVersion, config.StateMachine = 7, upgradingMachine{c.machines[1]}
	}
	c.startAll()
	c.propose(1, "upgrade", 1)
	c.cutPower(1)
	store, err := storage.Open(c.disks[1], directory, testNetwork)
	require.NoError(t, err)
	store.MaxMachineVersion = 5
	_, err = store.Read(slog.New(slog.DiscardHandler))
	require.ErrorContains(t, errors.Join(err, store.Close()), "requires rules 6")
}
