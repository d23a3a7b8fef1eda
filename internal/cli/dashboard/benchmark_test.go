package dashboard_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// fileFlags has the first holder of every stream flag the second, until the flaggers reach their limits.
func (f *fixture) fileFlags() {
	f.waitForAssignment()
	var flags errgroup.Group
	flags.SetLimit(200)
	for page, err := range client.IteratePages(f.t.Context(), f.Client.ListStreams, &apiv1.ListStreamsRequest{}) {
		require.NoError(f.t, err)
		for _, stream := range page.Streams {
			flags.Go(func() error {
				flag := &apiv1.FlagRelay{AccusedId: stream.RelayIds[1], Charge: apiv1.Charge_CHARGE_DROPPING, Samples: &apiv1.SampleSummary{
					SampleCount: 40, MissCount: 9, Commitment: make([]byte, 32),
				}}
				_, err := f.Client.Submit(f.t.Context(), f.nodeKeys[stream.RelayIds[0]-1], transaction.NewBody(flag))
				if client.GetRejectionCode(err) != 0 {
					return nil
				}
				return err
			})
		}
	}
	require.NoError(f.t, flags.Wait())
}

// BenchmarkFlagStorm times the calls and pages that show cases while nearly every relay is accused. Run it with
// -benchtime 20x.
func BenchmarkFlagStorm(b *testing.B) {
	f := startFixture(b, scale{nodeCount: 3, relayCount: 6000, streamCount: 40_000, epochLength: 10 * time.Minute})
	f.fileFlags()
	listed, err := f.Client.ListCases(f.NewContext(), &apiv1.ListCasesRequest{Page: &apiv1.Page{Size: 1}})
	require.NoError(b, err)
	require.Greater(b, listed.TotalCount, uint32(5000))
	open := listed.Cases[0]
	fmt.Printf("%d open cases\n", listed.TotalCount)

	runTimed := func(name string, call func() error) {
		b.Run(name, func(b *testing.B) {
			var worst time.Duration
			for b.Loop() {
				b.StopTimer()
				time.Sleep(50 * time.Millisecond) // Stays under the dashboard's rate limit.
				b.StartTimer()
				startedAt := time.Now()
				require.NoError(b, call())
				worst = max(worst, time.Since(startedAt))
			}
			b.ReportMetric(worst.Seconds()*1000, "worst-ms")
		})
	}
	for name, request := range map[string]*apiv1.ListCasesRequest{
		"ListCases":            {Page: &apiv1.Page{Size: 500}},
		"ListCases of a relay": {AccusedId: open.AccusedId},
	} {
		runTimed(name, func() error { _, err := f.Client.ListCases(f.NewContext(), request); return err })
	}
	runTimed("GetCase", func() error { _, err := f.Client.GetCase(f.NewContext(), protocol.CaseID(open.Id)); return err })
	for _, path := range []string{"/", "/cases", "/cases?status=voting", fmt.Sprint("/cases/", open.Id), fmt.Sprint("/relays/", open.AccusedId)} {
		runTimed(path, func() error {
			if status, _ := fetchPage(b, http.MethodGet, f.url+path); status != http.StatusOK {
				return fmt.Errorf("status is %d, expected 200", status)
			}
			return nil
		})
	}
}
