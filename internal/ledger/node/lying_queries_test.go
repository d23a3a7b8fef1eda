package node_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

var errWatchComplete = errors.New("the watch has shown what the test expects")

// lieInQueries answers every call with an empty message, which is a valid and false answer to each of these.
func (n *lyingNetwork) lieInQueries(t *testing.T) {
	n.WaitForEpoch(3)
	var lieCount atomic.Int32
	n.lyingHandler.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		lieCount.Add(1)
		writer.Header().Set("Content-Type", "application/proto")
	})))
	defer n.lyingHandler.Store(nil)
	ctx, sponsorKey := n.NewContext(), n.sponsor.Key.Public()
	for name, query := range map[string]func(*client.Client) (proto.Message, error){
		"balance": func(c *client.Client) (proto.Message, error) {
			balance, err := c.GetBalance(ctx, sponsorKey)
			return &apiv1.Account{Balance: uint64(balance)}, err
		},
		"relay":   func(c *client.Client) (proto.Message, error) { return c.GetRelay(ctx, 1) },
		"stream":  func(c *client.Client) (proto.Message, error) { return c.GetStream(ctx, 1) },
		"relays":  func(c *client.Client) (proto.Message, error) { return c.ListRelays(ctx, &apiv1.ListRelaysRequest{}) },
		"streams": func(c *client.Client) (proto.Message, error) { return c.ListStreams(ctx, &apiv1.ListStreamsRequest{}) },
		"sponsors": func(c *client.Client) (proto.Message, error) {
			return c.ListSponsors(ctx, &apiv1.ListSponsorsRequest{})
		},
		"settlement": func(c *client.Client) (proto.Message, error) {
			return c.GetSettlement(ctx, &apiv1.GetSettlementRequest{Epoch: 1})
		},
		"earnings": func(c *client.Client) (proto.Message, error) {
			return c.ListEarnings(ctx, &apiv1.ListEarningsRequest{RelayId: 1, IncludeUnpaid: true})
		},
		"statement": func(c *client.Client) (proto.Message, error) {
			return c.GetAccountStatement(ctx, &apiv1.GetAccountStatementRequest{Key: sponsorKey.Bytes()})
		},
		"movements": func(c *client.Client) (proto.Message, error) {
			return c.ListMovements(ctx, &apiv1.ListMovementsRequest{Key: sponsorKey.Bytes()})
		},
	} {
		previousCount := lieCount.Load()
		answer, err := query(n.newMisledClient())
		require.NoError(t, err, name)
		require.NotZero(t, proto.Size(answer), name)
		require.Greater(t, lieCount.Load(), previousCount, "%s: the liar was not asked", name)
	}
	_, err := n.newMisledClient().GetCase(ctx, 77)
	require.ErrorIs(t, err, client.ErrNotFound, "the liar has a verdict for a case that does not exist")
}

// lyingEventService answers from its own copy of the first events, and so sooner than an honest member.
type lyingEventService struct {
	apiv1connect.UnimplementedLedgerServiceHandler
	events     []*apiv1.Event
	alterBatch func(*apiv1.WatchEventsResponse)
}

func (s lyingEventService) WatchEvents(_ context.Context, request *apiv1.WatchEventsRequest, stream *connect.ServerStream[apiv1.WatchEventsResponse]) error {
	batch := (&apiv1.WatchEventsResponse{Events: s.events[min(int(request.FirstSequence)-1, len(s.events)):], NextSequence: uint64(len(s.events) + 1)}).CloneVT()
	s.alterBatch(batch)
	return stream.Send(batch)
}

func (n *lyingNetwork) lieInEvents(t *testing.T) {
	readUntilSettlement := func(ledger *client.Client) (events []*apiv1.Event) {
		require.ErrorIs(t, ledger.WatchEvents(n.NewContext(), &apiv1.WatchEventsRequest{FirstSequence: 1}, func(sequence uint64, event *apiv1.Event) error {
			if events = append(events, event); event.GetEpochSettled().GetEpoch() == 2 {
				return errWatchComplete
			}
			require.EqualValues(t, len(events), sequence)
			return nil
		}), errWatchComplete)
		return events
	}
	expected := readUntilSettlement(newDirectClient(n.Cluster, n.getHonestID()))
	defer n.lyingHandler.Store(nil)
	for name, alterBatch := range map[string]func(*apiv1.WatchEventsResponse){
		"altered payment": func(batch *apiv1.WatchEventsResponse) {
			for _, event := range batch.Events {
				if settlement := event.GetEpochSettled(); settlement != nil {
					settlement.TotalPaid++
				}
			}
		},
		"skipped event": func(batch *apiv1.WatchEventsResponse) { batch.Events = batch.Events[min(1, len(batch.Events)):] },
		"withheld events": func(batch *apiv1.WatchEventsResponse) {
			batch.NextSequence, batch.Events = batch.NextSequence-uint64(len(batch.Events)), nil
		},
	} {
		_, handler := apiv1connect.NewLedgerServiceHandler(lyingEventService{events: expected, alterBatch: alterBatch})
		n.lyingHandler.Store(new(http.HandlerFunc(handler.ServeHTTP)))
		for range 5 {
			require.True(t, (&apiv1.Outcome{Events: expected}).EqualVT(&apiv1.Outcome{Events: readUntilSettlement(n.newMisledClient())}), name)
		}
	}
}

func (n *lyingNetwork) lieInPublicWatch(t *testing.T) {
	n.startLying(t, func(service *lyingService, update *apiv1.WatchUpdate) {
		for _, route := range update.Routes {
			route.PublisherKey = service.forgedKey
		}
	})
	var addedID uint32
	request := &apiv1.WatchRequest{Filter: view.NewSponsorFilter(n.sponsor.Key.Public())}
	require.ErrorIs(t, n.newMisledClient().Watch(n.NewContext(), request, func(update *apiv1.WatchUpdate) error {
		require.Equal(t, addedID == 0, update.ReplacesAll)
		for _, route := range update.Routes {
			if require.Equal(t, n.publisherKey.Public().Bytes(), route.PublisherKey); route.StreamId == addedID {
				return errWatchComplete
			}
		}
		if addedID == 0 {
			require.NotEmpty(t, update.Routes)
			addedID = uint32(n.addStream("later"))
		}
		return nil
	}), errWatchComplete)
}

func TestLyingNodeMisleadsNoQueryAndNoWatch(t *testing.T) {
	t.Parallel()
	runWithEachLiar(t, func(t *testing.T, n *lyingNetwork) {
		t.Run("queries", n.lieInQueries)
		t.Run("events", n.lieInEvents)
		t.Run("watch", n.lieInPublicWatch)
	})
}

type delayedConnection struct {
	net.Conn
	writes chan func()
	delay  time.Duration
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	dueAt, copied := time.Now().Add(c.delay), append([]byte(nil), data...)
	c.writes <- func() { time.Sleep(time.Until(dueAt)); _, _ = c.Conn.Write(copied) }
	return len(data), nil
}

// The members are 0, 35 and 70 ms from the reader.
func TestDistantMembersAgreeOnABalanceThatChangesAllTheTime(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3})
	delays := map[string]time.Duration{}
	for index := range 3 {
		delays[cluster.GetMember(protocol.ReplicaID(index+1)).ApiAddress] = time.Duration(index) * 35 * time.Millisecond
	}
	reader := cluster.NewClientWith(client.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		delayed := &delayedConnection{connection, make(chan func(), 1024), delays[address]}
		go func() {
			for write := range delayed.writes {
				write()
			}
		}()
		return delayed, nil
	}})
	recipient := identity.GenerateKey().Public()
	ctx, cancel := context.WithCancel(cluster.NewContext())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	var paid atomic.Uint64
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := cluster.Client.Submit(ctx, cluster.AdminKey, ledgertest.NewTransfer(recipient, 1)); err == nil {
					paid.Add(1)
				}
			}
		})
	}
	for readCount := 0; readCount < 10 || paid.Load() < 500; readCount++ {
		minBalance := paid.Load()
		balance, err := reader.GetBalance(ctx, recipient)
		require.NoError(t, err)
		require.GreaterOrEqual(t, uint64(balance), minBalance)
	}
}
