// Package ledgercluster runs ledger nodes, and their peers, as pinned processes for the ledger benchmarks.
package ledgercluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const nodeRole = "streamjury"

// Config configures a Cluster.
type Config struct {
	Directory string
	// NodeCores has one element for each node.
	NodeCores             [][]int
	EpochLength           time.Duration
	Accounts              []*apiv1.Account
	Limits                node.Limits
	SnapshotIntervalBytes int
}

// Cluster is a ledger of production nodes. Node i has ID i+1.
type Cluster struct {
	Genesis   *apiv1.Genesis
	AdminKey  identity.PrivateKey
	Processes []*supervisor.Process
	config    Config
	nodes     []nodeConfig
}

type nodeConfig struct {
	Seed                  [identity.SeedSize]byte
	GenesisPath           string
	Directory             string
	Limits                node.Limits
	SnapshotIntervalBytes int
}

// Start returns once every node serves and the beacon runs.
func Start(ctx context.Context, config Config) (_ *Cluster, err error) {
	c := &Cluster{config: config, AdminKey: identity.GenerateKey()}
	c.Genesis = &apiv1.Genesis{
		FormatVersion: genesis.FormatVersion, Name: "benchmark", CreatedAtMs: time.Now().UnixMilli(),
		AdminKey: c.AdminKey.Public().Bytes(), Parameters: genesis.NewParameters(config.EpochLength), Accounts: config.Accounts,
	}
	addresses, err := FindFreeAddresses(2 * len(config.NodeCores))
	if err != nil {
		return nil, err
	}
	genesisPath := filepath.Join(config.Directory, "genesis.json")
	for index := range config.NodeCores {
		key := identity.GenerateKey()
		c.Genesis.Members = append(c.Genesis.Members, genesis.NewMember(protocol.ReplicaID(index+1), key, addresses[2*index], addresses[2*index+1]))
		directory := filepath.Join(config.Directory, fmt.Sprintf("node%d", index+1))
		c.nodes = append(c.nodes, nodeConfig{
			Seed: key.Seed(), GenesisPath: genesisPath, Directory: directory, Limits: config.Limits,
			SnapshotIntervalBytes: config.SnapshotIntervalBytes,
		})
	}
	encoded, err := genesis.Encode(c.Genesis)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(genesisPath, encoded, 0o600); err != nil {
		return nil, err
	}
	if _, err := node.InitializeHistory(c.Genesis, c.nodes[0].Directory); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()
	c.Processes = make([]*supervisor.Process, len(c.nodes))
	for index := range c.nodes {
		if err := c.StartNode(index); err != nil {
			return nil, err
		}
	}
	_, err = c.WaitForLeader(ctx)
	return c, err
}

// StartNode starts a node that is not running.
func (c *Cluster) StartNode(index int) error {
	started, err := StartRole(nodeRole, c.nodes[index], c.config.NodeCores[index], c.nodes[index].Directory+".log")
	if err == nil {
		c.Processes[index] = started
	}
	return err
}

// Stop ends every node.
func (c *Cluster) Stop() {
	for _, running := range c.Processes {
		if running != nil {
			running.Terminate()
		}
	}
}

// WaitForLeader waits until every node serves with a running beacon, and returns the leader's index.
func (c *Cluster) WaitForLeader(ctx context.Context) (int, error) {
	ledger, err := client.New(client.Config{Genesis: c.Genesis})
	if err != nil {
		return 0, err
	}
	defer ledger.Close()
	var status *apiv1.NodeStatus
	for _, member := range c.Genesis.Members {
		for {
			status, err = ledger.GetNodeStatus(ctx, protocol.ReplicaID(member.Id))
			if status.GetServing() && status.BeaconReady && status.LeaderId != 0 {
				break
			}
			if retry.Sleep(ctx, 20*time.Millisecond) != nil {
				return 0, errors.Join(fmt.Errorf("node %d does not serve: %w", member.Id, ctx.Err()), err)
			}
		}
	}
	return int(status.LeaderId) - 1, nil
}

// ServeNodeRole runs a ledger node and exits if this process was started as one. SIGUSR1 starts a CPU profile beside
// the node's directory, and a second SIGUSR1 ends it and adds a heap profile.
func ServeNodeRole() {
	ServeRole(nodeRole, func(config nodeConfig) error {
		initial, err := client.LoadGenesis(config.GenesisPath)
		if err != nil {
			return err
		}
		go profileOnSignal(config.Directory)
		return node.Run(context.Background(), node.Config{
			Genesis: initial, Key: identity.NewKeyFromSeed(config.Seed), DataDirectory: config.Directory, Limits: config.Limits,
			SnapshotIntervalBytes: config.SnapshotIntervalBytes,
		})
	})
}

func profileOnSignal(pathPrefix string) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	<-signals
	cpuFile, cpuErr := os.Create(pathPrefix + ".cpu.pprof")
	heapFile, heapErr := os.Create(pathPrefix + ".heap.pprof")
	err := errors.Join(cpuErr, heapErr)
	if err == nil {
		err = pprof.StartCPUProfile(cpuFile)
		<-signals
		pprof.StopCPUProfile()
		err = errors.Join(err, pprof.WriteHeapProfile(heapFile), cpuFile.Close(), heapFile.Close())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "profile:", err)
	}
}

// ToggleProfiles starts or ends the profiles of every node.
func (c *Cluster) ToggleProfiles() {
	for _, running := range c.Processes {
		running.SendSignal(syscall.SIGUSR1)
	}
}
