package node_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// BenchmarkSponsorDaemonAtTenfoldScale reads 400,000 streams of 12 relays from three nodes, as a sponsor's daemon does.
func BenchmarkSponsorDaemonAtTenfoldScale(b *testing.B) {
	const streamCount, streamsPerTransaction, relayCount, issuerCount = 400_000, 500, 600, 20
	cluster := ledgertest.Start(b, ledgertest.Config{NodeCount: 3, EpochLength: 10 * time.Minute})
	var issuerAddresses []string
	for index := range issuerCount {
		issuerAddresses = append(issuerAddresses, fmt.Sprintf("issuer%02d.invalid:7500", index))
	}
	sponsor := cluster.AddSponsor("acme", issuerAddresses...)
	for index := range relayCount {
		cluster.AddRelay(fmt.Sprintf("relay%05d.invalid:7400", index), 1_000_000)
	}
	for firstIndex := 0; firstIndex < streamCount; firstIndex += streamsPerTransaction {
		creation := new(apiv1.CreateStreams)
		for index := range streamsPerTransaction {
			creation.Streams = append(creation.Streams, &apiv1.StreamOrder{TotalFunding: 1, Settings: &apiv1.StreamSettings{
				Name: fmt.Sprint("stream-", firstIndex+index), PublisherKey: sponsor.Key.Public().Bytes(), RelayCount: 12, PayPerEpoch: 1, DeadlineMs: 5000,
			}})
		}
		cluster.Submit(sponsor.Key, transaction.NewBody(creation))
	}
	cluster.WaitUntil("the last stream has relays", func() bool {
		route, err := cluster.Client.GetStreamRoute(b.Context(), streamCount)
		return err == nil && route.Relays[0].RelayId != 0
	})
	ledger, filter := cluster.NewClient(sponsor.ServiceKey), view.NewSponsorFilter(sponsor.Key.Public())
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			listedCount := 0
			request := &apiv1.ListStreamsRequest{SponsorId: 1, Status: apiv1.StreamStatus_STREAM_STATUS_OPEN, Page: &apiv1.Page{Size: rpc.MaxPageSize}}
			for page, err := range client.IteratePages(b.Context(), ledger.ListStreams, request) {
				require.NoError(b, err)
				listedCount += len(page.Streams)
			}
			require.Equal(b, streamCount, listedCount)
		}
	})
	b.Run("first view", func(b *testing.B) {
		var first *apiv1.WatchUpdate
		for b.Loop() {
			require.ErrorIs(b, ledger.Watch(b.Context(), &apiv1.WatchRequest{Filter: filter}, func(update *apiv1.WatchUpdate) error {
				first = update
				return io.EOF
			}), io.EOF)
		}
		require.Len(b, first.Routes, streamCount)
		b.ReportMetric(float64(first.SizeVT())/1e6, "expanded-MB")
		new(rpc.RouteCompactor).CompactRoutes(first)
		b.ReportMetric(float64(first.SizeVT())/1e6, "sent-MB")
	})
}
