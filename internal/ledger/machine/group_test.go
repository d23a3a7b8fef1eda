package machine_test

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// groupFixture has a funded signer for each of bodies.
type groupFixture struct {
	t       *testing.T
	genesis *apiv1.Genesis
	signers []identity.PrivateKey
	bodies  [][]byte
}

func newGroupFixture(t *testing.T, rulesVersion uint32) *groupFixture {
	f := &groupFixture{t: t, genesis: machinetest.NewGenesis(1, 600*time.Second)}
	f.genesis.FormatVersion = rulesVersion
	for index := range 4 {
		// Only with its signature does this one exceed a fee unit.
		body := transaction.NewBody(&apiv1.UpdateRelay{Address: string(make([]byte, 150))})
		if index%2 == 0 {
			body = transaction.NewBody(&apiv1.Transfer{RecipientKey: machinetest.DeriveKey("admin", 0).Public().Bytes(), Amount: 5})
		}
		body.RequestId, body.ExpiresAtMs = transaction.NewRequestID(), f.genesis.CreatedAtMs+60_000
		encoded, err := body.MarshalVT()
		require.NoError(t, err)
		signer := machinetest.DeriveKey("payer", index%3)
		if f.signers, f.bodies = append(f.signers, signer), append(f.bodies, encoded); index < 3 {
			f.genesis.Accounts = append(f.genesis.Accounts, &apiv1.Account{Key: signer.Public().Bytes(), Balance: 1 << 30})
		}
	}
	return f
}

func (f *groupFixture) newMachine() *machine.Machine {
	created, err := machine.New(f.genesis, nil)
	require.NoError(f.t, err)
	return created
}

func (f *groupFixture) signGroup() *apiv1.TransactionGroup {
	return transaction.SignGroup(f.newMachine().GetState().GetNetworkID(), f.signers, f.bodies)
}

func (f *groupFixture) applyAlone(target *machine.Machine, index int) machine.Applied {
	return target.Apply(machine.EncodeTransaction(transaction.SignEncoded(f.signers[index], target.GetState().GetNetworkID(), f.bodies[index])))
}

func TestGroupHasTheEffectOfItsTransactionsAndReplaysFromAnyRecord(t *testing.T) {
	f := newGroupFixture(t, 4)
	grouped, alone := f.newMachine(), f.newMachine()
	records := [][]byte{f.applyAlone(grouped, 0).Record} // The group's first member is then a repeat.
	for index, member := range grouped.Apply(machine.EncodeGroup(f.signGroup())).Members {
		require.True(t, f.applyAlone(alone, index).Result.EqualVT(member.Result))
		if require.Equal(t, index == 0, member.Record == nil); index > 0 {
			records = append(records, member.Record)
		}
	}
	require.Len(t, records, 4)
	require.Equal(t, alone.GetState().GetHash(), grouped.GetState().GetHash())

	replayed := f.newMachine()
	for _, record := range records {
		_, err := replayed.ReplayChecked([][]byte{record}, false)
		require.NoError(t, err)
		var snapshot bytes.Buffer
		require.NoError(t, replayed.CaptureSnapshot().Write(&snapshot))
		replayed, err = machine.ReadSnapshot(f.genesis, nil, bufio.NewReader(&snapshot))
		require.NoError(t, err)
	}
	require.Equal(t, grouped.GetRootHash(), replayed.GetRootHash())
}

func TestAlteredGroupIsForged(t *testing.T) {
	f := newGroupFixture(t, 4)
	for name, alter := range map[string]func(*apiv1.TransactionGroup){
		"another body":      func(group *apiv1.TransactionGroup) { group.Transactions[0].Body = f.bodies[2] },
		"another signer":    func(group *apiv1.TransactionGroup) { group.Transactions[3].SignerKey = f.signers[1].Public().Bytes() },
		"a member less":     func(group *apiv1.TransactionGroup) { group.Transactions = group.Transactions[:3] },
		"no member":         func(group *apiv1.TransactionGroup) { group.Transactions = nil },
		"another signature": func(group *apiv1.TransactionGroup) { group.Signature[40]++ },
		"a signed member":   func(group *apiv1.TransactionGroup) { group.Transactions[1].Signature = group.Signature },
	} {
		target, group := f.newMachine(), f.signGroup()
		alter(group)
		require.Error(t, target.Apply(machine.EncodeGroup(group)).GetFault(), name)
		require.Zero(t, target.GetRecordCount(), name)
	}
	earlier := newGroupFixture(t, 3)
	require.ErrorContains(t, earlier.newMachine().Apply(machine.EncodeGroup(earlier.signGroup())).GetFault(), "under rules 3")
}

func TestMemberIsValidOnlyInTheHistoryOfItsGroup(t *testing.T) {
	f := newGroupFixture(t, 4)
	members := f.newMachine().Apply(machine.EncodeGroup(f.signGroup())).Members
	// replayAltered replays the first record, and the third with the outcome that its altered entry has.
	replayAltered := func(alter func(first, third *apiv1.Entry)) error {
		first, _, err := history.DecodeRecord(members[0].Record)
		require.NoError(t, err)
		third, _, err := history.DecodeRecord(members[2].Record)
		require.NoError(t, err)
		alter(first, third)
		var records [][]byte
		forger := f.newMachine()
		for _, entry := range []*apiv1.Entry{first, third} {
			encoded, err := entry.MarshalVT()
			require.NoError(t, err)
			require.Error(t, forger.Apply(encoded).GetFault(), "the log takes no member by itself")
			decoded, err := machine.DecodeEntry(encoded)
			require.NoError(t, err)
			records = append(records, forger.ApplyDecoded(decoded).Record)
		}
		_, err = f.newMachine().ReplayChecked(records, false)
		return err
	}
	require.NoError(t, replayAltered(func(_, _ *apiv1.Entry) {}))
	require.ErrorContains(t, replayAltered(func(first, _ *apiv1.Entry) { first.GroupSignature = nil }), "not one of the last group")
	require.ErrorContains(t, replayAltered(func(first, _ *apiv1.Entry) { first.GroupSignature.Digests[100]++ }), "does not verify")
	require.ErrorContains(t, replayAltered(func(_, third *apiv1.Entry) { third.GetTransaction().SignerKey = f.signers[1].Public().Bytes() }), "not one of the last group")

	// A group's own signers can list any digest, also that of another signer's transaction.
	described := transaction.DescribeGroup(f.signGroup())
	described.SignerKeys = f.signers[0].Public().Bytes()
	described.Signature = identity.SignAggregate(f.signers[:1], "transaction-group", f.newMachine().GetState().GetNetworkID(), described.Digests)
	require.ErrorContains(t, replayAltered(func(first, _ *apiv1.Entry) { first.GroupSignature = described }), "record 1: transaction rejected")
}
