package auditnode

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

const testEpochLength = 600 * time.Second

// sentinelGroup is one relay and three sentinels that call one another directly.
type sentinelGroup struct {
	serviceKey identity.PrivateKey
	snapshot   *view.Snapshot
	relay      *reportForwarder
	services   [3]*reportService

	isDown, isCutFromLedger, isCutFromRelay, lacksProxy [3]bool
	reportCounts                                        [3]int
}

func newSentinelGroup() *sentinelGroup {
	group, relayKey := &sentinelGroup{serviceKey: identity.GenerateKey()}, identity.PublicKey{1}
	services := &apiv1.SponsorServices{ServiceKey: group.serviceKey.Public().Bytes(), SentinelAddresses: []string{"a:1", "b:1", "c:1"}}
	group.snapshot = &view.Snapshot{
		Parameters: &apiv1.Parameters{EpochMs: testEpochLength.Milliseconds()}, Sponsors: map[protocol.SponsorID]*apiv1.Sponsor{1: {Id: 1, Services: services}},
		Routes: map[protocol.StreamID]*apiv1.StreamRoute{
			5: {StreamId: 5, SponsorId: 1, ServiceKey: services.ServiceKey, Relays: []*apiv1.RelayEndpoint{{RelayId: 7}, {RelayId: 8, NodeKey: relayKey[:]}}},
		},
	}
	newForwarder := func(caller identity.PublicKey) *reportForwarder {
		return newReportForwarder(testEpochLength, func(ctx context.Context, _ identity.PublicKey, address string, report *apiv1.Receipt) error {
			index := slices.Index(services.SentinelAddresses, address)
			if group.isDown[index] || caller == relayKey && group.isCutFromRelay[index] {
				<-ctx.Done()
				return ctx.Err()
			}
			return errors.Join(group.services[index].acceptReport(ctx, caller, report), ctx.Err())
		})
	}
	group.relay = newForwarder(relayKey)
	for index := range group.services {
		precedence := &standby{index: index, isLedgerConnected: func() bool { return !group.isCutFromLedger[index] }, canDial: func() bool { return !group.lacksProxy[index] },
			forwarder: newForwarder(group.serviceKey.Public())}
		group.services[index] = newReportService(protocol.NetworkID{}, func() *view.Snapshot { return group.snapshot }, time.Now, precedence,
			func(*apiv1.Receipt) { group.reportCounts[index]++ })
	}
	return group
}

func (g *sentinelGroup) newReport() *apiv1.Receipt {
	stream, subscriberKey, expiry := ticket.NewStream(protocol.NetworkID{}, g.snapshot.Routes[5]), identity.GenerateKey(), time.Now().Add(time.Hour)
	report := &apiv1.Receipt{
		Ticket: stream.Issue(g.serviceKey, 0, subscriberKey.Public(), protocol.NewTimestamp(expiry)), RelayId: 7, MissedCount: 1,
		SignedAtMs: time.Now().UnixMilli(),
	}
	report.ReportRight = stream.NewReportRight(g.serviceKey, report.Ticket, nil)
	stream.SignReceipt(subscriberKey, report)
	return report
}

func TestOneSentinelGetsEachReport(t *testing.T) {
	for name, c := range map[string]struct {
		isDown, isCutFromLedger, isCutFromRelay, lacksProxy [3]bool
		expectedCounts                                      [3]int
	}{
		"no fault":                 {expectedCounts: [3]int{1, 0, 0}},
		"first is down":            {isDown: [3]bool{true}, expectedCounts: [3]int{0, 1, 0}},
		"first lacks its proxy":    {lacksProxy: [3]bool{true}, expectedCounts: [3]int{0, 1, 0}},
		"all lack their proxies":   {lacksProxy: [3]bool{true, true, true}},
		"two are down":             {isDown: [3]bool{true, true}, expectedCounts: [3]int{0, 0, 1}},
		"first is cut from relay":  {isCutFromRelay: [3]bool{true}, expectedCounts: [3]int{1, 0, 0}},
		"first is cut from ledger": {isCutFromLedger: [3]bool{true}, expectedCounts: [3]int{0, 1, 0}},
		"the whole ledger is down": {isCutFromLedger: [3]bool{true, true, true}, expectedCounts: [3]int{1, 0, 0}},
		"every sentinel is down":   {isDown: [3]bool{true, true, true}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group := newSentinelGroup()
				group.isDown, group.isCutFromLedger, group.isCutFromRelay, group.lacksProxy = c.isDown, c.isCutFromLedger, c.isCutFromRelay, c.lacksProxy
				group.relay.forwardReport(t.Context(), group.snapshot, group.newReport())
				require.Equal(t, c.expectedCounts, group.reportCounts)

				group.isDown, group.isCutFromLedger, group.isCutFromRelay, group.reportCounts = [3]bool{}, [3]bool{}, [3]bool{}, [3]int{}
				group.lacksProxy = [3]bool{}
				time.Sleep(group.relay.retryInterval)
				group.relay.forwardReport(t.Context(), group.snapshot, group.newReport())
				require.Equal(t, [3]int{1, 0, 0}, group.reportCounts, "after the fault")
			})
		})
	}
}

func TestRelayCannotActivateAStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newSentinelGroup()
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, group.services[1].acceptReport(t.Context(), identity.PublicKey{1}, group.newReport()))
		require.NoError(t, group.services[2].acceptReport(canceled, identity.PublicKey{1}, group.newReport()))
		require.Equal(t, [3]int{2, 0, 0}, group.reportCounts)
	})
}

func TestEachRelayHasOneSentinel(t *testing.T) {
	for name, c := range map[string]struct {
		relayCount, streamCount int
		isDown                  [3]bool
		// The sentinels' counts of the report about relay 7, and of the candidates among relays 7 and 8.
		expectedReports, expectedCandidates [3]int
	}{
		"small network":       {relayCount: relaysPerShard, streamCount: 4000, expectedReports: [3]int{1, 0, 0}, expectedCandidates: [3]int{2, 0, 0}},
		"small sponsor":       {relayCount: 6000, streamCount: 100, expectedReports: [3]int{1, 0, 0}, expectedCandidates: [3]int{2, 0, 0}},
		"two shards":          {relayCount: 2000, streamCount: 4000, expectedReports: [3]int{0, 1, 0}, expectedCandidates: [3]int{1, 1, 0}},
		"failover to standby": {relayCount: 2000, streamCount: 4000, isDown: [3]bool{1: true}, expectedReports: [3]int{0, 0, 1}, expectedCandidates: [3]int{1, 0, 1}},
		"failover to a shard": {relayCount: 6000, streamCount: 4000, isDown: [3]bool{1: true}, expectedReports: [3]int{0, 0, 1}, expectedCandidates: [3]int{0, 0, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group := newSentinelGroup()
				group.isDown, group.snapshot.Status = c.isDown, &apiv1.NetworkStatus{ActiveRelayCount: uint32(c.relayCount)}
				for index := range c.streamCount {
					group.snapshot.Routes[protocol.StreamID(6+index)] = new(apiv1.StreamRoute)
				}
				group.relay.forwardReport(t.Context(), group.snapshot, group.newReport())
				require.Equal(t, c.expectedReports, group.reportCounts)
				for index, service := range group.services {
					if !c.isDown[index] {
						require.Len(t, service.standby.listRelays(t.Context(), group.snapshot), c.expectedCandidates[index], "sentinel %d", index)
					}
				}
			})
		})
	}
}
