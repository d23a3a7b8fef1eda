package node_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/test/robustness/history"
)

func listSightings(t *testing.T, cluster *ledgertest.Cluster) (records []history.Record) {
	var export bytes.Buffer
	require.NoError(t, cluster.Client.Export(cluster.NewContext(), &export))
	records, err := history.ParseExport(export.Bytes())
	require.NoError(t, err)
	return slices.DeleteFunc(records, func(record history.Record) bool { return record.Sightings == nil })
}

// newKeepAliveService returns a relay's client for member alone.
func newKeepAliveService(t *testing.T, nodeKey identity.PrivateKey, member *apiv1.LedgerMember) apiv1connect.LedgerServiceClient {
	certificate, err := transport.NewCertificate(nodeKey)
	require.NoError(t, err)
	return apiv1connect.NewLedgerServiceClient(
		transport.NewHTTPClient(nil, transport.NewClientConfig(identity.PublicKey(member.NodeKey), certificate)), "https://"+member.ApiAddress)
}

func TestAnyTwoNodesMakeARelayPresent(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 5})
	cluster.Launch()
	relay := cluster.AddRelay("127.0.0.1:1", 1000)
	// The client prefers node 1, and reaches only that and the one that is last in its order.
	members := []*apiv1.LedgerMember{cluster.GetMember(1), cluster.GetMember(2), cluster.GetMember(3), cluster.GetMember(4), cluster.GetMember(5)}
	relayClient := cluster.NewClientWith(client.Config{Key: relay.NodeKey, PreferredNode: 1, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != members[0].ApiAddress && address != members[4].ApiAddress {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	cluster.WaitUntil("the relay is present", func() bool {
		require.NoError(t, relayClient.KeepAlive(cluster.NewContext()))
		record, err := cluster.Client.GetRelay(cluster.NewContext(), relay.ID)
		require.NoError(t, err)
		return !record.Absent
	})
}

func TestKeepalivesToNodesWithoutAQuorumAreReportedLater(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 5})
	relayClient := cluster.NewClient(cluster.AddRelay("127.0.0.1:1", 1000).NodeKey)
	cluster.Launch()
	require.NoError(t, relayClient.KeepAlive(cluster.NewContext()))
	stoppedIDs := cluster.GetRunningIDs()[2:]
	for _, id := range stoppedIDs {
		cluster.StopNode(id)
	}
	// The keepalives that count are sent after the nodes have noticed the loss, and the relay stops before the ledger returns.
	time.Sleep(3 * time.Second)
	startMs := time.Now().UnixMilli()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	require.Error(t, relayClient.KeepAlive(ctx))
	for _, id := range stoppedIDs {
		cluster.StartNode(id)
	}
	cluster.WaitUntil("two members have reported a slot of the outage", func() bool {
		memberIDs := map[uint64]bool{}
		for _, record := range listSightings(t, cluster) {
			if record.Sightings.TimeMs >= startMs {
				memberIDs[record.MemberID] = true
			}
		}
		return len(memberIDs) >= 2
	})
}

func TestKeepaliveThatWaitedInASocketIsIgnored(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{EpochLength: time.Minute})
	cluster.Launch()
	relay, member := cluster.AddRelay("127.0.0.1:1", 1000), cluster.GetMember(1)
	service := newKeepAliveService(t, relay.NodeKey, member)
	sendKeepAlive := func(sentAtUptimeMs int64) (response *apiv1.KeepAliveResponse, isAbsent bool) {
		cluster.WaitUntil("the node answers", func() bool {
			var err error
			response, err = service.KeepAlive(cluster.NewContext(), &apiv1.KeepAliveRequest{SentAtUptimeMs: sentAtUptimeMs})
			return err == nil
		})
		record, err := cluster.Client.GetRelay(cluster.NewContext(), relay.ID)
		require.NoError(t, err)
		return response, record.Absent
	}
	time.Sleep(2 * genesis.GetPresenceInterval(cluster.Genesis.Parameters))
	response, isAbsent := sendKeepAlive(1)
	require.True(t, response.IsStale)
	require.True(t, isAbsent)
	// A slow path keeps delivering old keepalives, and its relay may never get a response to correct their dates.
	cluster.WaitUntil("further old keepalives make the relay present", func() bool {
		_, isAbsent = sendKeepAlive(1)
		return !isAbsent
	})
}

func TestStepOfAllClocksMovesNoSighting(t *testing.T) {
	t.Parallel()
	var offsets [4]atomic.Int64
	cluster, _ := startWithClockOffsets(t, &offsets)
	setOffsets := func(offset time.Duration) {
		for id := range offsets {
			offsets[id].Store(int64(offset))
		}
	}
	// The nodes have noticed the backward step when the keepalive arrives, but not yet the forward one.
	for step, delay := range map[time.Duration]time.Duration{-4 * time.Second: time.Second, 4 * time.Second: 0} {
		relay := cluster.AddRelay("127.0.0.1:1", 1000)
		relayClient := cluster.NewClient(relay.NodeKey)
		var sentAt time.Time
		var sightings []history.Record
		cluster.WaitUntil("a node reports the relay", func() bool {
			if sentAt.IsZero() {
				setOffsets(step)
				time.Sleep(delay)
				sentAt = time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_ = relayClient.KeepAlive(ctx) // The report may wait for the corrected clocks.
				setOffsets(0)
			}
			sightings = slices.DeleteFunc(listSightings(t, cluster), func(record history.Record) bool { return record.Sightings.Bitmap[0]>>(relay.ID-1)&1 == 0 })
			return len(sightings) > 0
		})
		require.WithinRange(t, time.UnixMilli(sightings[0].Sightings.TimeMs), sentAt.Add(-2*time.Second), sentAt.Add(2*time.Second), "step of %v", step)
	}
}

func TestNodeThatStartsWithItsClockAheadMovesNoSighting(t *testing.T) {
	t.Parallel()
	var offset time.Duration
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 5, EpochLength: 20 * time.Second, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		startOffset := offset
		config.Now = func() time.Time { return time.Now().Add(startOffset) }
	}})
	relay := cluster.AddRelay("127.0.0.1:1", 1000)
	cluster.Launch()
	followerID := cluster.WaitForLeader()%5 + 1
	service := newKeepAliveService(t, relay.NodeKey, cluster.GetMember(followerID))
	offset = 4 * time.Second
	// A keepalive must arrive before the follower has a majority's clocks, which a single restart can miss.
	for range 2 {
		cluster.StopNode(followerID)
		cluster.StartNode(followerID)
		for ctx := cluster.NewContext(); ; require.NoError(t, ctx.Err()) {
			if _, err := service.KeepAlive(ctx, &apiv1.KeepAliveRequest{}); err == nil {
				break
			}
		}
		answeredAt := time.Now()
		cluster.WaitUntil("the ledger's time has passed the follower's offset", func() bool {
			return cluster.GetStatus().TimeMs > answeredAt.Add(offset+time.Second).UnixMilli()
		})
		for _, record := range listSightings(t, cluster) {
			require.LessOrEqual(t, record.Sightings.TimeMs, answeredAt.UnixMilli(), "a sighting is dated after the last keepalive")
		}
	}
}

func TestWrongClockOfANodeWithoutAMajorityMovesNoSighting(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		offset   time.Duration
		restarts bool
	}{"restart ahead": {5 * time.Second, true}, "restart behind": {-5 * time.Second, true}, "step ahead": {5 * time.Second, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var offsets [4]atomic.Int64
			cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3, EpochLength: 20 * time.Second, AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
				config.Now = func() time.Time { return time.Now().Add(time.Duration(offsets[id].Load())) }
				config.SnapshotIntervalBytes = 1 // Without its peers, a restarted node knows only the relays of its snapshot.
			}})
			relay := cluster.AddRelay("127.0.0.1:1", 1000)
			cluster.Launch()
			launchedAt := time.Now()
			cluster.WaitUntil("further rounds have caused a snapshot", func() bool { return cluster.GetStatus().TimeMs > launchedAt.Add(2*time.Second).UnixMilli() })
			cluster.StopNode(2)
			cluster.StopNode(3)
			time.Sleep(4 * time.Second) // The peers' clocks expire.
			offsets[1].Store(int64(test.offset))
			if test.restarts {
				cluster.StopNode(1)
				cluster.StartNode(1)
			}
			time.Sleep(time.Second) // The node reads its clock.
			sentAt := time.Now()
			_, err := newKeepAliveService(t, relay.NodeKey, cluster.GetMember(1)).KeepAlive(cluster.NewContext(), &apiv1.KeepAliveRequest{})
			require.Error(t, err)
			answeredAt := time.Now()
			time.Sleep(3 * time.Second) // The report must not have the slot in which the peers return.
			cluster.StartNode(2)
			cluster.StartNode(3)
			var sightings []history.Record
			cluster.WaitUntil("node 1 reports the relay", func() bool {
				sightings = listSightings(t, cluster)
				return len(sightings) > 0
			})
			require.WithinRange(t, time.UnixMilli(sightings[0].Sightings.TimeMs), sentAt.Add(-2*time.Second), answeredAt.Add(time.Second))
		})
	}
}

// A node that answered first and reported at the slot's end would lose the keepalive in a restart.
func TestKeepaliveAfterAMissedSightingIsReportedBeforeItsAnswer(t *testing.T) {
	t.Parallel()
	const slotLength = 2 * time.Second
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 1, EpochLength: 60 * slotLength})
	cluster.Launch()
	relayClient := cluster.NewClient(cluster.AddRelay("127.0.0.1:1", 1000).NodeKey)
	require.NoError(t, relayClient.KeepAlive(cluster.NewContext()))
	first := listSightings(t, cluster)
	dueAt := time.UnixMilli(first[len(first)-1].Sightings.TimeMs).Add(slotLength * 26 / 10)
	cluster.WaitUntil("the next slot's sighting is missed", func() bool { return time.Now().After(dueAt) })
	require.NoError(t, relayClient.KeepAlive(cluster.NewContext()))
	require.Greater(t, len(listSightings(t, cluster)), len(first))
}
