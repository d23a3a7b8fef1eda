package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	streamsPerPublisher = 250
	sponsorDaemonCount  = 10
	fundedEpochs        = 1000
)

type relay struct {
	owner, node client.PrivateKey
	stake       client.Amount
	// view is nil for a relay that does not connect.
	view *view.View
}

// createKeys returns the genesis accounts. Stake follows a Zipf law with exponent 0.6.
func (b *benchmark) createKeys() []*apiv1.Account {
	b.sponsor = client.GenerateKey()
	accounts := []*apiv1.Account{{Key: b.sponsor.Public().Bytes(), Balance: 1 << 55}}
	for rank := range b.Relays {
		stake := 1000 * genesis.DefaultMinStake * math.Pow(float64(b.Relays)/float64(rank+1), 0.6)
		created := &relay{owner: client.GenerateKey(), node: client.GenerateKey(), stake: client.Amount(stake)}
		b.relays = append(b.relays, created)
		accounts = append(accounts, &apiv1.Account{Key: created.owner.Public().Bytes(), Balance: 2 * uint64(created.stake)})
	}
	return accounts
}

func (b *benchmark) getWatchingRelays() []*relay {
	return b.relays[:min(cmp.Or(b.Watchers, b.Relays), b.Relays)]
}

func (b *benchmark) populate(ctx context.Context) error {
	for _, step := range []struct {
		description string
		run         func(context.Context) error
	}{
		{"join and connect every relay", b.joinRelays},
		{"create and assign every stream", b.createStreams},
		{"start publishers and sponsor daemons", b.startDaemons},
		{"check every relay's routes", b.checkViews},
	} {
		if err := b.printDuration(ctx, step.description, step.run); err != nil {
			return err
		}
	}
	return nil
}

// startDaemons registers a run of every stream, while the sponsor's daemons fetch their first views.
func (b *benchmark) startDaemons(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var starts errgroup.Group
	for index, key := range append(slices.Repeat([]client.PrivateKey{b.sponsor}, sponsorDaemonCount), b.publishers...) {
		starts.Go(func() error {
			connection, err := client.New(client.Config{Genesis: b.cluster.Genesis, Key: key})
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, connection.Close)
			filter := view.NewPublisherFilter(key.Public())
			if index < sponsorDaemonCount {
				filter = view.NewSponsorFilter(key.Public())
			}
			own := view.New(view.Config{Client: connection, Filter: filter})
			go func() { _ = own.Run(ctx) }() // The wait on the view reports its failure.
			snapshot, err := own.WaitUntilReady(ctx)
			if err != nil || index < sponsorDaemonCount {
				return err
			}
			runs, request := new(apiv1.UpdateRuns), new(apiv1.GetRunLogsRequest)
			for _, id := range slices.Sorted(maps.Keys(snapshot.Routes)) {
				start := &apiv1.RunStart{Id: uint64(id), LockId: 1, Generation: uint64(runlog.GetMaxGeneration(protocol.Timestamp(snapshot.Status.TimeMs)))}
				runs.Updates, request.StreamIds = append(runs.Updates, &apiv1.RunUpdate{StreamId: uint32(id), Start: start}), append(request.StreamIds, uint32(id))
			}
			if _, err := connection.Submit(ctx, key, transaction.NewBody(runs)); err != nil {
				return err
			}
			return getError(connection.GetRunLogs(ctx, request))
		})
	}
	return starts.Wait()
}

func (b *benchmark) joinRelays(ctx context.Context) error {
	var joins errgroup.Group
	joins.SetLimit(500)
	for index, joining := range b.relays {
		joins.Go(func() error {
			address := fmt.Sprintf("relay-%d.invalid:7000", index)
			if err := b.submit(ctx, joining.owner, b.ledger.NewJoinRelay(joining.owner.Public(), joining.node, address, joining.stake)); err != nil {
				return err
			}
			if index >= len(b.getWatchingRelays()) {
				return nil
			}
			connection, err := client.New(client.Config{Genesis: b.cluster.Genesis, Key: joining.node})
			if err != nil {
				return err
			}
			joining.view = view.New(view.Config{Client: connection, Filter: view.NewRelayFilter(joining.node.Public())})
			go func() { _ = joining.view.Run(ctx) }() // The waits on the view report its failure.
			_, err = joining.view.WaitUntilReady(ctx)
			return err
		})
	}
	return joins.Wait()
}

func (b *benchmark) createStreams(ctx context.Context) error {
	if err := b.submit(ctx, b.cluster.AdminKey, transaction.NewBody(&apiv1.AdmitSponsor{SponsorKey: b.sponsor.Public().Bytes(), Name: "sponsor"})); err != nil {
		return err
	}
	services := &apiv1.SponsorServices{ServiceKey: client.GenerateKey().Public().Bytes(), IssuerAddresses: []string{"issuer.invalid:7000"}}
	if err := b.submit(ctx, b.sponsor, transaction.NewBody(services)); err != nil {
		return err
	}
	orders := make([]*apiv1.StreamOrder, b.Streams)
	var publisherKey client.PublicKey
	for index := range orders {
		if index%streamsPerPublisher == 0 {
			b.publishers = append(b.publishers, client.GenerateKey())
			publisherKey = b.publishers[len(b.publishers)-1].Public()
		}
		settings := &apiv1.StreamSettings{
			Name: fmt.Sprintf("stream-%d", index+1), PublisherKey: publisherKey.Bytes(), DeadlineMs: 2000,
			RelayCount: 5 + rand.Uint32N(5), PayPerEpoch: 300, ExpectedDeliveriesPerEpoch: 100,
		}
		if index%20 == 0 {
			settings.RelayCount, settings.PayPerEpoch, settings.ExpectedDeliveriesPerEpoch = 10+rand.Uint32N(21), 5000, 100_000
		}
		orders[index] = &apiv1.StreamOrder{Settings: settings, TotalFunding: fundedEpochs * settings.PayPerEpoch}
	}
	for batch := range slices.Chunk(orders, state.MaxBatchSize/2) {
		if err := b.submit(ctx, b.sponsor, transaction.NewBody(&apiv1.CreateStreams{Streams: batch})); err != nil {
			return err
		}
	}
	for {
		last, err := b.ledger.GetStream(ctx, client.StreamID(b.Streams))
		if err != nil || slices.Max(last.RelayIds) > 0 {
			return err
		}
	}
}

// checkViews waits until each relay's view holds exactly the streams that the ledger assigns to it.
func (b *benchmark) checkViews(ctx context.Context) error {
	var checks errgroup.Group
	checks.SetLimit(64)
	for _, watching := range b.getWatchingRelays() {
		checks.Go(func() error {
			for {
				snapshot := watching.view.GetSnapshot()
				target, err := b.ledger.GetAuditTarget(ctx, client.RelayID(snapshot.Relay.GetId()))
				if err != nil || len(target.Streams) == len(snapshot.Routes) && !slices.ContainsFunc(target.Streams, func(stream *apiv1.AuditStream) bool {
					return snapshot.Routes[client.StreamID(stream.StreamId)] == nil
				}) {
					return err
				}
				select {
				case <-snapshot.Superseded():
				case <-ctx.Done():
				}
			}
		})
	}
	return checks.Wait()
}
