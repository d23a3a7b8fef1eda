package auditnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

func TestSentinelTakesOnlyGenuineReportsFromTheStreamsRelays(t *testing.T) {
	serviceKey, subscriberKey, forwarder, now := identity.GenerateKey(), identity.GenerateKey(), identity.PublicKey{1}, time.UnixMilli(1_000_000)
	route := &apiv1.StreamRoute{StreamId: 5, ServiceKey: serviceKey.Public().Bytes(), Relays: []*apiv1.RelayEndpoint{{RelayId: 7}, {RelayId: 8, NodeKey: forwarder[:]}}}
	snapshot := &view.Snapshot{Parameters: &apiv1.Parameters{EpochMs: 600_000}, Routes: map[protocol.StreamID]*apiv1.StreamRoute{5: route}}
	acceptedCount := 0
	service := newReportService(protocol.NetworkID{}, func() *view.Snapshot { return snapshot }, func() time.Time { return now },
		&standby{canDial: func() bool { return true }}, func(*apiv1.Receipt) { acceptedCount++ })
	service.startedAt = time.Time{}
	stream := ticket.NewStream(protocol.NetworkID{}, route)
	newReport := func(alter func(*apiv1.Receipt)) *apiv1.Receipt {
		report := &apiv1.Receipt{
			Ticket: stream.Issue(serviceKey, 0, subscriberKey.Public(), 2_000_000), RelayId: 7, MissedCount: 1, SignedAtMs: now.UnixMilli(),
		}
		report.ReportRight = stream.NewReportRight(serviceKey, report.Ticket, nil)
		alter(report)
		stream.SignReceipt(subscriberKey, report)
		return report
	}
	for expected, alter := range map[string]func(*apiv1.Receipt){
		"not a relay of stream 6": func(r *apiv1.Receipt) { r.Ticket.StreamId = 6 },
		"not the subscriber's":    func(r *apiv1.Receipt) { r.RelayId = 8 },
		"reports no loss":         func(r *apiv1.Receipt) { r.MissedCount = 0 },
		"no loss at relay 7":      func(r *apiv1.Receipt) { r.Nonce, r.ReportRight = []byte{1}, nil },
		"was signed":              func(r *apiv1.Receipt) { r.SignedAtMs = 0 },
		"no report right":         func(r *apiv1.Receipt) { r.ReportRight = nil },
	} {
		require.ErrorContains(t, service.acceptReport(t.Context(), forwarder, newReport(alter)), expected)
	}
	genuine := newReport(func(*apiv1.Receipt) {})
	require.ErrorContains(t, service.acceptReport(t.Context(), identity.PublicKey{2}, genuine), "not a relay")
	require.Zero(t, acceptedCount)
	for range 10 * reportsPerSecond {
		_ = service.acceptReport(t.Context(), forwarder, genuine)
	}
	require.Equal(t, 2*reportsPerSecond-1, acceptedCount)
}

func TestOnlyTwoBackupsPassOnAReport(t *testing.T) {
	route := &apiv1.StreamRoute{Relays: []*apiv1.RelayEndpoint{{RelayId: 1}, {}, {RelayId: 2}, {RelayId: 3}, {RelayId: 4}}}
	for slot := range uint64(50) {
		report := &apiv1.Receipt{Ticket: &apiv1.Ticket{Slot: slot}}
		recipients := slices.DeleteFunc([]uint32{1, 2, 3, 4, 5}, func(relay uint32) bool { return !isRecipient(route, report, relay) })
		require.Len(t, recipients, 2)
		require.NotContains(t, recipients, ticket.GetPrimaryRelay(route, protocol.Slot(slot)).GetRelayId())
	}
}
