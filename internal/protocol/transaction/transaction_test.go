package transaction_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

var network, signer = protocol.NetworkID{1}, identity.NewKeyFromSeed([32]byte{2})

func newBody() *apiv1.TransactionBody {
	body := transaction.NewBody(&apiv1.CloseStream{StreamId: 7})
	body.RequestId = transaction.NewRequestID()
	return body
}

func TestCheckAndCheckBatchAgree(t *testing.T) {
	alter := func(change func(*apiv1.Transaction)) *apiv1.Transaction {
		signed := transaction.Sign(signer, network, newBody())
		change(signed)
		return signed
	}
	tests := []struct {
		signed *apiv1.Transaction
		code   apiv1.RejectionCode
	}{
		{nil, transaction.Malformed},
		{alter(func(*apiv1.Transaction) {}), 0},
		{transaction.Sign(signer, protocol.NetworkID{9}, newBody()), transaction.BadSignature},
		{alter(func(x *apiv1.Transaction) { x.Body[len(x.Body)-1]++ }), transaction.BadSignature},
		{alter(func(x *apiv1.Transaction) { x.Signature = x.Signature[:5] }), transaction.BadSignature},
		{alter(func(x *apiv1.Transaction) { x.Body = make([]byte, transaction.MaxBodySize+1) }), transaction.LimitExceeded},
		{transaction.Sign(signer, network, &apiv1.TransactionBody{RequestId: transaction.NewRequestID()}), transaction.Malformed},
		{alter(func(*apiv1.Transaction) {}), 0},
	}
	var batch []*apiv1.Transaction
	for _, test := range tests {
		batch = append(batch, test.signed)
	}
	checked, errs := transaction.CheckBatch(network, batch)
	for index, test := range tests {
		_, err := transaction.Check(network, test.signed)
		require.Equal(t, err, errs[index])
		if test.code == 0 {
			require.Equal(t, signer.Public(), checked[index].Signer)
			require.EqualValues(t, 7, checked[index].Body.GetCloseStream().StreamId)
		} else {
			require.Equal(t, test.code, transaction.NewRejectedResult(err).RejectionCode, "test %d", index)
		}
	}
	_, errs = transaction.CheckBatch(network, nil)
	require.Empty(t, errs)
}

func TestCheckLifetime(t *testing.T) {
	limit := transaction.MaxLifetime.Milliseconds()
	require.NoError(t, transaction.CheckLifetime(&apiv1.TransactionBody{ExpiresAtMs: limit}, 0))
	require.ErrorContains(t, transaction.CheckLifetime(&apiv1.TransactionBody{ExpiresAtMs: limit + 1}, 0), "limit_exceeded")
}

func TestJoinProofBindsOwner(t *testing.T) {
	owner := identity.GenerateKey().Public()
	proof := transaction.SignJoinProof(signer, network, owner)
	require.True(t, transaction.VerifyJoinProof(signer.Public(), network, owner, proof))
	require.False(t, transaction.VerifyJoinProof(signer.Public(), network, signer.Public(), proof))
}

func FuzzCheck(f *testing.F) {
	seed, _ := transaction.Sign(signer, network, newBody()).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if signed := new(apiv1.Transaction); signed.UnmarshalVT(encoded) == nil {
			_, err := transaction.Check(network, signed)
			_, errs := transaction.CheckBatch(network, []*apiv1.Transaction{signed})
			require.Equal(t, err, errs[0])
		}
	})
}

func TestVerifiedTransactionVouchesForNoVariant(t *testing.T) {
	network, body := protocol.NetworkID{1}, transaction.NewBody(&apiv1.Transfer{Amount: 1})
	body.RequestId = transaction.NewRequestID()
	valid := transaction.Sign(identity.GenerateKey(), network, body)
	otherBody, otherSigner, otherSignature := valid.CloneVT(), valid.CloneVT(), valid.CloneVT()
	otherBody.Body[len(otherBody.Body)-1]++
	otherSigner.SignerKey, otherSignature.Signature[0] = identity.GenerateKey().Public().Bytes(), ^valid.Signature[0]
	for range 2 {
		_, errs := transaction.CheckBatch(network, []*apiv1.Transaction{otherBody, valid, otherSigner, otherSignature})
		require.NoError(t, errs[1])
		_, otherNetworkErrs := transaction.CheckBatch(protocol.NetworkID{2}, []*apiv1.Transaction{valid})
		for _, err := range []error{errs[0], errs[2], errs[3], otherNetworkErrs[0]} {
			require.ErrorContains(t, err, "signature does not verify")
		}
	}
}
