package transaction

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func encodeBytesField(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
}

func decodeFields(fields ...[]byte) (Checked, error) {
	body := slices.Concat(encodeBytesField(1, make([]byte, RequestIDSize)), slices.Concat(fields...))
	return Decode(&apiv1.Transaction{SignerKey: make([]byte, 32), Body: body})
}

const transferNumber, closeStreamsNumber = 10, 27

var amountField, recipientCheckedField = []byte{0x10, 5}, []byte{0x18, 1}

func TestVersion1KeepsLaterFieldsAsUnknownInTheirOrder(t *testing.T) {
	for name, unknown := range map[string][]byte{
		"valid value":            recipientCheckedField,
		"default value":          {0x18, 0},
		"another wire type":      encodeBytesField(3, []byte("text")),
		"after an unknown field": slices.Concat(encodeBytesField(9), recipientCheckedField),
	} {
		checked, err := decodeFields(encodeBytesField(transferNumber, unknown, amountField))
		require.NoError(t, err, name)
		checked, err = ParseAsVersion1(checked)
		require.NoError(t, err, name)
		transfer := checked.Body.GetTransfer()
		require.EqualValues(t, 5, transfer.Amount, name)
		require.False(t, transfer.RecipientChecked, name)
		require.EqualValues(t, unknown, transfer.ProtoReflect().GetUnknown(), name)
	}
}

func TestLaterActionDoesNotReplaceAVersion1Action(t *testing.T) {
	checked, err := decodeFields(encodeBytesField(transferNumber, amountField), encodeBytesField(closeStreamsNumber))
	require.NoError(t, err)
	require.NotNil(t, checked.Body.GetCloseStreams())
	checked, err = ParseAsVersion1(checked)
	require.NoError(t, err)
	require.EqualValues(t, 5, checked.Body.GetTransfer().GetAmount())
}

func TestVersion2RefusesALaterActionThatAnotherReplaces(t *testing.T) {
	const escrowServiceKeyNumber = 50
	checked, err := decodeFields(encodeBytesField(escrowServiceKeyNumber), encodeBytesField(transferNumber, amountField))
	require.NoError(t, err)
	require.NotNil(t, checked.Body.GetTransfer())
	_, err = ParseAsVersion2(checked)
	require.ErrorContains(t, err, "needs rules 3")
}

func FuzzUnmarshalVersion1(f *testing.F) {
	f.Add(encodeBytesField(transferNumber, amountField))
	f.Add(encodeBytesField(21, encodeBytesField(1, encodeBytesField(1, encodeBytesField(1, []byte("name"))), amountField)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var usage fieldUsage
		usage.scanFields(encoded, bodySchema)
		actual, expected := new(apiv1.TransactionBody), new(apiv1.TransactionBody)
		if unmarshalVersion1(encoded, bodySchema, actual.ProtoReflect()) == nil && usage.requiredVersion <= 1 {
			require.NoError(t, expected.UnmarshalVT(encoded))
			require.True(t, expected.EqualVT(actual))
		}
	})
}
