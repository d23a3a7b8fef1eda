package replica_test

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
	directory    = "/data/replica"
)

var testNetwork = protocol.NetworkID{1}

// listMachine appends each command to a list, and returns the new length.
type listMachine struct {
	mutex    sync.Mutex
	commands []string
	cluster  *cluster
}

func (m *listMachine) Apply(_ uint64, commands [][]byte) ([]any, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	results := make([]any, len(commands))
	for i, command := range commands {
		m.commands = append(m.commands, string(command))
		results[i] = len(m.commands)
	}
	return results, nil
}

func (m *listMachine) getCommands() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.commands)
}

type listSnapshot []string

func (s listSnapshot) Save(writer io.Writer) error { return gob.NewEncoder(writer).Encode(s) }
func (s listSnapshot) Close() error                { return nil }

func (m *listMachine) Snapshot(replica.SnapshotScope) (replica.Snapshot, error) {
	return listSnapshot(m.getCommands()), nil
}

func (m *listMachine) Restore(reader io.Reader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.commands = nil
	return gob.NewDecoder(reader).Decode(&m.commands)
}

func (m *listMachine) GetHead() *replica.Head {
	return &replica.Head{RecordCount: uint64(len(m.getCommands()))}
}

func (m *listMachine) HasPrefix(*replica.Head) (bool, error) { return true, nil }

func (m *listMachine) WriteRecords(writer io.Writer, startIndex, endIndex uint64) error {
	return gob.NewEncoder(writer).Encode(m.getCommands()[startIndex:endIndex])
}

func (m *listMachine) StartCatchUp() replica.CatchUp { return &listCatchUp{m.getCommands()} }

type listCatchUp struct{ listSnapshot }

func (c *listCatchUp) Open() (*replica.Head, error) {
	return &replica.Head{RecordCount: uint64(len(c.listSnapshot))}, nil
}

func (c *listCatchUp) ReadRecords(source io.Reader, _ *replica.Head) error {
	var commands []string
	if err := gob.NewDecoder(source).Decode(&commands); err != nil {
		return fmt.Errorf("%w: %w", replica.ErrBadTransfer, err)
	}
	c.listSnapshot = append(c.listSnapshot, commands...)
	return nil
}

func (c *listCatchUp) ReadFullSnapshot(source io.Reader) error {
	c.listSnapshot = nil
	return c.ReadRecords(source, nil)
}

func (c *listCatchUp) SetFinalVersion(uint32) {}

func (c *listCatchUp) UseSignedState([]byte) {}

func (c *listCatchUp) Discard() error { return replica.ErrBadTransfer }

func (m *listMachine) Reset() error { return nil }

func (m *listMachine) Verify() error { return nil }

// GetRequirements interprets the commands "add N" and "remove N". A state that ends with "defer" needs machine version 2.
func (m *listMachine) GetRequirements() replica.Requirements {
	members := slices.Clone(m.cluster.genesis)
	var snapshotVersion uint32
	for _, command := range m.getCommands() {
		if snapshotVersion = 0; command == "defer" {
			snapshotVersion = 2
		}
		var id protocol.ReplicaID
		if _, err := fmt.Sscanf(command, "add %d", &id); err == nil {
			members = append(members, newMember(id))
		} else if _, err := fmt.Sscanf(command, "remove %d", &id); err == nil {
			members = slices.DeleteFunc(members, func(member replica.Member) bool { return member.ID == id })
		}
	}
	return replica.Requirements{Members: members, SnapshotVersion: snapshotVersion}
}

func newKey(id protocol.ReplicaID) identity.PrivateKey {
	return identity.NewKeyFromSeed([identity.SeedSize]byte{byte(id)})
}

func newMember(id protocol.ReplicaID) replica.Member {
	return replica.Member{ID: id, Key: newKey(id).Public(), Address: fmt.Sprint("replica-", id)}
}

// cluster runs replicas over loopback TCP on in-memory disks. Member addresses are names, which dial resolves to
// the ephemeral port of the current incarnation.
type cluster struct {
	t         testing.TB
	genesis   []replica.Member
	addresses sync.Map
	disks     map[protocol.ReplicaID]*vfs.MemFS
	replicas  map[protocol.ReplicaID]*replica.Replica
	machines  map[protocol.ReplicaID]*listMachine
	// configure, if set, adjusts each configuration.
	configure func(*replica.Config)
	// initialState, unless nil, starts a lineage on the next replica that starts.
	initialState *listMachine
}

func newCluster(t testing.TB, size int) *cluster {
	c := &cluster{
		t: t, disks: map[protocol.ReplicaID]*vfs.MemFS{},
		replicas: map[protocol.ReplicaID]*replica.Replica{}, machines: map[protocol.ReplicaID]*listMachine{},
	}
	for id := range protocol.ReplicaID(size) {
		c.genesis = append(c.genesis, newMember(id+1))
	}
	c.initialState = &listMachine{cluster: c}
	t.Cleanup(func() {
		for _, running := range c.replicas {
			require.NoError(t, running.Close())
		}
	})
	return c
}

func startCluster(t *testing.T, size int) *cluster {
	t.Parallel()
	c := newCluster(t, size)
	c.startAll()
	return c
}

func (c *cluster) startAll() {
	for _, member := range c.genesis {
		c.start(member.ID)
	}
	c.waitForLeader()
}

func (c *cluster) dial(ctx context.Context, network, name string) (net.Conn, error) {
	address, isRunning := c.addresses.Load(name)
	if !isRunning {
		return nil, fmt.Errorf("%s is not running", name)
	}
	return new(net.Dialer).DialContext(ctx, network, address.(string))
}

func (c *cluster) start(id protocol.ReplicaID) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.addresses.Store(newMember(id).Address, listener.Addr().String())
	if c.disks[id] == nil {
		c.disks[id] = vfs.NewCrashableMem()
	}
	c.machines[id] = &listMachine{cluster: c}
	config := replica.Config{
		ID: id, Key: newKey(id), Network: testNetwork, GenesisMembers: c.genesis, Listener: listener, Dial: c.dial,
		Directory: directory, FS: c.disks[id], StateMachine: c.machines[id], SnapshotIntervalBytes: 32 << 10,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("replica", id),
	}
	if c.configure != nil {
		c.configure(&config)
	}
	if c.initialState != nil {
		store, err := storage.Open(config.FS, config.Directory, testNetwork)
		require.NoError(c.t, err)
		require.NoError(c.t, replica.StartLineage(c.initialState, store, &replicapb.Lineage{Id: rand.Uint64() | 1, StartedAtMs: 1}, c.genesis))
		require.NoError(c.t, store.Close())
		c.initialState = nil
	}
	c.replicas[id], err = replica.Start(config)
	require.NoError(c.t, err)
}

// cutPower stops a replica and keeps only what it had synced.
func (c *cluster) cutPower(id protocol.ReplicaID) {
	c.addresses.Delete(newMember(id).Address)
	require.NoError(c.t, c.replicas[id].Close())
	c.disks[id] = c.disks[id].CrashClone(vfs.CrashCloneCfg{})
	delete(c.replicas, id)
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, waitTimeout, pollInterval, description)
}

func (c *cluster) waitForLeader() (leader protocol.ReplicaID) {
	c.t.Helper()
	c.waitUntil("a leader is elected", func() bool {
		for id, running := range c.replicas {
			if running.GetStatus().IsLeader {
				leader = id
			}
		}
		return leader != 0
	})
	return leader
}

func (c *cluster) getFollower() protocol.ReplicaID {
	return c.waitForLeader()%protocol.ReplicaID(len(c.genesis)) + 1
}

// propose returns count acknowledged commands, each in a log entry of its own.
func (c *cluster) propose(id protocol.ReplicaID, prefix string, count int) (commands []string) {
	c.t.Helper()
	c.waitUntil("the proposer has recovered", func() bool { return c.replicas[id].GetStatus().IsRecovered })
	for i := 0; len(commands) < count; i++ {
		command := fmt.Sprint(prefix, "-", i)
		if _, err := c.replicas[id].Propose(c.t.Context(), []byte(command)); err == nil {
			commands = append(commands, command)
		} else {
			require.ErrorIs(c.t, err, replica.ErrUnavailable)
			require.Less(c.t, i-len(commands), 5, "number of proposals that timed out")
		}
	}
	return commands
}

// requireApplied checks with a linearizable read that each running replica holds commands.
func (c *cluster) requireApplied(commands []string) {
	c.t.Helper()
	for id, running := range c.replicas {
		c.waitUntil("a read succeeds", func() bool { return running.ReadBarrier(c.t.Context()) == nil })
		require.Subset(c.t, c.machines[id].getCommands(), commands, "commands of replica %d", id)
	}
}
