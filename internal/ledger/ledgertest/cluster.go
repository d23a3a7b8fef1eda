// Package ledgertest runs a real ledger, with sockets, TLS, key generation and disks, inside a test's process.
package ledgertest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// Timeout bounds each wait. It is generous because tests share slow machines; none depends on its value.
	Timeout = time.Minute
	// AdminBalance is the admin's money at genesis.
	AdminBalance protocol.Amount = 1 << 50
)

// Config configures a Cluster. The zero value starts one node with 2 s epochs.
type Config struct {
	NodeCount   int
	EpochLength time.Duration
	// Accounts are funded at genesis, besides the admin's.
	Accounts map[identity.PublicKey]protocol.Amount
	// AdjustGenesis may modify the genesis before it is used.
	AdjustGenesis func(*apiv1.Genesis)
	// AdjustNode may modify a node's configuration before each of its starts.
	AdjustNode func(protocol.ReplicaID, *node.Config)
	// RunNode defaults to node.Run.
	RunNode func(context.Context, node.Config) error
}

// Cluster is a running ledger, which ends with its test. Call its methods from the test's goroutine.
type Cluster struct {
	Genesis  *apiv1.Genesis
	AdminKey identity.PrivateKey
	// Client presents AdminKey.
	Client *client.Client

	t       testing.TB
	config  Config
	network *network
	nodes   map[protocol.ReplicaID]*clusterNode
}

type clusterNode struct {
	member    *apiv1.LedgerMember
	key       identity.PrivateKey
	directory string
	// knownMembers is set for a node that joined after genesis.
	knownMembers []*apiv1.LedgerMember
	// stop is nil while the node is stopped.
	stop      func() error
	hasFailed atomic.Bool
}

// Start returns once every node serves and the beacon has revealed a round. The network is not launched.
func Start(t testing.TB, config Config) *Cluster {
	t.Helper()
	if config.RunNode == nil {
		config.RunNode = node.Run
	}
	c := &Cluster{t: t, config: config, AdminKey: identity.GenerateKey(), network: newNetwork(), nodes: map[protocol.ReplicaID]*clusterNode{}}
	c.Genesis = &apiv1.Genesis{
		FormatVersion: genesis.FormatVersion,
		Name:          "test",
		CreatedAtMs:   time.Now().UnixMilli(),
		AdminKey:      c.AdminKey.Public().Bytes(),
		Parameters:    genesis.NewParameters(cmp.Or(config.EpochLength, 2*time.Second)),
		Accounts:      []*apiv1.Account{{Key: c.AdminKey.Public().Bytes(), Balance: uint64(AdminBalance)}},
	}
	for key, balance := range config.Accounts {
		c.Genesis.Accounts = append(c.Genesis.Accounts, &apiv1.Account{Key: key.Bytes(), Balance: uint64(balance)})
	}
	for range cmp.Or(config.NodeCount, 1) {
		c.Genesis.Members = append(c.Genesis.Members, c.createNode().member)
	}
	if config.AdjustGenesis != nil {
		config.AdjustGenesis(c.Genesis)
	}
	_, err := node.InitializeHistory(c.Genesis, c.GetDirectory(1))
	require.NoError(t, err)
	for id := range c.nodes {
		c.StartNode(id)
	}
	c.Client = c.NewClient(c.AdminKey)
	c.WaitUntilServing(c.GetRunningIDs()...)
	_, err = c.Client.GetCheckpoint(c.NewContext())
	require.NoError(t, err)
	return c
}

func (c *Cluster) createNode() *clusterNode {
	id := protocol.ReplicaID(len(c.nodes) + 1)
	key := identity.GenerateKey()
	created := &clusterNode{key: key, directory: filepath.Join(c.t.TempDir(), "data"), member: &apiv1.LedgerMember{
		Id:          uint64(id),
		NodeKey:     key.Public().Bytes(),
		KeygenKey:   beacon.DeriveKeygenKey(key),
		PeerAddress: c.network.reserveAddress(c.t, id),
		ApiAddress:  c.network.reserveAddress(c.t, id),
	}}
	c.nodes[id] = created
	c.t.Cleanup(func() { c.StopNode(id) })
	return created
}

// NewContext returns a context that ends after Timeout or with the test.
func (c *Cluster) NewContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

// NewClient returns a client that presents key, which may be the zero value. It is closed with the test.
func (c *Cluster) NewClient(key identity.PrivateKey) *client.Client {
	return c.NewClientWith(client.Config{Key: key})
}

// NewClientWith is NewClient with further settings. It sets config.Genesis.
func (c *Cluster) NewClientWith(config client.Config) *client.Client {
	config.Genesis = c.Genesis
	created, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created
}

// GetMember returns the member record of a node.
func (c *Cluster) GetMember(id protocol.ReplicaID) *apiv1.LedgerMember { return c.nodes[id].member }

// GetNodeKey returns the private key of a node.
func (c *Cluster) GetNodeKey(id protocol.ReplicaID) identity.PrivateKey { return c.nodes[id].key }

// GetDirectory returns a node's data directory. Modify it only while the node is stopped.
func (c *Cluster) GetDirectory(id protocol.ReplicaID) string { return c.nodes[id].directory }

// GetRunningIDs returns the nodes that are started, in ascending order.
func (c *Cluster) GetRunningIDs() (ids []protocol.ReplicaID) {
	for id, candidate := range c.nodes {
		if candidate.stop != nil {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// StartNode starts a stopped node on its former addresses and directory. It does not wait for recovery.
func (c *Cluster) StartNode(id protocol.ReplicaID) {
	started := c.nodes[id]
	require.Nil(c.t, started.stop, "node %d is already running", id)
	level := slog.LevelWarn
	if testing.Verbose() {
		level = slog.LevelInfo
	}
	config := node.Config{
		Genesis:       c.Genesis,
		Key:           started.key,
		Members:       started.knownMembers,
		DataDirectory: started.directory,
		APIListener:   c.network.listen(started.member.ApiAddress),
		PeerListener:  c.network.listen(started.member.PeerAddress),
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return c.network.dial(ctx, id, address)
		},
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: level})).With("node", id),
	}
	if c.config.AdjustNode != nil {
		c.config.AdjustNode(id, &config)
	}
	ctx, cancel := context.WithCancel(context.Background())
	started.hasFailed.Store(false)
	var running sync.WaitGroup
	var err error
	running.Go(func() {
		if err = c.config.RunNode(ctx, config); err != nil {
			config.Logger.Error("node stopped", "error", err)
			started.hasFailed.Store(true)
		}
	})
	started.stop = func() error {
		cancel()
		running.Wait()
		return err
	}
}

// StopNode stops a node if it is running, and fails the test if the node had failed.
func (c *Cluster) StopNode(id protocol.ReplicaID) {
	require.NoError(c.t, c.TryStopNode(id), "node %d", id)
}

// HasFailed reports whether the node's last run has ended with an error.
func (c *Cluster) HasFailed(id protocol.ReplicaID) bool { return c.nodes[id].hasFailed.Load() }

// TryStopNode is StopNode for a node that may have failed; it returns the failure.
func (c *Cluster) TryStopNode(id protocol.ReplicaID) error {
	stop := c.nodes[id].stop
	if stop == nil {
		return nil
	}
	c.nodes[id].stop = nil
	return stop()
}

// WipeNode stops a node and deletes its data directory.
func (c *Cluster) WipeNode(id protocol.ReplicaID) {
	c.StopNode(id)
	require.NoError(c.t, os.RemoveAll(c.nodes[id].directory))
}

// ReplaceMember starts a new node and makes it a member in place of removedID, which may be 0. The removed node keeps
// running. Only running nodes approve. It does not wait for the new beacon key.
func (c *Cluster) ReplaceMember(removedID protocol.ReplicaID) protocol.ReplicaID {
	addedID := c.ReplaceMemberWithoutStart(removedID)
	c.StartNode(addedID)
	return addedID
}

// ReplaceMemberWithoutStart is ReplaceMember, but leaves the new node stopped.
func (c *Cluster) ReplaceMemberWithoutStart(removedID protocol.ReplicaID) protocol.ReplicaID {
	added := c.createNode()
	change := &apiv1.ChangeLedgerMembers{Add: added.member, RemoveId: uint64(removedID)}
	for _, approver := range c.nodes {
		if approver.stop != nil {
			transaction.ApproveMemberChange(change, genesis.GetNetworkID(c.Genesis), approver.key)
		}
	}
	c.Submit(c.AdminKey, transaction.NewBody(change))
	network, err := c.Client.GetNetwork(c.NewContext())
	require.NoError(c.t, err)
	added.knownMembers = network.Members
	return protocol.ReplicaID(added.member.Id)
}

// Isolate cuts the given nodes off from the other nodes, in place of any earlier partition. Clients still reach all
// nodes. Without arguments it ends the partition.
func (c *Cluster) Isolate(ids ...protocol.ReplicaID) { c.network.isolate(ids, 0) }

// IsolateWithBridge is Isolate, except that bridgeID reaches both sides.
func (c *Cluster) IsolateWithBridge(bridgeID protocol.ReplicaID, ids ...protocol.ReplicaID) {
	c.network.isolate(ids, bridgeID)
}

// WaitUntil polls condition, and fails the test after Timeout.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timed out after %v waiting until %s", Timeout, description)
	}
}

// GetNodeStatus returns nil when the node does not answer.
func (c *Cluster) GetNodeStatus(id protocol.ReplicaID) *apiv1.NodeStatus {
	direct, err := client.New(client.Config{Genesis: c.Genesis, Members: []*apiv1.LedgerMember{c.GetMember(id)}})
	require.NoError(c.t, err)
	defer direct.Close()
	status, _ := direct.GetNodeStatus(context.Background(), id)
	return status
}

// WaitUntilServing waits until each of the nodes answers queries.
func (c *Cluster) WaitUntilServing(ids ...protocol.ReplicaID) {
	c.t.Helper()
	for _, id := range ids {
		c.WaitUntil(fmt.Sprintf("node %d serves", id), func() bool { return c.GetNodeStatus(id).GetServing() })
	}
}

// WaitForLeader returns a running node that serves and holds itself to be the leader.
func (c *Cluster) WaitForLeader() (leader protocol.ReplicaID) {
	c.t.Helper()
	c.WaitUntil("a leader is elected", func() bool {
		return slices.ContainsFunc(c.GetRunningIDs(), func(id protocol.ReplicaID) bool {
			leader = id
			status := c.GetNodeStatus(id)
			return status.GetServing() && status.LeaderId == uint64(id)
		})
	})
	return leader
}
