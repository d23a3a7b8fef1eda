package ledgerbench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const (
	initialBalance = 1 << 40
	transferFee    = 1
)

// streamjurySystem signs each transfer inside the timed call.
type streamjurySystem struct {
	*ledgercluster.Cluster
	isProfiled, sharesSigner bool
	clients                  []*client.Client
	keys                     []client.PrivateKey
	// balanceChanges models the ledger from the acknowledgements.
	balanceChanges []atomic.Int64
	// recordIndexes has one list for each writer.
	recordIndexes [][]uint64
}

func startStreamjury(ctx context.Context, settings Options, directory string, nodeCores [][]int) (system, error) {
	s := &streamjurySystem{
		isProfiled: settings.Profiles != "", sharesSigner: settings.SharedSigner, balanceChanges: make([]atomic.Int64, settings.Keys), recordIndexes: make([][]uint64, settings.Writers),
	}
	// The limits are checked as usual, but set above the load: the busiest key signs a sixth of all transfers.
	config := ledgercluster.Config{
		Directory: directory, NodeCores: nodeCores, EpochLength: genesis.DefaultEpochLength,
		Limits: node.Limits{TransactionsPerSecond: 1 << 20, RequestsPerSecond: 1 << 20},
	}
	for range settings.Keys {
		key := client.GenerateKey()
		s.keys = append(s.keys, key)
		config.Accounts = append(config.Accounts, &apiv1.Account{Key: key.Public().Bytes(), Balance: initialBalance})
	}
	var err error
	if s.Cluster, err = ledgercluster.Start(ctx, config); err != nil {
		return nil, err
	}
	for index := range max(settings.Clients, nodeCount) {
		ledger, err := client.New(client.Config{Genesis: s.Genesis, PreferredNode: client.ReplicaID(index%nodeCount + 1)})
		if err != nil {
			s.stop()
			return nil, err
		}
		s.clients = append(s.clients, ledger)
	}
	return s, nil
}

func (s *streamjurySystem) write(ctx context.Context, writer, key int) error {
	recipient, amount := rand.N(len(s.keys)), 1+rand.Int64N(1000)
	if s.sharesSigner {
		key, recipient = len(s.keys)-1-writer%len(s.clients)%len(s.keys), key
	}
	acknowledgement, err := s.clients[writer%len(s.clients)].Submit(ctx, s.keys[key], &apiv1.TransactionBody{
		Action: &apiv1.TransactionBody_Transfer{Transfer: &apiv1.Transfer{RecipientKey: s.keys[recipient].Public().Bytes(), RecipientChecked: true, Amount: uint64(amount)}},
	})
	if err != nil {
		return err
	}
	s.balanceChanges[key].Add(-amount - transferFee)
	s.balanceChanges[recipient].Add(amount)
	if acknowledgement.RecordIndex != 0 { // The answer to a resent transaction has no index.
		s.recordIndexes[writer] = append(s.recordIndexes[writer], acknowledgement.RecordIndex)
	}
	return nil
}

func (s *streamjurySystem) checkState(ctx context.Context) error {
	indexes := slices.Concat(s.recordIndexes...)
	slices.Sort(indexes)
	if count, distinctCount := len(indexes), len(slices.Compact(indexes)); count != distinctCount {
		return fmt.Errorf("%d acknowledgements name %d distinct records", count, distinctCount)
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(256)
	for index, key := range s.keys {
		for _, ledger := range s.clients[:nodeCount] {
			readers.Go(func() error {
				balance, err := ledger.GetBalance(ctx, key.Public())
				if expected := initialBalance + s.balanceChanges[index].Load(); err == nil && int64(balance) != expected {
					err = fmt.Errorf("account %d has balance %d, expected %d", index, balance, expected)
				}
				return err
			})
		}
	}
	return readers.Wait()
}

func (s *streamjurySystem) getProcesses() []*supervisor.Process { return s.Processes }

func (s *streamjurySystem) markMeasurement() {
	if s.isProfiled {
		s.ToggleProfiles()
	}
}

func (s *streamjurySystem) stop() {
	for _, ledger := range s.clients {
		ledger.Close()
	}
	s.Stop()
}
