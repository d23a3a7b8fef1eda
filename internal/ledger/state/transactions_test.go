package state_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestRejectedTransactionChangesNothingButItsFee(t *testing.T) {
	network := launchNetwork(t, 6, largeStake, newOrder("quotes", 5, 500, 5000))
	create := func(orders ...*apiv1.StreamOrder) *apiv1.CreateStreams { return &apiv1.CreateStreams{Streams: orders} }
	unknownSignerKey, valid := unknownSigner.Public().Bytes(), newOrder("new", 5, 1, 1)
	stolenJoin := network.NewJoin(largeStake)
	scriptJoin := network.NewJoin(largeStake)
	scriptJoin.WebsocketUrl = "javascript:alert(1)"
	paddedOrder := newOrder("padded", 5, 1, 1)
	paddedOrder.Settings.ProtoReflect().SetUnknown([]byte{0xf8, 0x01, 0x01})

	for _, test := range []struct {
		signer identity.PrivateKey
		action transaction.Action
		code   apiv1.RejectionCode
		reason string
	}{
		{unknownSigner, &apiv1.Transfer{RecipientKey: unknownSignerKey, RecipientChecked: true, Amount: 1}, transaction.FeeUnpaid, "has balance 0, needs a fee of 1"},
		{admin, &apiv1.Transfer{RecipientKey: unknownSignerKey, RecipientChecked: true}, transaction.Malformed, "amount is 0"},
		{admin, &apiv1.Transfer{RecipientKey: []byte{1}, Amount: 1}, transaction.Malformed, "recipient_key"},
		{admin, &apiv1.LaunchNetwork{LaunchTimeMs: math.MaxInt64}, transaction.WrongState, "already set"},
		{sponsor, &apiv1.AdmitSponsor{SponsorKey: unknownSignerKey, Name: "x"}, transaction.Unauthorized, "not the admin key"},
		{admin, &apiv1.AdmitSponsor{SponsorKey: unknownSignerKey, Name: "a\x1b[2J"}, transaction.Malformed, "control character"},
		{admin, &apiv1.AdmitSponsor{SponsorKey: service.Public().Bytes(), Name: "sponsor"}, transaction.Conflict, "belongs to sponsor 1"},
		{admin, &apiv1.ChangeLedgerMembers{RemoveId: 1}, transaction.Malformed, "has 0 members"},
		{admin, &apiv1.ChangeLedgerMembers{RemoveId: 9}, transaction.NotFound, "remove_id 9"},
		{admin, &apiv1.ChangeLedgerMembers{Add: genesis.NewMember(1, unknownSigner, "a:1", "a:2")}, transaction.Conflict, "never reused"},
		{sponsor, &apiv1.SponsorServices{ServiceKey: unknownSignerKey, IssuerAddresses: []string{"host"}}, transaction.Malformed, "host:port"},
		{service, create(valid), transaction.Unauthorized, "not an admitted sponsor"},
		{sponsor, create(valid, newOrder("quotes", 6, 500, 5000)), transaction.Conflict, "different settings"},
		{sponsor, create(valid, valid), transaction.Malformed, "listed twice"},
		{sponsor, create(valid, newOrder("wide", 65, 1, 1)), transaction.Malformed, "relay_count is 65"},
		{sponsor, create(paddedOrder), transaction.Malformed, "unknown fields"},
		{sponsor, create(valid, newOrder("rich", 5, 1, math.MaxUint64)), transaction.InsufficientFunds, "sum of total_funding"},
		{sponsor, create(valid, newOrder("rich", 5, 1, statetest.InitialBalance)), transaction.InsufficientFunds, "has balance"},
		{sponsor, create(make([]*apiv1.StreamOrder, state.MaxBatchSize+1)...), transaction.LimitExceeded, "limit is 1000"},
		{sponsor, &apiv1.TopUpStream{StreamId: 2, Amount: 1}, transaction.NotFound, "stream 2"},
		{service, &apiv1.CloseStream{StreamId: 1}, transaction.Unauthorized, "not an admitted sponsor"},
		{sponsor, &apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{9}}, transaction.Unauthorized, "not the publisher"},
		{publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{1, 2}, MessagesPerEpoch: []uint64{9, 9}}, transaction.NotFound, "stream 2"},
		{service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: 1}}}, transaction.Malformed, "expected 5"},
		{admin, stolenJoin, transaction.BadSignature, "node_signature"},
		{owner, scriptJoin, transaction.Malformed, "websocket_url"},
		{owner, network.NewJoin(999), transaction.Malformed, "min_stake is 1000"},
		{statetest.DeriveNodeKey(1), &apiv1.LeaveRelay{RelayId: 1}, transaction.Unauthorized, "not the owner"},
		{statetest.DeriveNodeKey(2), &apiv1.SetMaintenance{RelayId: 1, Enabled: true}, transaction.Unauthorized, "not the owner"},
		{owner, &apiv1.WithdrawStake{RelayId: 1}, transaction.WrongState, "RELAY_STATUS_ACTIVE"},
		{owner, &apiv1.FlagRelay{AccusedId: 1}, transaction.Unauthorized, "not a relay's node key"},
		{statetest.DeriveNodeKey(1), &apiv1.CastVote{CaseId: 7, Finding: apiv1.Finding_FINDING_GUILTY}, transaction.NotFound, "7"},
		{sponsor, newSentinelRecord(1), transaction.Unauthorized, "not a sponsor's service key"},
	} {
		before := encodeRecords(network, test.signer)
		outcome := network.ApplyTransaction(test.signer.Public(), network.NewBody(test.action))
		assert.Equal(t, test.code, outcome.Result.RejectionCode, test.reason)
		assert.Contains(t, outcome.Result.RejectionReason, test.reason)
		assert.Equal(t, test.code == transaction.FeeUnpaid || test.reason == "unknown fields", outcome.Unchanged, test.reason)
		assert.Zero(t, outcome.Changes, test.reason)
		for _, event := range outcome.Events {
			require.Len(t, event.GetMoneyMoved().GetMovements(), 1, test.reason)
			assert.Equal(t, apiv1.MovementKind_MOVEMENT_KIND_TRANSACTION_FEE, event.GetMoneyMoved().Movements[0].Kind, test.reason)
		}
		require.Equal(t, before, encodeRecords(network, test.signer), test.reason)
	}
}

func TestRequestIsAppliedAtMostOnce(t *testing.T) {
	network := statetest.NewNetwork(t, epochLength)
	body := network.NewBody(&apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), RecipientChecked: true, Amount: statetest.InitialBalance})
	apply := func(body *apiv1.TransactionBody) state.Outcome { return network.ApplyTransaction(admin.Public(), body) }
	require.Zero(t, apply(body).Result.RejectionCode)

	hash := network.GetHash()
	repeat := apply(body)
	require.True(t, repeat.Unchanged)
	require.Zero(t, repeat.Result.RejectionCode, "the retry must succeed although the balance is spent")
	require.Equal(t, hash, network.GetHash())

	require.NotNil(t, network.GetRepeatResult(transaction.NewChecked(admin.Public(), body)))
	conflicting := body.CloneVT()
	conflicting.GetTransfer().Amount = 1
	require.Equal(t, transaction.Conflict, apply(conflicting).Result.RejectionCode)

	network.MustSubmit(sponsor, &apiv1.Transfer{RecipientKey: admin.Public().Bytes(), Amount: statetest.InitialBalance - 1})
	network.MustSubmit(owner, &apiv1.Transfer{RecipientKey: admin.Public().Bytes(), Amount: 1})
	resigned := body.CloneVT()
	resigned.ExpiresAtMs += 60_000
	require.Nil(t, network.GetRepeatResult(transaction.NewChecked(admin.Public(), resigned)))
	require.Zero(t, apply(resigned).Result.RejectionCode)
	network.AdvanceTime(transaction.DefaultLifetime + 30*time.Second)
	require.True(t, apply(resigned).Unchanged, "the later expiry must keep the request in the window")

	network.AdvanceTime(time.Minute)
	require.Nil(t, network.GetRepeatResult(transaction.NewChecked(admin.Public(), body)))
	require.Equal(t, transaction.Expired, apply(resigned).Result.RejectionCode)
	require.EqualValues(t, statetest.InitialBalance, network.GetBalance(unknownSigner.Public()))
}

func TestRejectionIsFinal(t *testing.T) {
	network := statetest.NewNetwork(t, epochLength)
	body := network.NewBody(&apiv1.Transfer{RecipientKey: admin.Public().Bytes(), Amount: 5})
	network.MustSubmit(admin, &apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), RecipientChecked: true, Amount: 1})
	require.Equal(t, transaction.InsufficientFunds, network.ApplyTransaction(unknownSigner.Public(), body).Result.RejectionCode)
	network.MustSubmit(admin, &apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), RecipientChecked: true, Amount: 6})
	require.Equal(t, transaction.InsufficientFunds, network.ApplyTransaction(unknownSigner.Public(), body).Result.RejectionCode)
}

func TestCreateStreamsIsRepeatable(t *testing.T) {
	network := launchNetwork(t, 5, largeStake, newOrder("quotes", 5, 500, 5000))
	network.AdvanceEpochs(1)
	require.Equal(t, []uint64{2, 1}, network.CreateStreams(newOrder("scores", 5, 10, 100), newOrder("quotes", 5, 500, 5000)))
	require.EqualValues(t, 4500, network.GetStream(1).Deposit, "spent pay must not be refilled")
	network.CreateStreams(newOrder("quotes", 5, 500, 6000))
	require.EqualValues(t, statetest.InitialBalance-6100, network.GetBalance(sponsor.Public()))
}

func TestChangeLedgerMembers(t *testing.T) {
	network := statetest.NewNetwork(t, epochLength)
	change := &apiv1.ChangeLedgerMembers{Add: genesis.NewMember(2, unknownSigner, "a:1", "a:2"), RemoveId: 1}
	transaction.ApproveMemberChange(change, network.GetNetworkID(), statetest.DeriveKey("ledger 1"))
	require.True(t, network.ApplyTransaction(admin.Public(), network.NewBody(change)).Changes.LedgerMembers)
	require.Len(t, network.GetLedgerMembers(), 1)
	require.True(t, change.Add.EqualVT(network.GetLedgerMembers()[0]))
}

func FuzzApplyTransaction(f *testing.F) {
	seed := statetest.NewNetwork(f, epochLength)
	seed.JoinRelays(6, largeStake)
	seed.CreateStreams(newOrder("quotes", 5, 500, 5000))
	seed.Launch()
	for _, action := range []transaction.Action{
		&apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder("scores", 2, 3, 4)}}, seed.NewJoin(largeStake), newSentinelRecord(1),
		&apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: 1, SubscriberCounts: []uint32{1, 2, 3, 4, 5}}}},
	} {
		encoded, _ := seed.NewBody(action).MarshalVT()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		body := new(apiv1.TransactionBody)
		if body.UnmarshalVT(encoded) != nil {
			return
		}
		network := forkNetwork(t, seed)
		for _, signer := range []identity.PrivateKey{admin, sponsor, service, publisher, owner, statetest.DeriveNodeKey(1)} {
			network.ApplyTransaction(signer.Public(), body)
		}
		network.AdvanceRound()
		network.SealRound(network.GetNextEpochEnd())
		require.Equal(t, network.GetHash(), forkNetwork(t, network).GetHash())
	})
}
