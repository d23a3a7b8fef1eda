package formats_test

import (
	"encoding/hex"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// Each value is an encoded protobuf message, or a signature, in hexadecimal.
func TestTicketsMatchVersion3Vectors(t *testing.T) {
	const path = "testdata/ticket-v3.json"
	serviceKey, subscriberKey, sponsorKey := identity.NewKeyFromSeed([32]byte{1}), identity.NewKeyFromSeed([32]byte{2}), identity.NewKeyFromSeed([32]byte{3})
	network, route := protocol.NetworkID{4}, &apiv1.StreamRoute{SponsorId: 5, StreamId: 6, Name: "quotes", ServiceKey: serviceKey.Public().Bytes()}
	route.SponsorKey, route.ServiceKeyEndorsement = sponsorKey.Public().Bytes(), ticket.EndorseServiceKey(sponsorKey, network, serviceKey.Public(), 7)
	stream := ticket.NewStream(network, route)
	terms := ticket.NewTerms(8, subscriberKey.Public(), 17, 9)
	terms.LongExpiry = 26
	chain := stream.IssueChain(serviceKey, terms)
	unlimited, held := chain[len(terms.Limits)], chain[len(terms.Limits)+1]
	report := &apiv1.Receipt{
		Ticket: unlimited, RelayId: 10, ReceivedCount: 11, MissedCount: 12, Head: 13, SignedAtMs: 14, SubscriptionAgeMs: 15, Unavailable: true, Websocket: true,
		ReportRight: stream.NewReportRight(serviceKey, unlimited, held),
	}
	stream.SignReceipt(subscriberKey, report)
	receipt := &apiv1.WithholdingReceipt{
		Ticket: held, RelayId: 18, Epoch: 19, DurationMs: 20, LossMillionths: 21, OutageMillionths: 22, OutageMs: 23, MinReceiptMillionths: 24, LostMessageCount: 25,
	}
	stream.SignWithholdingReceipt(subscriberKey, receipt)

	seed := subscriberKey.Seed()
	vectors := object{
		"network_id": network, "subscriber_seed": hex.EncodeToString(seed[:]), "release": hex.EncodeToString(ticket.SignRelease(subscriberKey, network, held)),
	}
	for name, message := range map[string]interface{ MarshalVT() ([]byte, error) }{"route": route, "report": report, "withholding_receipt": receipt} {
		encoded, err := message.MarshalVT()
		require.NoError(t, err)
		vectors[name] = hex.EncodeToString(encoded)
	}
	actual, err := json.MarshalIndent(vectors, "", "  ")
	require.NoError(t, err)
	requireJSONFixture(t, path, actual)
}
