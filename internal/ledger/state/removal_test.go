package state_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

var (
	churnEpochCount   = flag.Int("churn-epochs", 150, "epochs of TestChurnDoesNotGrowTheLiveState; a year has 52560")
	churnRelayCount   = flag.Int("churn-relays", 50, "relays of that test, which has 20 streams for every 3")
	skippedEpochCount = flag.Uint("churn-skipped-epochs", 0, "epochs whose IDs that test takes as used before its churn")
)

func listRemoved(network *statetest.Network) (relayIDs, streamIDs []uint32) {
	for _, event := range network.Events {
		for _, relay := range event.GetRecordsRemoved().GetRelays() {
			relayIDs = append(relayIDs, relay.Id)
		}
		for _, stream := range event.GetRecordsRemoved().GetStreams() {
			streamIDs = append(streamIDs, stream.Id)
		}
	}
	return relayIDs, streamIDs
}

// startRun gives the run the ID of its stream.
func startRun(t *testing.T, network *statetest.Network, publisher identity.PrivateKey, streamID uint32) {
	start := &apiv1.RunStart{Id: uint64(streamID), LockId: 1, Generation: uint64(runlog.GetMaxGeneration(network.GetTime()))}
	network.MustSubmit(publisher, &apiv1.UpdateRuns{Updates: []*apiv1.RunUpdate{{StreamId: streamID, Start: start}}})
	require.NotEmpty(t, network.GetStreamRuns(protocol.StreamID(streamID)).GetLog().GetRuns())
}

func TestWithdrawnRelayLeavesTheLiveState(t *testing.T) {
	network := launchNetwork(t, 6, largeStake, newOrder("quotes", 5, 500, 1<<20))
	join := &apiv1.JoinRelay{NodeKey: network.GetRelay(6).NodeKey, Address: "127.0.0.1:7004", Stake: largeStake}
	join.NodeSignature = transaction.SignJoinProof(statetest.DeriveNodeKey(6), network.GetNetworkID(), owner.Public())
	network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 6})
	network.AdvanceEpochs(6)
	network.MustSubmit(owner, &apiv1.WithdrawStake{RelayId: 6})
	last := network.GetRelay(6)
	require.Equal(t, transaction.Conflict, network.Submit(owner, join).RejectionCode)
	network.AdvanceEpochs(2)

	index := slices.IndexFunc(network.Events, func(event *apiv1.Event) bool { return event.GetRecordsRemoved() != nil })
	require.True(t, network.Events[index].GetRecordsRemoved().EqualVT(&apiv1.RecordsRemoved{Relays: []*apiv1.Relay{last}}))
	require.Nil(t, network.GetRelay(6))
	require.Equal(t, []protocol.RelayID{1, 2, 3, 4, 5}, network.GetRelayIDsByOwner(owner.Public()))
	require.Equal(t, transaction.NotFound, network.Submit(owner, &apiv1.WithdrawStake{RelayId: 6}).RejectionCode)
	network.State = forkNetwork(t, network).State
	require.Equal(t, []uint64{7}, network.MustSubmit(owner, join), "the ID is not reused, but the node key may be")
	require.Equal(t, []protocol.RelayID{5, 7}, slices.Collect(network.IterateRelayIDs(5)))
}

func TestRefundedStreamStaysWhileItsPublisherMayRun(t *testing.T) {
	longRunning := newOrder("quotes", 5, 500, 1<<20)
	longRunning.Settings.MaxOfflineMs = 2 * time.Hour.Milliseconds()
	network := launchNetwork(t, 5, largeStake, longRunning)
	startRun(t, network, publisher, 1)
	network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1, Enabled: true})
	knownChangeCount := network.GetStatus().ChangeCount
	network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
	network.CreateStreams(newOrder("quotes", 5, 500, 1<<20))
	network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 2})
	requireRemoved := func(epochCount int, expectedIDs []uint32, namedID protocol.StreamID) {
		network.AdvanceEpochs(epochCount)
		_, streamIDs := listRemoved(network)
		require.Equal(t, expectedIDs, streamIDs)
		require.Equal(t, namedID, network.GetStreamIDByName(1, "quotes"))
		require.Equal(t, namedID, forkNetwork(t, network).GetStreamIDByName(1, "quotes"))
	}
	requireRemoved(3, nil, 2)
	requireRemoved(1, []uint32{2}, 1)
	requireRemoved(8, []uint32{2}, 1)
	requireRemoved(1, []uint32{2, 1}, 0)
	delayed := network.NewBody(&apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder("quotes", 5, 500, 500)}})
	delayed.KnownChangeCount = &knownChangeCount
	require.Equal(t, transaction.Superseded, network.ApplyTransaction(sponsor.Public(), delayed).Result.RejectionCode)
	network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1})

	network.MustSubmit(admin, &apiv1.AdmitSponsor{SponsorKey: owner.Public().Bytes(), Name: "other"})
	result := network.Submit(owner, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder("quotes", 5, 500, 500)}})
	require.Contains(t, result.RejectionReason, "belongs to sponsor 1")
	require.Equal(t, []uint64{3}, network.CreateStreams(newOrder("quotes", 5, 500, 1<<20)))
}

func TestJurorWithOwedFeesStaysInTheLiveState(t *testing.T) {
	network := launchNetwork(t, 30, largeStake, newOrder("quotes", 5, 500, 0))
	accusedID := getHolder(network, 1, 0)
	network.MustSubmit(service, newSentinelRecord(accusedID))
	decideCase(t, network, accusedID, apiv1.Finding_FINDING_INNOCENT)
	jurorID := network.GetCourt().Snapshot().OwedSeatFees[0].RelayId
	network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: jurorID})
	network.AdvanceEpochs(8)
	network.MustSubmit(owner, &apiv1.WithdrawStake{RelayId: jurorID})
	network.AdvanceEpochs(2)
	require.NotNil(t, network.GetRelay(protocol.RelayID(jurorID)))

	network.MustSubmit(sponsor, &apiv1.TopUpStream{StreamId: 1, Amount: 1 << 20})
	network.AdvanceEpochs(11)
	require.Zero(t, network.GetCourt().GetDeficit())
	require.Nil(t, network.GetRelay(protocol.RelayID(jurorID)))
}

func TestSponsorKeepsOnlyItsLatestReleasedKeysAndThoseThatARouteLists(t *testing.T) {
	network := launchNetwork(t, 5, largeStake, newOrder("quotes", 5, 500, 1<<20))
	network.MustSubmit(sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PublisherKey: deriveStreamPublisher(1).Public().Bytes()}}})
	for _, count := range []int{10, 64} {
		for range count {
			id := uint32(network.GetStreamCount() + 1)
			order := newOrder(fmt.Sprint("stream ", id), 5, 500, 500)
			order.Settings.PublisherKey = deriveStreamPublisher(id).Public().Bytes()
			network.CreateStreams(order)
			network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: id})
		}
		network.AdvanceEpochs(5)
	}
	require.True(t, network.IsKnownSigner(publisher.Public()), "the replaced key of stream 1 may still end its run")
	for id := range uint32(74) {
		require.Equal(t, id >= 10, network.IsKnownSigner(deriveStreamPublisher(id+2).Public()), "key of stream %d", id+2)
	}
}

// A publisher that starts knows only its key and its streams' names, so it would publish to the other sponsor's stream.
func TestForgottenPublisherKeyStaysWithItsSponsor(t *testing.T) {
	network := launchNetworkWithRules(t, 5, 5, largeStake, newOrder("quotes", 5, 500, 1<<20))
	network.MustSubmit(admin, &apiv1.AdmitSponsor{SponsorKey: owner.Public().Bytes(), Name: "other"})
	newKeyedOrder := func(id uint32) *apiv1.StreamOrder {
		order := newOrder(fmt.Sprint("stream ", id), 5, 500, 500)
		order.Settings.PublisherKey = deriveStreamPublisher(id).Public().Bytes()
		return order
	}
	takeKey := func(id uint32) string {
		return network.Submit(owner, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newKeyedOrder(id)}}).RejectionReason
	}
	for _, count := range []int{1, 64} {
		for range count {
			id := uint32(network.GetStreamCount() + 1)
			network.CreateStreams(newKeyedOrder(id))
			network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: id})
		}
		network.AdvanceEpochs(5)
	}
	require.Contains(t, takeKey(3), "belongs to sponsor 1")
	var violation error
	if takeKey(2) == "" {
		violation = errors.New("another sponsor has a stream with the same key and name")
	}
	expectedfailure.Require(t, "later-publisher-serves-other-sponsor", violation, "same key and name")
}

// churn replaces 2% of the relays and of the streams in each epoch. Each stream has a publisher key of its own. A tenth of the relays miss a minute in each.
type churn struct {
	*statetest.Network
	t                   *testing.T
	random              *rand.Rand
	relayIDs, streamIDs []uint32
	leavingIDs          []uint32
}

func (c *churn) addRelay() {
	c.relayIDs = append(c.relayIDs, uint32(c.MustSubmit(owner, c.NewJoin(1000+c.random.Uint64N(9000)))[0]))
}

func deriveStreamPublisher(streamID uint32) identity.PrivateKey {
	return identity.NewKeyFromSeed(sha256.Sum256(fmt.Append(nil, "publisher of stream ", streamID)))
}

func (c *churn) addStream() {
	order := newOrder(fmt.Sprintf("stream %09d", c.GetStreamCount()), 5+c.random.Uint32N(5), 100+c.random.Uint64N(900), 1<<24)
	publisher := deriveStreamPublisher(uint32(c.GetStreamCount() + 1))
	order.Settings.PublisherKey = publisher.Public().Bytes()
	id := uint32(c.CreateStreams(order)[0])
	c.MustSubmit(publisher, &apiv1.ReportPublishRates{})
	c.streamIDs = append(c.streamIDs, id)
	c.MustSubmit(publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{id}, MessagesPerEpoch: []uint64{90}})
	startRun(c.t, c.Network, publisher, id)
	counts := slices.Repeat([]uint32{1 + c.random.Uint32N(12)}, int(order.Settings.RelayCount))
	c.MustSubmit(service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: id, SubscriberCounts: counts}}})
}

func (c *churn) takeRandomID(ids *[]uint32) uint32 {
	index := c.random.IntN(len(*ids))
	id := (*ids)[index]
	*ids = slices.Delete(*ids, index, index+1)
	return id
}

func (c *churn) runEpoch(churnPercent int) {
	c.leavingIDs = slices.DeleteFunc(c.leavingIDs, func(id uint32) bool {
		record := c.GetRelay(protocol.RelayID(id))
		return record.NoticeEndsAtMs == 0 && uint64(c.GetEpoch()) >= record.WithdrawableEpoch && c.Submit(owner, &apiv1.WithdrawStake{RelayId: id}).RejectionCode == 0
	})
	for range len(c.relayIDs) * churnPercent / 100 {
		id := c.takeRandomID(&c.relayIDs)
		c.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: id})
		c.leavingIDs = append(c.leavingIDs, id)
		c.addRelay()
	}
	for range len(c.streamIDs) * churnPercent / 100 {
		id := c.takeRandomID(&c.streamIDs)
		c.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: id})
		if c.random.IntN(10) > 0 { // The other publishers have crashed.
			ended := &apiv1.EndedRun{Id: uint64(id), End: &apiv1.RunEnd{LastSequence: c.random.Uint64()}}
			c.MustSubmit(deriveStreamPublisher(id), &apiv1.UpdateRuns{Updates: []*apiv1.RunUpdate{{StreamId: id, Ends: []*apiv1.EndedRun{ended}}}})
		}
		c.addStream()
	}
	outageSlot := int(c.GetEpoch()) % 5
	for slot := range slotsPerEpoch {
		c.SealAndReveal(c.GetTime().Add(slotLength))
		heardIDs := slices.Collect(c.IterateRelayIDs(0))
		if slot/6 == outageSlot {
			heardIDs = slices.DeleteFunc(heardIDs, func(id protocol.RelayID) bool { return (int(id)+int(c.GetEpoch()))%10 == 0 })
		}
		c.RecordPresence(heardIDs)
	}
	c.Events = nil
}

func TestChurnDoesNotGrowTheLiveState(t *testing.T) {
	initial := statetest.NewGenesis(epochLength)
	initial.Parameters.RoundMs = slotLength.Milliseconds()
	c := &churn{Network: statetest.NewNetworkWithGenesis(t, initial), t: t, random: rand.New(rand.NewPCG(1, 2))}
	for range *churnRelayCount {
		c.addRelay()
	}
	for range *churnRelayCount * 20 / 3 {
		c.addStream()
	}
	c.Launch()
	for range 5 { // The lists of recent pay fill.
		c.runEpoch(0)
	}
	newSize, newHeapMiB := len(writeSnapshot(t, c.Network)), measureHeapMiB()
	c.SkipIDs(uint32(*skippedEpochCount)*uint32(len(c.relayIDs)/50), uint32(*skippedEpochCount)*uint32(len(c.streamIDs)/50))
	for range *churnEpochCount {
		c.runEpoch(2)
	}
	t.Logf("the process's heap has %.1f MiB when new, and %.1f afterwards", newHeapMiB, measureHeapMiB())
	size := len(writeSnapshot(t, forkNetwork(t, c.Network)))
	t.Logf("the snapshot has %d bytes when new, and %d after %d relay IDs and %d stream IDs", newSize, size, c.GetRelayCount(), c.GetStreamCount())
	require.LessOrEqual(t, size, newSize*120/100)
}
