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
	"github.com/streamjury/streamjury/internal/platform/transport"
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
	certificate, err := transport.NewCertificate(relay.NodeKey)
	require.NoError(t, err)
	service := apiv1connect.NewLedgerServiceClient(
		transport.NewHTTPClient(nil, transport.NewClientConfig(identity.PublicKey(member.NodeKey), certificate)), "https://"+member.ApiAddress)
	sendKeepAlive := func(sentAtUptimeMs int64) (response *apiv1.KeepAliveResponse, isAbsent bool) {
		cluster.WaitUntil("the node answers", func() bool {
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
