package verifier_test

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/drand/kyber"
	bls12381 "github.com/drand/kyber/pairing/circl_bls12381"
	"github.com/drand/kyber/util/random"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/nacl/box"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/verifier"
)

const roundMs = 2000

// historyBuilder writes a history of a genesis with members 1 to 3. It uses only the keys that its caller names.
type historyBuilder struct {
	*machine.Machine
	t       *testing.T
	records [][]byte
}

// signer returns the threshold signature of a message.
type signer func(message []byte) []byte

func newHistoryBuilder(t *testing.T, rulesVersion uint32) *historyBuilder {
	genesis := machinetest.NewGenesis(3, 600*time.Second)
	genesis.FormatVersion = rulesVersion
	created, err := machine.New(genesis, nil)
	require.NoError(t, err)
	return &historyBuilder{Machine: created, t: t}
}

// startHistory returns a history with a key and one signed round.
func startHistory(t *testing.T, rulesVersion uint32) *historyBuilder {
	builder := newHistoryBuilder(t, rulesVersion)
	builder.generateKey(1, 2)
	builder.runRound(1, 2)
	return builder
}

// forkHistory returns an independent copy, as anyone can make from an export.
func (b *historyBuilder) forkHistory() *historyBuilder {
	fork := newHistoryBuilder(b.t, b.GetState().GetGenesis().FormatVersion)
	for _, record := range b.records {
		entry, _, err := history.DecodeRecord(record)
		require.NoError(b.t, err)
		require.NoError(b.t, fork.applyEntry(entry))
	}
	return fork
}

// applyEntry returns why the machine ignored or rejected entry.
func (b *historyBuilder) applyEntry(entry *apiv1.Entry) error {
	decoded, err := machine.DecodeEntry(marshalMessage(b.t, entry))
	if err != nil {
		return err
	}
	applied := b.ApplyDecoded(decoded)
	if applied.Ignored != nil {
		return applied.Ignored
	}
	b.records = append(b.records, applied.Record)
	return transaction.GetResultError(applied.Result)
}

func (b *historyBuilder) newMember(id int) *beacon.Member {
	return beacon.NewMember(b.GetScheme(), protocol.ReplicaID(id), machinetest.DeriveKey("member", id), rand.Reader)
}

// runKeygenSteps applies the step, if any, that is due from each member in turn.
func (b *historyBuilder) runKeygenSteps(memberIDs ...int) {
	for _, id := range memberIDs {
		message, err := b.newMember(id).CreateKeygenMessage(b.GetBeaconState())
		require.NoError(b.t, err)
		if message != nil {
			require.NoError(b.t, b.applyEntry(&apiv1.Entry{Kind: &apiv1.Entry_Keygen{Keygen: message}}))
		}
	}
}

// generateKey applies the deals of memberIDs, and then their approvals.
func (b *historyBuilder) generateKey(memberIDs ...int) {
	b.runKeygenSteps(memberIDs...)
	b.runKeygenSteps(memberIDs...)
}

func (b *historyBuilder) applyAlteredStep(memberID int, alterStep func(*apiv1.KeygenStep)) error {
	message, err := b.newMember(memberID).CreateKeygenMessage(b.GetBeaconState())
	require.NoError(b.t, err)
	step := new(apiv1.KeygenStep)
	require.NoError(b.t, step.UnmarshalVT(message.Step))
	alterStep(step)
	message.Step = marshalMessage(b.t, step)
	message.Signature = machinetest.DeriveKey("member", memberID).Sign("keygen", b.GetState().GetNetworkID(), message.Step)
	return b.applyEntry(&apiv1.Entry{Kind: &apiv1.Entry_Keygen{Keygen: message}})
}

// chooseKeyAsLastDealer lets member 1 follow the protocol, while member 3 deals a first commitment that cancels member 1's.
func (b *historyBuilder) chooseKeyAsLastDealer() (signer, error) {
	encodeValue := func(value kyber.Marshaling) []byte {
		encoded, err := value.MarshalBinary()
		require.NoError(b.t, err)
		return encoded
	}
	b.runKeygenSteps(1)
	group, pending := bls12381.G2, b.GetBeaconState().Pending
	honestCommitment := group.Point()
	require.NoError(b.t, honestCommitment.UnmarshalBinary(pending.Deals[0].Deal.Commitments[0]))
	chosenSecret, firstShare := group.Scalar().Pick(random.New()), group.Scalar().Pick(random.New())
	constant := group.Point().Sub(group.Point().Mul(chosenSecret, nil), honestCommitment)
	slope := group.Point().Sub(group.Point().Mul(firstShare, nil), constant)
	encryptedShare, err := box.SealAnonymous(nil, encodeValue(firstShare), (*[32]byte)(pending.Holders[0].KeygenKey), rand.Reader)
	require.NoError(b.t, err)
	if err := b.applyAlteredStep(3, func(step *apiv1.KeygenStep) {
		step.GetDeal().Commitments, step.GetDeal().EncryptedShares[0] = [][]byte{encodeValue(constant), encodeValue(slope)}, encryptedShare
	}); err != nil {
		return nil, err
	}
	b.runKeygenSteps(1)
	return func(message []byte) []byte {
		hashed := new(bls12381.G1Elt).Hash2(message, []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"))
		return encodeValue(bls12381.G1.Point().Mul(chosenSecret, hashed))
	}, b.applyAlteredStep(3, func(step *apiv1.KeygenStep) { step.GetResponse().InvalidDealerId = 0 })
}

func (b *historyBuilder) newThresholdSigner(sharing *apiv1.KeySharing, memberIDs ...int) signer {
	return func(message []byte) []byte {
		shares := map[protocol.ReplicaID][]byte{}
		for _, id := range memberIDs {
			share, err := b.newMember(id).SignShare(sharing, message)
			require.NoError(b.t, err)
			shares[protocol.ReplicaID(id)] = share
		}
		signature, err := b.GetScheme().CombineShares(sharing, message, shares)
		require.NoError(b.t, err)
		return signature
	}
}

func (b *historyBuilder) sealRound(elapsedMs int64) error {
	seal := &apiv1.SealRound{Round: uint64(b.GetView().SealedRound) + 1, TimeMs: int64(b.GetView().Time) + elapsedMs}
	for _, holder := range b.GetBeaconState().GetActive().GetHolders() {
		machinetest.AttachWindows(b.GetView(), seal, int(holder.Id))
	}
	return b.applyEntry(&apiv1.Entry{Kind: &apiv1.Entry_SealRound{SealRound: seal}})
}

func (b *historyBuilder) runRoundWithSigner(elapsedMs int64, signMessage signer) {
	require.NoError(b.t, b.sealRound(elapsedMs))
	b.revealRounds(signMessage)
}

func (b *historyBuilder) revealRounds(signMessage signer) {
	for _, checkpoint := range b.GetView().UnsignedCheckpoints {
		reveal := &apiv1.RevealRound{Round: checkpoint.Round, Signature: signMessage(b.GetScheme().EncodeCheckpointMessage(checkpoint))}
		require.NoError(b.t, b.applyEntry(&apiv1.Entry{Kind: &apiv1.Entry_RevealRound{RevealRound: reveal}}))
	}
}

func (b *historyBuilder) runRound(signerIDs ...int) {
	b.runRoundWithSigner(roundMs, b.newThresholdSigner(b.GetBeaconState().Active, signerIDs...))
}

func (b *historyBuilder) signAsAdmin(action transaction.Action) *apiv1.Entry {
	body := transaction.NewBody(action)
	body.RequestId, body.ExpiresAtMs = transaction.NewRequestID(), int64(b.GetView().Time.Add(transaction.DefaultLifetime))
	signed := transaction.Sign(machinetest.DeriveKey("admin", 0), b.GetState().GetNetworkID(), body)
	return &apiv1.Entry{Kind: &apiv1.Entry_Transaction{Transaction: signed}}
}

// newChange adds addedID and removes removedID, unless they are 0.
func (b *historyBuilder) newChange(addedID, removedID int, approverIDs ...int) *apiv1.ChangeLedgerMembers {
	change := &apiv1.ChangeLedgerMembers{RemoveId: uint64(removedID)}
	if addedID != 0 {
		change.Add = machinetest.NewMember(addedID)
	}
	for _, id := range approverIDs {
		transaction.ApproveMemberChange(change, b.GetState().GetNetworkID(), machinetest.DeriveKey("member", id))
	}
	return change
}

// changeMembers returns the accepted entry, which every export makes public.
func (b *historyBuilder) changeMembers(addedID, removedID int, approverIDs ...int) *apiv1.Entry {
	entry := b.signAsAdmin(b.newChange(addedID, removedID, approverIDs...))
	require.NoError(b.t, b.applyEntry(entry))
	return entry
}

// activateRules2 lets memberIDs generate the proven key, and sign both the handover and the first round of rules 2.
func (b *historyBuilder) activateRules2(memberIDs ...int) {
	require.NoError(b.t, b.applyEntry(b.signAsAdmin(&apiv1.ActivateRules{Version: 2})))
	b.generateKey(memberIDs...)
	b.runRound(memberIDs...)
	b.runRound(memberIDs...)
	require.EqualValues(b.t, 2, b.GetState().GetRulesVersion())
}

func (b *historyBuilder) startLineage(newKeyHolderIDs ...uint64) {
	lineage := &apiv1.Lineage{Id: 1, Name: "restored", StartedAtMs: 1, FirstRecordIndex: b.GetRecordCount(), NewKeyHolderIds: newKeyHolderIDs}
	require.NoError(b.t, b.applyEntry(&apiv1.Entry{Kind: &apiv1.Entry_StartLineage{StartLineage: lineage}}))
}

func (b *historyBuilder) getKnownCheckpoint() *verifier.Checkpoint {
	return &verifier.Checkpoint{RecordCount: b.GetCheckpoint().RecordCount, RootHash: verifier.Hash(b.GetCheckpoint().RootHash)}
}

func (b *historyBuilder) encodeExport() []byte {
	header := &apiv1.ExportHeader{Genesis: b.GetState().GetGenesis(), Checkpoint: b.GetCheckpoint()}
	encoded, _ := (&parsedExport{t: b.t, header: header, records: b.records[:header.Checkpoint.RecordCount]}).encode()
	return encoded
}

func (b *historyBuilder) verifyExport(known *verifier.Checkpoint) (*verifier.Report, error) {
	return verifier.Verify(b.t.Context(), bytes.NewReader(b.encodeExport()), verifier.Options{GenesisHash: b.GetState().GetNetworkID(), KnownCheckpoint: known})
}

func (b *historyBuilder) requireAuthenticated(known *verifier.Checkpoint) *verifier.Report {
	report, err := b.verifyExport(known)
	require.NoError(b.t, err)
	require.True(b.t, report.IsAuthenticated)
	return report
}

func (b *historyBuilder) requireRefused(known *verifier.Checkpoint, expected error) {
	_, err := b.verifyExport(known)
	require.ErrorIs(b.t, err, expected)
}
