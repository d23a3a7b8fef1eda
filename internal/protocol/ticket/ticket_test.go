package ticket_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

var (
	serviceKey    = identity.NewKeyFromSeed([32]byte{1})
	subscriberKey = identity.NewKeyFromSeed([32]byte{2})
	otherKey      = identity.NewKeyFromSeed([32]byte{3})
	network       = protocol.NetworkID{4}
	route         = &apiv1.StreamRoute{StreamId: 5, SponsorId: 1, Name: "free/news", ServiceKey: serviceKey.Public().Bytes()}
	stream        = ticket.NewStream(network, route)
)

func newReport() *apiv1.Receipt {
	report := &apiv1.Receipt{Ticket: stream.Issue(serviceKey, 6, subscriberKey.Public(), 1000), RelayId: 7}
	report.ReportRight = stream.NewReportRight(serviceKey, report.Ticket, nil)
	stream.SignReceipt(subscriberKey, report)
	return report
}

func TestTicketAndReportRightExpire(t *testing.T) {
	subscriber, err := stream.Verify(newReport().GetTicket(), 999)
	require.NoError(t, err)
	require.Equal(t, subscriberKey.Public(), subscriber)
	_, err = stream.Verify(newReport().GetTicket(), 1000)
	require.ErrorIs(t, err, ticket.ErrExpired)
	_, err = stream.VerifyReceipt(newReport(), 1000)
	require.ErrorIs(t, err, ticket.ErrExpired)
}

func TestTicketDoesNotAdmitToAnotherStreamOfTheSameID(t *testing.T) {
	reused := route.CloneVT()
	reused.Name = "premium"
	_, err := ticket.NewStream(network, reused).Verify(newReport().GetTicket(), 0)
	require.ErrorIs(t, err, ticket.ErrInvalid)
}

func TestReceiptSignaturesCoverEveryField(t *testing.T) {
	_, err := stream.VerifyReceipt(newReport(), 0)
	require.NoError(t, err)
	for field, alter := range map[string]func(*apiv1.Receipt){
		"ticket":         func(r *apiv1.Receipt) { r.Ticket = nil },
		"stream":         func(r *apiv1.Receipt) { r.Ticket.StreamId++ },
		"slot":           func(r *apiv1.Receipt) { r.Ticket.Slot++ },
		"expiry":         func(r *apiv1.Receipt) { r.Ticket.ExpiresAtMs++ },
		"subscriber key": func(r *apiv1.Receipt) { r.Ticket.SubscriberKey = otherKey.Public().Bytes() },
		"relay":          func(r *apiv1.Receipt) { r.RelayId++ },
		"nonce":          func(r *apiv1.Receipt) { r.Nonce = []byte{1} },
		"received":       func(r *apiv1.Receipt) { r.ReceivedCount++ },
		"missed":         func(r *apiv1.Receipt) { r.MissedCount++ },
		"head":           func(r *apiv1.Receipt) { r.Head++ },
		"time":           func(r *apiv1.Receipt) { r.SignedAtMs++ },
		"age":            func(r *apiv1.Receipt) { r.SubscriptionAgeMs++ },
		"unavailable":    func(r *apiv1.Receipt) { r.Unavailable = true },
		"websocket":      func(r *apiv1.Receipt) { r.Websocket = true },
		"right":          func(r *apiv1.Receipt) { r.ReportRight = nil },
		"right's expiry": func(r *apiv1.Receipt) { r.ReportRight.LongExpiresAtMs++ },
		"padding":        func(r *apiv1.Receipt) { r.ProtoReflect().SetUnknown(make([]byte, 400)) },
		"signer":         func(r *apiv1.Receipt) { stream.SignReceipt(otherKey, r) },
	} {
		report := newReport()
		alter(report)
		_, err := stream.VerifyReceipt(report, 0)
		require.ErrorIs(t, err, ticket.ErrInvalid, field)
	}
}

func TestWithholdingReceiptCoversEveryField(t *testing.T) {
	genuine := &apiv1.WithholdingReceipt{Ticket: newReport().Ticket, RelayId: 7, Epoch: 8, DurationMs: 9, LossMillionths: 10}
	stream.SignWithholdingReceipt(subscriberKey, genuine)
	_, err := stream.VerifyWithholdingReceipt(genuine)
	require.NoError(t, err)
	for field, alter := range map[string]func(*apiv1.WithholdingReceipt){
		"slot":        func(r *apiv1.WithholdingReceipt) { r.Ticket.Slot++ },
		"relay":       func(r *apiv1.WithholdingReceipt) { r.RelayId++ },
		"epoch":       func(r *apiv1.WithholdingReceipt) { r.Epoch++ },
		"duration":    func(r *apiv1.WithholdingReceipt) { r.DurationMs++ },
		"loss":        func(r *apiv1.WithholdingReceipt) { r.LossMillionths++ },
		"outage":      func(r *apiv1.WithholdingReceipt) { r.OutageMillionths++ },
		"outage time": func(r *apiv1.WithholdingReceipt) { r.OutageMs++ },
		"probability": func(r *apiv1.WithholdingReceipt) { r.MinReceiptMillionths++ },
		"messages":    func(r *apiv1.WithholdingReceipt) { r.LostMessageCount++ },
		"more than all batches": func(r *apiv1.WithholdingReceipt) {
			r.OutageMillionths = ticket.Million
			stream.SignWithholdingReceipt(subscriberKey, r)
		},
	} {
		receipt := genuine.CloneVT()
		alter(receipt)
		_, err := stream.VerifyWithholdingReceipt(receipt)
		require.ErrorIs(t, err, ticket.ErrInvalid, field)
	}
}

func TestReceiptIsSentWithTheProbabilityOfItsClaim(t *testing.T) {
	loss := ticket.EpochLoss{TotalCount: 100, LossCount: 2, OutageCount: 5}
	for minMillionths, probability := range map[uint32]float64{1: 0.25, 300_000: 0.3} {
		require.InDelta(t, probability, ticket.GetReceiptProbability(loss.DrawReceipt(minMillionths, probability-1e-6)), 1e-9)
		require.Nil(t, loss.DrawReceipt(minMillionths, probability))
	}
	require.Nil(t, ticket.EpochLoss{TotalCount: 100, LossCount: 100}.DrawReceipt(0, 0), "a free account")
}

func TestProofIsValidOnOneConnectionToOneRelay(t *testing.T) {
	relay, binding := otherKey.Public(), []byte("binding")
	proof := ticket.SignProof(subscriberKey, network, relay, binding)
	require.NoError(t, ticket.VerifyProof(proof, subscriberKey.Public(), network, relay, binding))
	require.ErrorIs(t, ticket.VerifyProof(proof, subscriberKey.Public(), network, relay, []byte("other")), ticket.ErrInvalid)
	require.ErrorIs(t, ticket.VerifyProof(proof, subscriberKey.Public(), network, serviceKey.Public(), binding), ticket.ErrInvalid)
}

func FuzzVerifyReceipt(f *testing.F) {
	genuine, err := newReport().MarshalVT()
	require.NoError(f, err)
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, input []byte) {
		receipt := new(apiv1.Receipt)
		if receipt.UnmarshalVT(input) != nil {
			return
		}
		if _, err := stream.VerifyReceipt(receipt, 0); err == nil {
			require.Equal(t, newReport().GetSignature(), receipt.GetSignature())
		}
	})
}

func FuzzVerifyEndorsement(f *testing.F) {
	f.Add(ticket.EndorseServiceKey(otherKey, network, serviceKey.Public(), 7))
	f.Fuzz(func(t *testing.T, input []byte) {
		if serial, err := ticket.VerifyEndorsement(input, otherKey.Public(), serviceKey.Public()); err == nil {
			require.EqualValues(t, 7, serial)
		}
	})
}
