package node_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/verifier"
)

func TestRefusedTransactionsStayOutOfTheHistory(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{})
	recipient := identity.GenerateKey().Public()
	sign := func(signer identity.PrivateKey, expiresIn time.Duration) *apiv1.Transaction {
		body := ledgertest.NewTransfer(recipient, 1)
		body.ExpiresAtMs = time.Now().Add(expiresIn).UnixMilli()
		signed, err := cluster.Client.Sign(signer, body)
		require.NoError(t, err)
		return signed
	}
	altered := sign(cluster.AdminKey, time.Minute)
	altered.Signature[0] ^= 1
	refused := []struct {
		signed *apiv1.Transaction
		code   apiv1.RejectionCode
	}{
		{altered, transaction.BadSignature},
		{sign(identity.GenerateKey(), time.Minute), transaction.Unauthorized},
		{sign(cluster.AdminKey, -time.Hour), transaction.Expired},
		{sign(cluster.AdminKey, 2*transaction.MaxLifetime), transaction.LimitExceeded},
		{&apiv1.Transaction{Body: []byte("not protobuf"), SignerKey: recipient.Bytes()}, transaction.Malformed},
		{&apiv1.Transaction{}, transaction.Malformed},
	}
	var transactions []*apiv1.Transaction
	for _, element := range refused {
		transactions = append(transactions, element.signed)
	}
	response, err := newRawClient(cluster, 1).Submit(cluster.NewContext(), &apiv1.SubmitRequest{
		Transactions: append(transactions, sign(cluster.AdminKey, time.Minute)),
	})
	require.NoError(t, err)
	for index, element := range refused {
		require.Equal(t, element.code, response.Acknowledgements[index].Result.RejectionCode, "transaction %d", index)
		require.Zero(t, response.Acknowledgements[index].RecordIndex, "transaction %d", index)
	}
	require.NotZero(t, response.Acknowledgements[len(refused)].RecordIndex, "a valid transaction in the same batch is applied")
	require.EqualValues(t, 1, getBalance(t, cluster, recipient))
}

func TestRepeatReturnsTheFirstResultOnEveryNode(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3})
	payer, recipient := identity.GenerateKey(), identity.GenerateKey().Public()
	cluster.Fund(payer.Public(), 13)
	body := ledgertest.NewTransfer(recipient, 10)
	body.RequestId = client.DeriveRequestID("invoice 17")
	signed, err := cluster.Client.Sign(payer, body)
	require.NoError(t, err)

	var copies sync.WaitGroup
	for _, id := range cluster.GetRunningIDs() {
		direct, ctx := newDirectClient(cluster, id), cluster.NewContext()
		copies.Go(func() {
			for range 3 {
				_, err := direct.SubmitSigned(ctx, signed)
				assert.NoError(t, err)
			}
		})
	}
	copies.Wait()
	require.EqualValues(t, 10, getBalance(t, cluster, recipient))

	conflicting := ledgertest.NewTransfer(recipient, 3)
	conflicting.RequestId = body.RequestId
	_, err = cluster.Client.Submit(cluster.NewContext(), payer, conflicting)
	require.Equal(t, transaction.Conflict, client.GetRejectionCode(err))
	_, err = cluster.Client.Submit(cluster.NewContext(), payer, ledgertest.NewTransfer(recipient, 2))
	require.Equal(t, transaction.InsufficientFunds, client.GetRejectionCode(err))
}

func TestSignerFundedThroughOneNodeIsKnownToTheOthersAtOnce(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3})
	clients := []*client.Client{newDirectClient(cluster, 1), newDirectClient(cluster, 2), newDirectClient(cluster, 3)}
	payer := cluster.AdminKey
	for index := range 60 {
		next := identity.GenerateKey()
		_, err := clients[index%len(clients)].Submit(cluster.NewContext(), payer, ledgertest.NewTransfer(next.Public(), protocol.Amount(100-index)))
		require.NoError(t, err)
		payer = next
	}
}

func TestSmallAccountsShareOneRateLimitAndRepeatsAreFree(t *testing.T) {
	t.Parallel()
	small := []identity.PrivateKey{identity.GenerateKey(), identity.GenerateKey()}
	frozenAt := time.Now()
	cluster := ledgertest.Start(t, ledgertest.Config{
		Accounts: map[identity.PublicKey]protocol.Amount{small[0].Public(): 10, small[1].Public(): 10},
		AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
			config.Limits.TransactionsPerSecond = 1 // The burst is 4, and a stopped clock never refills it.
			config.Now = func() time.Time { return frozenAt }
		},
	})
	body := ledgertest.NewTransfer(cluster.AdminKey.Public(), 1)
	for range 4 {
		cluster.Submit(small[0], body)
	}
	ctx, cancel := context.WithTimeout(cluster.NewContext(), 2*time.Second)
	defer cancel()
	_, err := cluster.Client.Submit(ctx, small[1], body)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.EqualValues(t, 10, getBalance(t, cluster, small[1].Public()))

	signed, err := cluster.Client.Sign(cluster.AdminKey, body)
	require.NoError(t, err)
	for range 10 { // Anyone can copy a transaction from the history; the copies must not use up its signer's limit.
		_, err := cluster.Client.SubmitSigned(cluster.NewContext(), signed)
		require.NoError(t, err)
	}
	cluster.Submit(cluster.AdminKey, body)
}

// All 50 transfers of the batch pass the node's own check of the fee, so the state machine must refuse the unpaid ones.
func TestHistoryHoldsOnlyWhatASignerPaidFor(t *testing.T) {
	t.Parallel()
	payer := identity.GenerateKey()
	cluster := ledgertest.Start(t, ledgertest.Config{Accounts: map[identity.PublicKey]protocol.Amount{payer.Public(): 10}})
	countRecords := func() (recordCount int) {
		request := new(apiv1.SubmitRequest)
		for range 50 {
			signed, err := cluster.Client.Sign(payer, ledgertest.NewTransfer(identity.GenerateKey().Public(), 1000))
			require.NoError(t, err)
			request.Transactions = append(request.Transactions, signed)
		}
		response, err := newRawClient(cluster, 1).Submit(cluster.NewContext(), request)
		require.NoError(t, err)
		for _, acknowledgement := range response.Acknowledgements {
			if acknowledgement.RecordIndex != 0 {
				recordCount++
			} else {
				require.Equal(t, transaction.FeeUnpaid, acknowledgement.Result.RejectionCode)
			}
		}
		return recordCount
	}
	require.Equal(t, 10, countRecords())
	require.Zero(t, countRecords())
	require.EqualValues(t, 10, cluster.GetStatus().Burned)
}

func TestConcurrentSubmissionsShareASignatureWhereTheRulesAllowIt(t *testing.T) {
	t.Parallel()
	for _, rulesVersion := range []uint32{3, 4} {
		cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3, AdjustGenesis: func(genesis *apiv1.Genesis) { genesis.FormatVersion = rulesVersion }})
		payers, recipient := []identity.PrivateKey{identity.GenerateKey(), identity.GenerateKey()}, identity.GenerateKey().Public()
		for _, payer := range payers {
			cluster.Fund(payer.Public(), 1<<30)
		}
		const callerCount, callCount = 100, 5
		var callers sync.WaitGroup
		for caller := range callerCount + 1 {
			callers.Go(func() {
				if caller == callerCount {
					// An attempt that times out leaves a copy pending, so the client cannot call that refusal final.
					ctx, err := cluster.NewContext(), client.ErrOutcomeUnknown
					for errors.Is(err, client.ErrOutcomeUnknown) && ctx.Err() == nil {
						_, err = cluster.Client.Submit(ctx, identity.GenerateKey(), ledgertest.NewTransfer(recipient, 1))
					}
					assert.Equal(t, transaction.Unauthorized, client.GetRejectionCode(err), "error: %v", err)
					return
				}
				for range callCount {
					_, err := cluster.Client.Submit(cluster.NewContext(), payers[caller%2], ledgertest.NewTransfer(recipient, 1))
					assert.NoError(t, err)
				}
			})
		}
		callers.Wait()
		require.EqualValues(t, callerCount*callCount, getBalance(t, cluster, recipient))

		cluster.StopNode(1)
		cluster.StartNode(1)
		cluster.WaitUntilServing(1)
		recordCount := cluster.GetNodeStatus(1).Head.RecordCount
		_, err := cluster.Client.GetInclusionProof(cluster.NewContext(), recordCount-1)
		require.NoError(t, err)
		var export bytes.Buffer
		require.NoError(t, cluster.Client.Export(cluster.NewContext(), &export))
		var recordIndexes []uint64
		_, err = verifier.Verify(cluster.NewContext(), &export, verifier.Options{OnEvent: func(recordIndex uint64, _ *apiv1.Event) {
			recordIndexes = append(recordIndexes, recordIndex)
		}})
		require.NoError(t, err)
		// Inside OnEvent, these hundreds of sequential queries would share the timeout of Verify.
		sharingCount := 0
		for _, recordIndex := range recordIndexes {
			proof, err := cluster.Client.GetInclusionProof(cluster.NewContext(), recordIndex)
			require.NoError(t, err)
			if entry, _, _ := history.DecodeRecord(proof.Record); len(entry.GetTransaction().GetSignature()) > identity.SignatureSize {
				sharingCount++
			}
		}
		require.Equal(t, rulesVersion == 4, sharingCount > 0)
	}
}
