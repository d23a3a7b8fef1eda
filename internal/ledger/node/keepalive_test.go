package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/test/robustness/history"
)

func TestMajorityOfNodesReportsAKeepaliveWithItsDate(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 5})
	relayClient := cluster.NewClient(cluster.AddRelay("127.0.0.1:1", 1000).NodeKey)
	start := cluster.GetStatus()
	cluster.WaitUntil("three nodes have reported the relay", func() bool {
		require.NoError(t, relayClient.KeepAlive(cluster.NewContext()))
		var export bytes.Buffer
		require.NoError(t, cluster.Client.Export(cluster.NewContext(), &export))
		records, err := history.ParseExport(export.Bytes())
		require.NoError(t, err)
		memberIDs := map[uint64]bool{}
		for _, record := range records {
			if date := record.Presence.GetDate(); date.GetSealedRound() > start.SealedRound {
				require.Greater(t, date.MinTimeMs, start.TimeMs)
				require.GreaterOrEqual(t, date.MaxTimeMs, date.MinTimeMs)
				memberIDs[record.Presence.MemberId] = true
			}
		}
		return len(memberIDs) >= 3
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
