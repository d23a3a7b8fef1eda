package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestEveryReplicaProposesAndGetsItsOwnResults(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size, " replicas"), func(t *testing.T) {
			c := startCluster(t, size)
			c.requireApplied(nil)
			var clients sync.WaitGroup
			for id, running := range c.replicas {
				for i := range 200 {
					clients.Go(func() {
						command := fmt.Sprint(id, "-", i)
						if length, err := running.Propose(t.Context(), []byte(command)); assert.NoError(t, err) {
							assert.Equal(t, command, c.machines[id].getCommands()[length.(int)-1])
						}
					})
				}
			}
			clients.Wait()
			c.requireApplied(c.machines[1].getCommands())
			require.Len(t, c.machines[1].getCommands(), 200*size)
		})
	}
}

func TestCommandSizeLimit(t *testing.T) {
	c := startCluster(t, 3)
	follower := c.getFollower()
	c.propose(follower, "first", 1)
	_, err := c.replicas[follower].Propose(t.Context(), make([]byte, consensus.MaxCommandBytes+1))
	require.ErrorIs(t, err, replica.ErrCommandTooLarge)
	c.waitUntil("the largest command is applied", func() bool {
		_, err := c.replicas[follower].Propose(t.Context(), make([]byte, consensus.MaxCommandBytes))
		return err == nil
	})
}

// throttledConnection writes at most bytesPerSecond.
type throttledConnection struct {
	net.Conn
	bytesPerSecond int
}

func (c throttledConnection) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(c.bytesPerSecond))
	return c.Conn.Write(data)
}

// Each hop takes three election timeouts, and the two hops together exceed the request timeout.
func TestCommandThatIsSlowToTransferIsAcknowledged(t *testing.T) {
	t.Parallel()
	const commandBytes = 512 << 10
	c := newCluster(t, 3)
	c.configure = func(config *replica.Config) {
		config.Dial = func(ctx context.Context, network, name string) (net.Conn, error) {
			connection, err := c.dial(ctx, network, name)
			return throttledConnection{connection, commandBytes / 3}, err
		}
	}
	c.startAll()
	c.requireApplied(c.propose(1, "first", 1))
	c.waitUntil("the command is acknowledged", func() bool {
		follower := c.replicas[1].GetStatus().Leader%3 + 1
		_, err := c.replicas[follower].Propose(t.Context(), make([]byte, commandBytes))
		return err == nil
	})
}

func TestPowerLossOnAllReplicasLosesNothing(t *testing.T) {
	c := startCluster(t, 5)
	commands := c.propose(1, "before", 60)
	for _, member := range c.genesis {
		c.cutPower(member.ID)
	}
	c.disks[1], c.disks[2] = nil, nil
	c.startAll()
	c.requireApplied(commands)
}

func TestWipedFollowerRecoversAndSurvivesTheLeader(t *testing.T) {
	c := startCluster(t, 3)
	leader, follower := c.waitForLeader(), c.getFollower()
	commands := c.propose(leader, "before", 150)
	c.cutPower(follower)
	c.disks[follower] = nil
	c.start(follower)
	c.requireApplied(commands)
	c.cutPower(leader)
	c.requireApplied(append(commands, c.propose(follower, "after", 5)...))
}

// The rolled-back replica and the lagging one are a majority that lacks acknowledged commands.
func TestRolledBackReplicaDoesNotElectALaggingOne(t *testing.T) {
	c := startCluster(t, 3)
	c.requireApplied(c.propose(1, "old", 3))
	oldDisk := c.disks[2].CrashClone(vfs.CrashCloneCfg{})
	c.cutPower(3)
	commands := c.propose(1, "new", 3)
	c.cutPower(1)
	c.cutPower(2)
	c.disks[2] = oldDisk
	c.start(2)
	c.start(3)
	require.ErrorIs(t, c.replicas[2].ReadBarrier(t.Context()), replica.ErrUnavailable)
	require.False(t, c.replicas[2].GetStatus().IsRecovered || c.replicas[3].GetStatus().IsRecovered)
	c.start(1)
	c.requireApplied(commands)
}

func TestDiskFailureStopsTheReplicaAndAcknowledgesNothing(t *testing.T) {
	for name, failingKind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWrite, "sync": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFull atomic.Bool
			c := newCluster(t, 1)
			c.configure = func(config *replica.Config) {
				config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isFull.Load() && operation.Kind == failingKind {
						return syscall.ENOSPC
					}
					return nil
				}))
			}
			c.startAll()
			commands := c.propose(1, "before", 3)
			isFull.Store(true)
			_, err := c.replicas[1].Propose(t.Context(), []byte("refused"))
			require.ErrorIs(t, err, replica.ErrStopped)
			<-c.replicas[1].Done()
			require.ErrorIs(t, c.replicas[1].Close(), syscall.ENOSPC)
			require.Equal(t, commands, c.machines[1].getCommands())
			isFull.Store(false)
			c.start(1)
			c.requireApplied(commands)
		})
	}
}

func TestEveryMemberIsReplacedWhileRunning(t *testing.T) {
	c := startCluster(t, 3)
	commands := c.propose(1, "before", 60)
	for oldID := protocol.ReplicaID(1); oldID <= 3; oldID++ {
		newID := oldID + 3
		c.start(newID)
		for _, command := range []string{fmt.Sprint("add ", newID), fmt.Sprint("remove ", oldID)} {
			_, err := c.replicas[3].Propose(t.Context(), []byte(command))
			require.NoError(t, err)
		}
		c.waitUntil("the new member votes", func() bool { return c.replicas[newID].GetStatus().IsVoter })
		c.waitUntil("the old member is removed", func() bool { return !c.replicas[oldID].GetStatus().IsVoter })
		c.cutPower(oldID)
		commands = append(commands, c.propose(newID, fmt.Sprint("through-", newID), 3)...)
	}
	c.requireApplied(commands)

	c.cutPower(4)
	c.disks[4] = nil
	c.configure = func(config *replica.Config) { config.SeedMembers = []replica.Member{newMember(5)} }
	c.start(4)
	c.requireApplied(commands)
}

func TestBackupRestoresACluster(t *testing.T) {
	c := startCluster(t, 3)
	commands := c.propose(1, "before", 20)
	c.requireApplied(commands)
	var backup bytes.Buffer
	require.NoError(t, c.replicas[2].Backup(t.Context(), &backup))
	for _, member := range c.genesis {
		c.cutPower(member.ID)
	}
	c.initialState = &listMachine{cluster: c}
	load := func(network protocol.NetworkID, data []byte) error {
		_, err := replica.LoadBackup(c.initialState, network, bytes.NewReader(data))
		return err
	}
	require.ErrorContains(t, load(protocol.NetworkID{2}, backup.Bytes()), "belongs to network")
	require.ErrorContains(t, load(testNetwork, backup.Bytes()[:backup.Len()-1]), "truncated")

	clear(c.disks)
	require.NoError(t, load(testNetwork, backup.Bytes()))
	c.startAll()
	c.requireApplied(append(commands, c.propose(1, "after", 3)...))
}

type blockingWriter struct{ started, released chan struct{} }

func (w blockingWriter) Write([]byte) (int, error) {
	close(w.started)
	<-w.released
	return 0, errors.New("writer was released")
}

func TestBlockedBackupDoesNotDelayClose(t *testing.T) {
	c := startCluster(t, 1)
	c.propose(1, "before", 1)
	running, writer := c.replicas[1], blockingWriter{make(chan struct{}), make(chan struct{})}
	finished := make(chan error)
	go func() { finished <- running.Backup(t.Context(), writer) }()
	<-writer.started
	c.cutPower(1)
	close(writer.released)
	require.Error(t, <-finished)
}

func TestCloseFinishesEverySubmission(t *testing.T) {
	c := startCluster(t, 3)
	running := c.replicas[c.getFollower()]
	var submissions sync.WaitGroup
	for i := range 5000 {
		submissions.Add(1)
		running.Submit([]byte("command"), func(any, error) { submissions.Done() })
		if i == 2500 {
			require.NoError(t, running.Close())
		}
	}
	submissions.Wait()
	require.ErrorIs(t, running.ReadBarrier(context.Background()), replica.ErrStopped)
}

func TestBroadcastReachesEveryPeer(t *testing.T) {
	t.Parallel()
	var received sync.Map
	c := newCluster(t, 3)
	c.configure = func(config *replica.Config) {
		id := config.ID
		config.OnDirect = func(from protocol.ReplicaID, payload []byte) {
			received.Store(fmt.Sprintf("%d>%d %s", from, id, payload), nil)
		}
	}
	c.startAll()
	require.Eventually(t, func() bool {
		c.replicas[2].Broadcast([]byte("share"))
		return !slices.ContainsFunc([]string{"2>1 share", "2>3 share"}, func(expected string) bool {
			_, isReceived := received.Load(expected)
			return !isReceived
		})
	}, waitTimeout, 20*time.Millisecond)
}
