package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

const (
	adminBalance   = 1_000_000_000
	sponsorBalance = 1_000_000_000
	accountBalance = 1_000_001

	// The counters of sponsorGroup are the sponsor's balance and then the funding of streams 1, 2 and so on.
	sponsorGroup       = history.SponsorGroup
	transferGroupCount = 2
	accountsPerGroup   = 3

	deadRelayID  = relayCount
	flaggerCount = 4
)

type relayNode struct {
	*cluster.Process
	id  uint32
	key client.PrivateKey
}

// startNetwork starts the ledger, the relays and the sponsor's daemon as the guides describe.
func (r *run) startNetwork(ctx context.Context) error {
	r.history = history.History{
		StartTime: r.startTime, Epoch: r.epoch, IsUpgraded: initialReleases[r.scenario] != "", DeadRelayID: deadRelayID,
		InitialValues: map[int][]uint64{}, InitialStakes: map[uint32]uint64{},
	}
	r.hasRules2.Store(r.scenario != scenarioUpgrade)
	genesis, err := r.createGenesis()
	if err != nil {
		return err
	}
	r.history.AdminKey, r.history.SeatFee = genesis.GetAdminKey(), genesis.GetParameters().GetCourt().GetSeatFee()
	if r.scenario != scenarioUpgrade {
		if _, err := r.RunBinary(r.selectInitialBinary(r.binary), "ledger", "init", "--data-directory", r.listNodes()[0].DataDirectory); err != nil {
			return err
		}
	}
	for _, node := range r.listNodes() {
		if err := node.Start(); err != nil {
			return err
		}
	}
	if err := r.waitForNodes(ctx); err != nil {
		return err
	}
	if r.ledger, err = client.New(client.Config{Genesis: genesis}); err != nil {
		return err
	}
	for id := uint32(1); id <= relayCount; id++ {
		if err := r.startRelay(ctx, id); err != nil {
			return err
		}
	}
	for _, relay := range r.relays {
		if err := r.waitUntilReady(ctx, relay.Process); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) createGenesis() (*apiv1.Genesis, error) {
	var err error
	if r.adminKey, err = r.GenerateKey("admin"); err != nil {
		return nil, err
	}
	arguments := []string{"genesis", "create", "--name", "robustness", "--admin", r.adminKey.Public().String(), "--epoch", r.epoch.String()}
	fundAccount := func(key client.PrivateKey, balance uint64) {
		arguments = append(arguments, "--account", fmt.Sprintf("%s=%d", key.Public(), balance))
		r.history.Supply += balance
	}
	if r.sponsorKey, err = r.GenerateKey("sponsor"); err != nil {
		return nil, err
	}
	r.accountKeys = map[int][]client.PrivateKey{sponsorGroup: {r.sponsorKey}}
	fundAccount(r.adminKey, adminBalance)
	fundAccount(r.sponsorKey, sponsorBalance)
	for group := 1; group <= transferGroupCount; group++ {
		for range accountsPerGroup {
			key := client.GenerateKey()
			fundAccount(key, accountBalance)
			r.accountKeys[group] = append(r.accountKeys[group], key)
			r.history.InitialValues[group] = append(r.history.InitialValues[group], accountBalance)
		}
	}
	nodes := make([]*ledgerNode, ledgerNodeCount)
	if r.scenario == scenarioGrowth {
		nodes = nodes[:founderCount]
	}
	r.nodes.Store(&nodes)
	for index := range nodes {
		node, err := r.createLedgerNode()
		if err != nil {
			return nil, err
		}
		nodes[index], node.Binary = node, r.selectInitialBinary(r.binary)
		arguments = append(arguments, "--member", node.getMemberFile())
	}
	if _, err := r.RunBinary(r.selectInitialBinary(r.binary), arguments...); err != nil {
		return nil, err
	}
	return r.editGenesis(filepath.Join(r.Directory, "genesis.json"))
}

// editGenesis turns screening off for odd seeds, so that each false flag draws a full jury.
func (r *run) editGenesis(path string) (*apiv1.Genesis, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	genesis, err := client.ParseGenesis(content)
	if err != nil {
		return nil, err
	}
	if court := genesis.GetParameters().GetCourt(); r.seed%2 == 1 {
		court.ScreeningSize, court.ScreeningPassSeats = 0, 0
	}
	if content, err = protojson.Marshal(genesis); err != nil {
		return nil, err
	}
	return genesis, os.WriteFile(path, content, 0o644)
}

// startRelay bonds a stake from the admin's account, which owns every relay. Each stake is under 15% of the total.
func (r *run) startRelay(ctx context.Context, id uint32) error {
	name := fmt.Sprintf("relay-%d", id)
	key, err := r.GenerateKey(name)
	if err != nil {
		return err
	}
	relay, listenAddress := &relayNode{id: id, key: key}, r.AllocateAddress()
	relay.Process = r.NewDaemon(name, "relay", "run", "--node-key", name+".key", "--listen-address", listenAddress)
	relay.Binary = r.selectInitialBinary(r.selectRelayBinary(id))
	r.relays = append(r.relays, relay)
	publicAddress, err := r.StartProxy(relay.Process, listenAddress, false)
	if err != nil {
		return err
	}
	stake := client.Amount(100_000 + 150_000/id)
	r.history.InitialStakes[id] = uint64(stake)
	if err := r.submitSetupTransaction(ctx, r.adminKey, r.ledger.NewJoinRelay(r.adminKey.Public(), key, publicAddress, stake)); err != nil {
		return err
	}
	return relay.Start()
}

func (r *run) submitSetupTransaction(ctx context.Context, signer client.PrivateKey, body *apiv1.TransactionBody) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	_, err := r.ledger.Submit(ctx, signer, body)
	if errors.Is(err, client.ErrUnavailable) {
		return fmt.Errorf("%w: submit {%v}: %w", errNoProgress, body, err)
	}
	return err
}

// selectInitialBinary returns the old release of an upgrade scenario, and otherwise binary.
func (r *run) selectInitialBinary(binary string) string {
	if commit := initialReleases[r.scenario]; commit != "" {
		return filepath.Join(r.releaseDirectory, commit, "streamjury")
	}
	return binary
}

// runLedgerCommand runs a command that the guides promise to succeed.
func (r *run) runLedgerCommand(arguments ...string) error {
	if _, err := r.RunCommand(append(arguments, "--timeout", recoveryTimeout.String())...); err != nil {
		return fmt.Errorf("%w: %w", errNoProgress, err)
	}
	return nil
}

func (r *run) waitUntilReady(ctx context.Context, daemon *cluster.Process) error {
	return r.waitUntil(ctx, daemon.Name+" is ready", recoveryTimeout, daemon.IsReady)
}
