package view

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/ledger/watch"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// watchedNetwork feeds a hub from a ledger state in virtual time.
type watchedNetwork struct {
	*statetest.Network
	hub     *watch.Hub
	version uint64
}

func newWatchedNetwork(t require.TestingT) *watchedNetwork {
	n := &watchedNetwork{Network: statetest.NewNetwork(t, 20*time.Second), hub: watch.NewHub(new(sync.Mutex)), version: 1}
	n.hub.Reset(n.State, n.version)
	n.Observe = func(outcome state.Outcome) {
		n.version++
		n.hub.Record(n.version, &outcome.Changes, outcome.Events)
	}
	return n
}

// follower is a view without the network between it and the hub.
type follower struct {
	filter *apiv1.WatchFilter
	// watcher is nil while the follower is disconnected.
	watcher    *watch.Watcher
	snapshot   *Snapshot
	lastUpdate *apiv1.WatchUpdate
	assembler  rpc.UpdateAssembler
}

func (n *watchedNetwork) follow(t require.TestingT, filter *apiv1.WatchFilter) *follower {
	f := &follower{filter: filter, snapshot: &Snapshot{}}
	f.connect(t, n)
	return f
}

func (f *follower) connect(t require.TestingT, n *watchedNetwork) {
	f.openWatcher(t, n)
	f.receiveUpdate(t)
}

// connectBriefly loses the connection after at most routeCount routes, before the end of the first update.
func (f *follower) connectBriefly(t require.TestingT, n *watchedNetwork, routeCount int) {
	f.openWatcher(t, n)
	require.ErrorIs(t, f.watcher.SendUpdate(func(part *apiv1.WatchUpdate) error {
		part.Routes, part.Continues = part.Routes[:min(routeCount, len(part.Routes))], true
		_, err := f.assembler.AddPart(part)
		require.NoError(t, err)
		return io.EOF
	}), io.EOF)
	f.disconnect()
}

func (f *follower) openWatcher(t require.TestingT, n *watchedNetwork) {
	var err error
	f.watcher, err = n.hub.Open(&apiv1.WatchRequest{
		Filter: f.filter, KnownVersion: f.snapshot.Version, KnownTimeMs: f.snapshot.Status.GetTimeMs(), InterruptedUpdates: f.assembler.Restart(),
	})
	require.NoError(t, err)
}

func (f *follower) disconnect() {
	f.watcher.Close()
	f.watcher = nil
}

func (f *follower) receiveUpdate(t require.TestingT) {
	var compactor rpc.RouteCompactor
	require.NoError(t, f.watcher.SendUpdate(func(part *apiv1.WatchUpdate) (err error) {
		compactor.CompactRoutes(part)
		f.lastUpdate, err = f.assembler.AddPart(part)
		return err
	}))
	f.snapshot, _ = f.snapshot.ApplyUpdate(f.lastUpdate)
}

// receiveIfWoken takes no heartbeat, so a missed wake-up leaves the follower stale.
func (f *follower) receiveIfWoken(t require.TestingT) (wasWoken bool) {
	select {
	case <-f.watcher.Woken():
		f.receiveUpdate(t)
		return true
	default:
		return false
	}
}

// findDifference compares a snapshot with a scan of the whole state, which shares no code with the watcher.
func findDifference(ledger *state.State, filter *apiv1.WatchFilter, snapshot *Snapshot) string {
	var relay *apiv1.Relay
	if key := filter.GetRelayNodeKey(); key != nil {
		relay = ledger.GetRelay(ledger.GetRelayIDByNodeKey(identity.PublicKey(key)))
	}
	routes := map[protocol.StreamID]*apiv1.StreamRoute{}
	for id := protocol.StreamID(1); int(id) <= ledger.GetStreamCount(); id++ {
		route := ledger.GetStreamRoute(id)
		if route == nil || filter.ShardCount > 0 && uint32(id)%filter.ShardCount != filter.ShardIndex {
			continue
		}
		sponsor := ledger.GetSponsor(protocol.SponsorID(route.SponsorId))
		if slices.Equal(route.PublisherKey, filter.GetPublisherKey()) ||
			slices.Equal(sponsor.Key, filter.GetSponsorKey()) || slices.Equal(route.ServiceKey, filter.GetSponsorKey()) ||
			relay != nil && slices.Contains(ledger.GetStream(id).RelayIds, relay.Id) {
			if routes[id] = route; filter.GetSponsorKey() == nil {
				route.IssuerAddresses = nil
			}
			if !sponsor.EqualVT(snapshot.Sponsors[protocol.SponsorID(sponsor.Id)]) {
				return fmt.Sprintf("sponsors are %v, expected %v", snapshot.Sponsors, sponsor)
			}
		}
	}
	cases := map[protocol.CaseID]*apiv1.Case{}
	for _, id := range ledger.GetCaseIDsOfRelay(protocol.RelayID(relay.GetId())) {
		cases[id] = ledger.GetCase(id)
	}
	switch {
	case !relay.EqualVT(snapshot.Relay):
		return fmt.Sprintf("relay is %v, expected %v", snapshot.Relay, relay)
	case !maps.EqualFunc(routes, snapshot.Routes, (*apiv1.StreamRoute).EqualVT):
		return fmt.Sprintf("routes are %v, expected %v", snapshot.Routes, routes)
	case !maps.EqualFunc(cases, snapshot.Cases, (*apiv1.Case).EqualVT):
		return fmt.Sprintf("cases are %v, expected %v", snapshot.Cases, cases)
	}
	return ""
}

func TestViewsLearnThatTheirSponsorIsRestricted(t *testing.T) {
	n := newWatchedNetwork(t)
	n.JoinRelays(3, 1_000_000)
	n.CreateStreams(statetest.NewOrder("quotes", 3, 100, 10_000))
	n.AdvanceRound()
	relay, publisher := NewRelayFilter(statetest.DeriveNodeKey(1).Public()), NewPublisherFilter(statetest.Publisher.Public())
	connected, resumed := []*follower{n.follow(t, relay), n.follow(t, publisher)}, n.follow(t, relay)
	resumed.disconnect()
	n.MustSubmit(statetest.Admin, &apiv1.AdmitSponsor{SponsorKey: statetest.Sponsor.Public().Bytes(), Name: n.GetSponsor(1).Name, Restricted: true})
	resumed.connect(t, n)
	for _, f := range append(connected, resumed) {
		f.receiveIfWoken(t)
		require.True(t, f.snapshot.Sponsors[1].GetRestricted())
	}
}

func TestLargestIssuerListBoundsEachPartAndReachesARelayOnce(t *testing.T) {
	const streamCount, listBytes = 20, 1000 * 260
	n := newWatchedNetwork(t)
	n.JoinRelays(3, 1_000_000)
	for index := range streamCount {
		n.CreateStreams(statetest.NewOrder(fmt.Sprint("stream ", index), 3, 100, 10_000))
	}
	n.AdvanceRound()
	services := n.GetSponsor(1).Services
	services.IssuerAddresses = nil
	for index := range 1000 {
		services.IssuerAddresses = append(services.IssuerAddresses, fmt.Sprintf("%s:%d", strings.Repeat("a", 254), 10_000+index))
	}
	n.MustSubmit(statetest.Sponsor, services)
	measureUpdate := func(filter *apiv1.WatchFilter) (totalBytes int) {
		watcher, err := n.hub.Open(&apiv1.WatchRequest{Filter: filter})
		require.NoError(t, err)
		routeCount := 0
		require.NoError(t, watcher.SendUpdate(func(part *apiv1.WatchUpdate) error {
			require.Less(t, part.SizeVT(), 2<<20)
			routeCount, totalBytes = routeCount+len(part.Routes), totalBytes+part.SizeVT()
			return nil
		}))
		require.Equal(t, streamCount, routeCount)
		return totalBytes
	}
	require.Greater(t, measureUpdate(NewSponsorFilter(statetest.Sponsor.Public())), streamCount*listBytes)
	require.Less(t, measureUpdate(NewRelayFilter(statetest.DeriveNodeKey(1).Public())), 2*listBytes)
	require.Less(t, measureUpdate(NewPublisherFilter(statetest.Publisher.Public())), 2*listBytes)
}

func TestViewsEqualTheLedgerThroughChangesAndReconnections(t *testing.T) {
	t.Parallel()
	const relayCount, stake = 10, 1_000_000
	serviceKeys := []identity.PrivateKey{statetest.Service, statetest.DeriveKey("second service")}
	var nodeKeys []identity.PrivateKey
	for id := range protocol.RelayID(relayCount + 3) {
		nodeKeys = append(nodeKeys, statetest.DeriveNodeKey(id))
	}
	rapid.Check(t, func(t *rapid.T) {
		n := newWatchedNetwork(t)
		sharded := NewSponsorFilter(statetest.Sponsor.Public())
		sharded.ShardIndex, sharded.ShardCount = 1, 2
		followers := []*follower{
			n.follow(t, sharded), n.follow(t, NewPublisherFilter(statetest.Publisher.Public())),
			n.follow(t, NewSponsorFilter(serviceKeys[0].Public())), n.follow(t, NewSponsorFilter(serviceKeys[1].Public())),
		}
		for _, key := range nodeKeys[1:] {
			followers = append(followers, n.follow(t, NewRelayFilter(key.Public())))
		}
		spareKey := statetest.DeriveKey("spare")
		followers = append(followers, n.follow(t, NewRelayFilter(spareKey.Public())), n.follow(t, NewPublisherFilter(spareKey.Public())))
		createStream := func(*rapid.T) {
			order := statetest.NewOrder(fmt.Sprint("stream ", n.GetStreamCount()), 5, 100, 10_000)
			order.Settings.ExpectedDeliveriesPerEpoch = 10_000_000
			n.CreateStreams(order)
			streamID := uint32(n.GetStreamCount())
			n.MustSubmit(statetest.Publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{streamID}, MessagesPerEpoch: []uint64{10_000}})
			for _, key := range serviceKeys {
				n.Submit(key, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: streamID, SubscriberCounts: slices.Repeat([]uint32{500}, 5)}}})
			}
		}
		n.JoinRelays(relayCount, stake)
		createStream(t)
		createStream(t)
		n.Launch()
		drawRelay := func(t *rapid.T) uint32 { return rapid.Uint32Range(1, relayCount+2).Draw(t, "relay") }

		t.Repeat(map[string]func(*rapid.T){
			"advance round": func(*rapid.T) { n.AdvanceRound() },
			"advance time":  func(t *rapid.T) { n.AdvanceTime(time.Duration(rapid.IntRange(1, 15).Draw(t, "seconds")) * time.Second) },
			"join":          func(*rapid.T) { n.JoinRelays(1, stake) },
			"create stream": createStream,
			"close stream": func(t *rapid.T) {
				n.Submit(statetest.Sponsor, &apiv1.CloseStream{StreamId: rapid.Uint32Range(1, 6).Draw(t, "stream")})
			},
			"update stream": func(t *rapid.T) {
				n.Submit(statetest.Sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{
					StreamId:     rapid.Uint32Range(1, 3).Draw(t, "stream"),
					RelayCount:   new(rapid.Uint32Range(3, 7).Draw(t, "relay count")),
					PublisherKey: rapid.SampledFrom([]identity.PrivateKey{statetest.Publisher, spareKey}).Draw(t, "publisher").Public().Bytes(),
				}}})
			},
			"replace node key": func(t *rapid.T) {
				key := rapid.SampledFrom([]identity.PrivateKey{spareKey, nodeKeys[1], nodeKeys[2]}).Draw(t, "node key")
				n.Submit(statetest.Owner, &apiv1.ReplaceNodeKey{
					RelayId: rapid.Uint32Range(1, 2).Draw(t, "relay"), NodeKey: key.Public().Bytes(),
					NodeSignature: transaction.SignJoinProof(key, n.GetNetworkID(), statetest.Owner.Public()),
				})
			},
			"leave": func(t *rapid.T) { n.Submit(statetest.Owner, &apiv1.LeaveRelay{RelayId: drawRelay(t)}) },
			"move": func(t *rapid.T) {
				n.Submit(statetest.Owner, &apiv1.UpdateRelay{RelayId: drawRelay(t), Address: fmt.Sprintf("host%d.invalid:1", n.version)})
			},
			"set maintenance": func(t *rapid.T) {
				n.Submit(statetest.Owner, &apiv1.SetMaintenance{RelayId: drawRelay(t), Enabled: rapid.Bool().Draw(t, "enabled")})
			},
			"toggle silence": func(t *rapid.T) { id := protocol.RelayID(drawRelay(t)); n.Silent[id] = !n.Silent[id] },
			"set services": func(t *rapid.T) {
				key := rapid.SampledFrom(serviceKeys).Draw(t, "service key")
				n.Submit(statetest.Sponsor, &apiv1.SponsorServices{ServiceKey: key.Public().Bytes(), IssuerAddresses: []string{fmt.Sprintf("issuer%d.invalid:1", n.version)}})
			},
			"set sentinel": func(*rapid.T) {
				services := n.GetSponsor(1).Services
				services.SentinelAddresses = []string{fmt.Sprintf("sentinel%d.invalid:1", n.version)}
				n.MustSubmit(statetest.Sponsor, services)
			},
			"flag": func(t *rapid.T) {
				n.Submit(nodeKeys[drawRelay(t)], &apiv1.FlagRelay{AccusedId: drawRelay(t), Charge: apiv1.Charge_CHARGE_DROPPING, Samples: &apiv1.SampleSummary{}})
				n.AdvanceRound()
				n.AdvanceRound()
			},
			"vote": func(t *rapid.T) {
				finding := rapid.SampledFrom([]apiv1.Finding{apiv1.Finding_FINDING_GUILTY, apiv1.Finding_FINDING_INNOCENT}).Draw(t, "finding")
				for _, id := range n.GetOpenCaseIDs() {
					panelIndex := uint32(len(n.GetCase(id).GetPanels()) - 1)
					for _, key := range nodeKeys[1 : 1+drawRelay(t)] {
						n.Submit(key, &apiv1.CastVote{CaseId: uint64(id), PanelIndex: panelIndex, Finding: finding, Samples: &apiv1.SampleSummary{}})
					}
				}
			},
			"toggle connection": func(t *rapid.T) {
				if f := followers[rapid.IntRange(0, len(followers)-1).Draw(t, "follower")]; f.watcher == nil {
					f.connect(t, n)
				} else {
					f.disconnect()
				}
			},
			"interrupt updates": func(t *rapid.T) {
				isCacheLost, routeCount := rapid.Bool().Draw(t, "is cache lost"), rapid.IntRange(0, 3).Draw(t, "routes")
				for _, f := range followers {
					if f.watcher != nil {
						f.disconnect()
					}
					if isCacheLost {
						f.snapshot, f.assembler = &Snapshot{}, rpc.UpdateAssembler{}
					}
					f.connectBriefly(t, n, routeCount)
				}
			},
			"connect all": func(t *rapid.T) {
				for _, f := range followers {
					if f.watcher == nil {
						f.connect(t, n)
					}
				}
			},
			"restore snapshot": func(*rapid.T) { n.hub.Reset(n.State, n.version) },
			"": func(t *rapid.T) {
				for index, f := range followers {
					if f.watcher != nil {
						f.receiveIfWoken(t)
						require.Empty(t, findDifference(n.State, f.filter, f.snapshot), "follower %d", index)
					}
				}
			},
		})
	})
}

func TestFirstViewArrivesAlthoughNoConnectionCarriesAllOfIt(t *testing.T) {
	t.Parallel()
	const streamCount, routesPerConnection = 100, 10
	n := newWatchedNetwork(t)
	n.JoinRelays(5, 1_000_000)
	for index := range streamCount {
		n.CreateStreams(statetest.NewOrder(fmt.Sprint("stream ", index), 3, 100, 10_000))
	}
	n.AdvanceRound()
	f := &follower{filter: NewSponsorFilter(statetest.Sponsor.Public()), snapshot: &Snapshot{}}
	for range streamCount / routesPerConnection {
		f.connectBriefly(t, n, routesPerConnection)
		n.AdvanceRound()
	}
	n.MustSubmit(statetest.Sponsor, &apiv1.CloseStream{StreamId: 7})
	f.openWatcher(t, n)
	require.NoError(t, f.watcher.SendUpdate(func(part *apiv1.WatchUpdate) (err error) {
		require.LessOrEqual(t, len(part.Routes), routesPerConnection)
		f.lastUpdate, err = f.assembler.AddPart(part)
		return err
	}))
	f.snapshot, _ = f.snapshot.ApplyUpdate(f.lastUpdate)
	require.Empty(t, findDifference(n.State, f.filter, f.snapshot))
}

func TestModelDetectsAStaleView(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t)
	stale := n.follow(t, NewPublisherFilter(statetest.Publisher.Public()))
	n.CreateStreams(statetest.NewOrder("stream", 5, 100, 1000))
	require.Contains(t, findDifference(n.State, stale.filter, stale.snapshot), "expected")
}

func TestAChangeWakesOnlyTheWatchersThatItConcerns(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t)
	n.JoinRelays(20, 1_000_000)
	n.Launch()
	followers := map[uint32]*follower{}
	for id := uint32(1); id <= 20; id++ {
		followers[id] = n.follow(t, NewRelayFilter(statetest.DeriveNodeKey(protocol.RelayID(id)).Public()))
	}
	n.CreateStreams(statetest.NewOrder("stream", 5, 100, 1000))
	n.AdvanceRound()
	for id, f := range followers {
		require.Equal(t, slices.Contains(n.GetStream(1).RelayIds, id), f.receiveIfWoken(t), "relay %d", id)
	}
}

func TestResumptionSendsOnlyChangesUnlessTheHistoryDiffers(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t)
	n.JoinRelays(5, 1_000_000)
	var orders []*apiv1.StreamOrder
	for index := range 600 {
		orders = append(orders, statetest.NewOrder(fmt.Sprint("stream ", index), 5, 100, 1000))
	}
	n.CreateStreams(orders...)
	n.Launch()
	f := n.follow(t, NewPublisherFilter(statetest.Publisher.Public()))
	require.Len(t, f.snapshot.Routes, 600)
	before := f.snapshot

	f.disconnect()
	n.CreateStreams(statetest.NewOrder("new", 5, 100, 1000))
	n.MustSubmit(statetest.Sponsor, &apiv1.CloseStream{StreamId: 7})
	f.connect(t, n)
	require.False(t, f.lastUpdate.ReplacesAll)
	require.Len(t, f.lastUpdate.Routes, 1)
	changed, removed := f.snapshot.DiffRoutes(before)
	require.Equal(t, []*apiv1.StreamRoute{f.snapshot.Routes[601]}, changed)
	require.Equal(t, []protocol.StreamID{7}, removed)

	f.disconnect()
	before = f.snapshot
	f.snapshot.Status.TimeMs++ // The same version at another time is from a history that a restore discarded.
	f.connect(t, n)
	require.True(t, f.lastUpdate.ReplacesAll)
	changed, removed = f.snapshot.DiffRoutes(before)
	require.Empty(t, changed, "equal routes keep their pointers")
	require.Empty(t, removed)
}

func TestAccusedSeesItsCaseAndThenTheVerdict(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t)
	n.JoinRelays(5, 1_000_000)
	n.CreateStreams(statetest.NewOrder("stream", 5, 100, 10_000))
	n.Launch()
	accused := n.follow(t, NewRelayFilter(statetest.DeriveNodeKey(2).Public()))
	caseID := n.MustSubmit(statetest.DeriveNodeKey(1), &apiv1.FlagRelay{AccusedId: 2, Charge: apiv1.Charge_CHARGE_DROPPING, Samples: &apiv1.SampleSummary{}})[0]
	require.True(t, accused.receiveIfWoken(t))
	require.Contains(t, accused.snapshot.Cases, protocol.CaseID(caseID))

	for n.GetCase(protocol.CaseID(caseID)) != nil {
		n.AdvanceRound()
	}
	require.True(t, accused.receiveIfWoken(t))
	require.Empty(t, accused.snapshot.Cases)
	require.Len(t, accused.snapshot.ClosedCases, 1)
	require.Equal(t, apiv1.Verdict_VERDICT_EXPIRED, accused.snapshot.ClosedCases[0].Verdict)
}
