package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Config configures a Replica. Fields with a stated default are optional.
type Config struct {
	ID      protocol.ReplicaID
	Key     identity.PrivateKey
	Network protocol.NetworkID
	// GenesisMembers is the first membership. It is the same on every replica, also on one that joins later.
	GenesisMembers []Member
	// SeedMembers are further members to contact. They are needed only when no genesis member is left.
	SeedMembers []Member
	// LostMemberIDs are voters for which recovery does not wait. The default is none.
	LostMemberIDs []protocol.ReplicaID
	// MachineVersion is the highest Requirements.MachineVersion that StateMachine implements. The default is 1.
	MachineVersion uint32
	// Listener accepts peer connections. The replica closes it, also when Start fails.
	Listener net.Listener
	// Directory holds the log and the snapshots, and nothing else.
	Directory    string
	StateMachine StateMachine
	// MembershipPath is a file that is not rolled back with Directory. It is not on FS. The default is none.
	MembershipPath string

	// OnStatus receives each change of Status, in order, on the goroutine that calls the StateMachine.
	// It must not block.
	OnStatus func(Status)
	// OnDirect receives the payloads of peers' SendDirect and Broadcast. It is called concurrently for
	// different peers, and must not block.
	OnDirect func(from protocol.ReplicaID, payload []byte)
	// OnDigest is like OnDirect, for peers' BroadcastDigest.
	OnDigest func(from protocol.ReplicaID, digest *replicapb.StateDigest)
	// OnFault is Applier.OnFault. The default is none.
	OnFault func(proposerID protocol.ReplicaID, reason error)

	// SnapshotIntervalBytes is the log growth between snapshots. The default is 64 MiB.
	SnapshotIntervalBytes int
	// FS defaults to vfs.Default.
	FS vfs.FS
	// Dial defaults to net.Dialer.
	Dial transport.DialFunc
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Metrics defaults to a registry that nothing reads.
	Metrics prometheus.Registerer
}

type (
	// Member is one replica's identity and peer address.
	Member = consensus.Member
	// Status is a replica's view of its own role.
	Status = consensus.Status
	// Requirements is what the state machine asks of consensus.
	Requirements = consensus.Requirements
)

const defaultSnapshotIntervalBytes = 64 << 20

func (c Config) applyDefaults() Config {
	c.SnapshotIntervalBytes = cmp.Or(c.SnapshotIntervalBytes, defaultSnapshotIntervalBytes)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Metrics == nil {
		c.Metrics = prometheus.NewRegistry()
	}
	if c.OnStatus == nil {
		c.OnStatus = func(Status) {}
	}
	if c.OnDirect == nil {
		c.OnDirect = func(protocol.ReplicaID, []byte) {}
	}
	if c.OnDigest == nil {
		c.OnDigest = func(protocol.ReplicaID, *replicapb.StateDigest) {}
	}
	return c
}

func (c Config) validate() error {
	if c.Key.IsZero() || c.Listener == nil || c.Directory == "" || c.StateMachine == nil {
		return errors.New("configuration lacks Key, Listener, Directory or StateMachine")
	}
	for _, member := range c.GenesisMembers {
		if member.ID == c.ID && member.Key != c.Key.Public() {
			return fmt.Errorf("member %d has key %s in the genesis, but the node key is %s", c.ID, member.Key, c.Key.Public())
		}
	}
	return nil
}

func (c Config) newCoreConfig(recorded *replicapb.Introduction) consensus.Config {
	return consensus.Config{
		ID: c.ID, Key: c.Key, Network: c.Network, GenesisMembers: c.GenesisMembers, SeedMembers: c.SeedMembers, SnapshotIntervalBytes: c.SnapshotIntervalBytes,
		LostMemberIDs: c.LostMemberIDs, MachineVersion: c.MachineVersion, RecordedMembership: recorded,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: c.Logger,
	}
}
