package transaction_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func signShared(t *testing.T, count int) []*apiv1.Transaction {
	bodies := make([][]byte, count)
	for index := range bodies {
		var err error
		bodies[index], err = newBody().MarshalVT()
		require.NoError(t, err)
	}
	return transaction.SignShared(signer, network, bodies)
}

func TestTransactionWithASharedSignatureVerifiesAloneAndPaysTheSameFee(t *testing.T) {
	for _, count := range []int{1, 2, 3, 50, transaction.MaxSharingCount} {
		for _, signed := range signShared(t, count) {
			checked, err := transaction.Check(network, signed)
			require.NoError(t, err)
			require.Equal(t, transaction.SignEncoded(signer, network, signed.Body).SizeVT(), checked.Size)
			for _, parse := range []func(transaction.Checked) (transaction.Checked, error){transaction.ParseAsVersion1, transaction.ParseAsVersion2, transaction.ParseAsVersion3} {
				_, err := parse(checked)
				require.Equal(t, count > 1, err != nil, "earlier rules refuse a path")
			}
			_, err = transaction.ParseStrictly(checked)
			require.NoError(t, err)
		}
	}
}

func TestSharedSignatureCoversOnlyItsBodies(t *testing.T) {
	valid := signShared(t, 8)
	for name, alter := range map[string]func(*apiv1.Transaction){
		"body":           func(signed *apiv1.Transaction) { signed.Body[len(signed.Body)-1]++ },
		"another's body": func(signed *apiv1.Transaction) { signed.Body = valid[7].Body },
		"signer":         func(signed *apiv1.Transaction) { signed.SignerKey = identity.GenerateKey().Public().Bytes() },
		"signature":      func(signed *apiv1.Transaction) { signed.Signature[40]++ },
		"path":           func(signed *apiv1.Transaction) { signed.Signature[100]++ },
		"no path":        func(signed *apiv1.Transaction) { signed.Signature = signed.Signature[:64] },
		"shorter path":   func(signed *apiv1.Transaction) { signed.Signature = signed.Signature[:128] },
		"further byte":   func(signed *apiv1.Transaction) { signed.Signature = append(signed.Signature, 0) },
	} {
		altered := valid[0].CloneVT()
		alter(altered)
		_, errs := transaction.CheckBatch(network, slices.Concat(valid, []*apiv1.Transaction{altered, altered}))
		require.Equal(t, make([]error, len(valid)), errs[:len(valid)], name)
		for _, err := range errs[len(valid):] {
			require.ErrorContains(t, err, "bad_signature", name)
		}
	}
	_, err := transaction.Check(protocol.NetworkID{9}, valid[0])
	require.ErrorContains(t, err, "bad_signature")
	_, err = transaction.Check(network, signShared(t, 2*transaction.MaxSharingCount)[0])
	require.ErrorContains(t, err, "bad_signature")
}
