package ticket_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func TestStageOfATicketCannotBeAltered(t *testing.T) {
	key := identity.GenerateKey()
	signer, terms := ticket.Stream{ID: 1, ServiceKeys: []identity.PublicKey{key.Public()}}, ticket.NewTerms(1, key.Public(), 7, 100)
	terms.LongExpiry = 200
	chain := signer.IssueChain(key, terms)
	require.True(t, chain[len(chain)-1].BestEffort)
	for index, stage := range chain {
		_, err := signer.Authenticate(stage)
		require.NoError(t, err)
		for name, alterTicket := range map[string]func(*apiv1.Ticket){
			"limit":       func(altered *apiv1.Ticket) { altered.BatchLimit ^= 48 },
			"expiry":      func(altered *apiv1.Ticket) { altered.ExpiresAtMs++ },
			"relay":       func(altered *apiv1.Ticket) { altered.RelayId++ },
			"tag":         func(altered *apiv1.Ticket) { altered.RevocationTag++ },
			"best effort": func(altered *apiv1.Ticket) { altered.BestEffort = !altered.BestEffort },
			"next stage without its hash": func(altered *apiv1.Ticket) {
				next := chain[(index+1)%len(chain)]
				altered.EarlierStages, altered.BatchLimit, altered.ExpiresAtMs, altered.BestEffort = next.EarlierStages, next.BatchLimit, next.ExpiresAtMs, next.BestEffort
			},
		} {
			altered := stage.CloneVT()
			alterTicket(altered)
			_, err := signer.Authenticate(altered)
			require.ErrorIs(t, err, ticket.ErrInvalid, "stage %d, %s", index, name)
		}
	}
}

func TestAuditorsStageDiffersFromASubscribersOnlyInSecretValues(t *testing.T) {
	key, otherKey, stream := identity.GenerateKey(), identity.GenerateKey(), ticket.Stream{ID: 1}
	subscriber := ticket.NewTerms(1, key.Public(), 7, 100)
	auditor := subscriber
	subscriber.LongExpiry, subscriber.RevocationTag, auditor.Limits, auditor.IsUnlimited = 200, 9, auditor.Limits[:2], false
	for index, shown := range stream.IssueChain(key, auditor) {
		expected := stream.IssueChain(key, subscriber)[index]
		require.NotEqual(t, expected.NextHash, stream.IssueChain(otherKey, subscriber)[index].NextHash, "a relay can recompute the hidden stages")
		require.NotZero(t, shown.RevocationTag)
		require.Equal(t, expected.SizeVT(), shown.SizeVT())
		expected.NextHash, expected.RevocationTag, expected.Signature = shown.NextHash, shown.RevocationTag, shown.Signature
		require.True(t, expected.EqualVT(shown))
	}
}

func TestReportWithTheLongestTicketIsWithinTheSizeLimit(t *testing.T) {
	key := identity.GenerateKey()
	stream, terms := ticket.Stream{ID: math.MaxUint32, ServiceKeys: []identity.PublicKey{key.Public()}}, ticket.NewTerms(1, key.Public(), math.MaxUint32, math.MaxInt64-1)
	terms.LongExpiry = math.MaxInt64
	chain := stream.IssueChain(key, terms)
	report := &apiv1.Receipt{
		Ticket: chain[len(chain)-2], RelayId: math.MaxUint32, ReceivedCount: math.MaxUint32, MissedCount: math.MaxUint32, Head: math.MaxUint64, SignedAtMs: -1,
		SubscriptionAgeMs: -1, Unavailable: true, Websocket: true, ReportRight: stream.NewReportRight(key, chain[len(chain)-2], chain[len(chain)-1]),
	}
	stream.SignReceipt(key, report)
	_, err := stream.VerifyReceipt(report, 0)
	require.NoError(t, err)

	report.Ticket, report.Nonce, report.ReportRight = chain[len(chain)-1], make([]byte, ticket.MaxNonceSize), nil
	stream.SignReceipt(key, report)
	_, err = stream.VerifyReceipt(report, 0)
	require.NoError(t, err, "the answer to a probe")
}

func TestReportRightEndsWithItsTicket(t *testing.T) {
	issueChain := func(expiry protocol.Timestamp) (unlimited, long *apiv1.Ticket) {
		terms := ticket.NewTerms(1, subscriberKey.Public(), 2, expiry)
		terms.LongExpiry = 9000
		chain := stream.IssueChain(serviceKey, terms)
		return chain[len(chain)-2], chain[len(chain)-1]
	}
	verifyReport := func(shown *apiv1.Ticket, right *apiv1.ReportRight) error {
		report := &apiv1.Receipt{Ticket: shown, ReportRight: right}
		stream.SignReceipt(subscriberKey, report)
		_, err := stream.VerifyReceipt(report, 0)
		return err
	}
	first, long := issueChain(1000)
	renewed, _ := issueChain(2000)
	right := stream.NewReportRight(serviceKey, first, long)
	require.NoError(t, verifyReport(first, right))
	require.ErrorIs(t, verifyReport(renewed, right), ticket.ErrInvalid)
	require.ErrorIs(t, verifyReport(long, &apiv1.ReportRight{Secret: right.Secret}), ticket.ErrInvalid)
	require.ErrorIs(t, verifyReport(first, &apiv1.ReportRight{Secret: long.NextHash, LongExpiresAtMs: 9000}), ticket.ErrInvalid, "a holder without the right knows that hash")
}

// An auditor's chain has no long stage, so its hash changes with each expiry.
func TestRenewalUnderOneTokenChangesTheNextHash(t *testing.T) {
	var hashes [][]byte
	for _, expiry := range []protocol.Timestamp{1000, 2000} {
		terms := ticket.NewTerms(1, subscriberKey.Public(), 2, expiry)
		terms.LongExpiry = 9000
		hashes = append(hashes, stream.IssueChain(serviceKey, terms)[len(terms.Limits)].GetNextHash())
	}
	require.NotEqual(t, hashes[0], hashes[1])
}

func TestOnlyThePublishersProgressAdvancesASeries(t *testing.T) {
	newHeader := func(generation wire.Generation, batchNumber uint32) wire.Header {
		return wire.Header{Type: wire.TypeBatch, RunID: 1, BatchNumber: batchNumber, MessageCount: 1, FirstSequence: generation.GetFirstSequence() + protocol.Sequence(batchNumber)}
	}
	series := ticket.Series{Tickets: []*apiv1.Ticket{{BatchLimit: 48}, {BatchLimit: 192}}}
	for range 100 {
		for _, header := range []wire.Header{{}, newHeader(wire.MinGeneration, 1000), newHeader(wire.MinGeneration, 1), newHeader(wire.MinGeneration, 1023)} {
			require.False(t, series.ObserveHeader(header))
		}
	}
	require.True(t, series.ObserveHeader(newHeader(wire.MinGeneration+1, 1)))
	require.EqualValues(t, 192, series.GetTicket().GetBatchLimit())
	require.True(t, series.ObserveHeader(newHeader(wire.MinGeneration+1, 73)))
	require.Nil(t, series.GetTicket())
}
