package verifier_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/proof"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/verifier"
)

// provenHistory indexes a history as a node's archive does.
type provenHistory struct {
	t           testing.TB
	genesis     *apiv1.Genesis
	store       *historystore.Store
	sessions    [][]uint64
	memberships map[protocol.Epoch]*apiv1.Membership
	// settlement and ejection are the first with a payment and the first ejection, with the indexes of their records.
	settlement                     *apiv1.Settlement
	ejection                       *apiv1.Case
	settlementIndex, ejectionIndex uint64
}

func indexHistory(t testing.TB, initial *apiv1.Genesis, store *historystore.Store) *provenHistory {
	h := &provenHistory{t: t, genesis: initial, store: store, memberships: map[protocol.Epoch]*apiv1.Membership{}}
	var lastSessionID uint64
	require.NoError(t, store.ScanRecords(0, store.GetRecordCount(), func(index uint64, record []byte) error {
		entry, outcome, err := history.DecodeRecord(record)
		if step := new(apiv1.KeygenStep); step.UnmarshalVT(entry.GetKeygen().GetStep()) == nil && step.GetDeal() != nil {
			if step.SessionId != lastSessionID {
				h.sessions, lastSessionID = append(h.sessions, nil), step.SessionId
			}
			h.sessions[len(h.sessions)-1] = append(h.sessions[len(h.sessions)-1], index)
		}
		for _, event := range outcome.Events {
			if frozen := event.GetMembershipFrozen(); frozen != nil {
				h.memberships[protocol.Epoch(frozen.Epoch)] = frozen
			} else if h.settlement == nil && len(event.GetEpochSettled().GetPayments()) > 0 {
				h.settlement, h.settlementIndex = event.GetEpochSettled(), index
			} else if h.ejection == nil && court.IsEjection(event.GetCaseClosed().GetVerdict()) {
				h.ejection, h.ejectionIndex = event.GetCaseClosed(), index
			}
		}
		return err
	}))
	return h
}

func runProvenWorkload(t *testing.T, rulesVersion uint32) *provenHistory {
	ledger := machinetest.NewLedgerWithRules(t, time.Minute, rulesVersion, vfs.NewMem(), "/history")
	runWorkload(t, ledger, workloadConfig{relayCount: 40, streamCount: 20, publisherCount: 2, epochCount: 2, droppersPerEpoch: 2})
	return indexHistory(t, ledger.Genesis, ledger.GetHistory())
}

func (h *provenHistory) newBuilder() *proof.Builder {
	return proof.NewBuilder(h.genesis, h.store, h.sessions, proof.KeyCache{})
}

func (h *provenHistory) provePayment(relayID uint32) *apiv1.Proof {
	builder := h.newBuilder()
	payment, err := builder.ProvePayment(h.settlementIndex, h.settlement.Epoch, relayID)
	require.NoError(h.t, err)
	return &apiv1.Proof{KeyChain: builder.GetKeyChain(), Subject: &apiv1.Proof_Payment{Payment: payment}}
}

func (h *provenHistory) proveEjection() *apiv1.Proof {
	builder := h.newBuilder()
	closed, err := builder.ProveCase(h.ejectionIndex, h.ejection.Id, func(epoch protocol.Epoch) (*apiv1.Membership, error) { return h.memberships[epoch], nil })
	require.NoError(h.t, err)
	return &apiv1.Proof{KeyChain: builder.GetKeyChain(), Subject: &apiv1.Proof_Case{Case: closed}}
}

func (h *provenHistory) verifyProof(proven *apiv1.Proof) (*verifier.ProofReport, error) {
	return verifier.VerifyProof(genesis.GetNetworkID(h.genesis), proven)
}

func TestProofsShowEachPaymentAndAnEjection(t *testing.T) {
	t.Parallel()
	for _, rulesVersion := range []uint32{3, 4} {
		h := runProvenWorkload(t, rulesVersion)
		for _, payment := range []*apiv1.Payment{h.settlement.Payments[0], h.settlement.Payments[len(h.settlement.Payments)-1]} {
			proven := h.provePayment(payment.RelayId)
			require.Equal(t, rulesVersion == 3, proven.GetPayment().Settlement != nil, "only rules 4 need no whole settlement")
			report, err := h.verifyProof(proven)
			require.NoError(t, err)
			require.True(t, payment.EqualVT(report.Payment))
			require.Equal(t, rulesVersion == 3, len(report.Caveats) > 0)
			_, err = verifier.VerifyProof(verifier.Hash{1}, proven)
			require.ErrorIs(t, err, verifier.ErrWrongNetwork)
		}
		report, err := h.verifyProof(h.proveEjection())
		require.NoError(t, err)
		require.True(t, h.ejection.EqualVT(report.Case))
		require.Equal(t, rulesVersion == 3, len(report.Caveats) > 0)
	}
}

// Every byte of a payment's proof is altered, and a sample of those of a case's, which repeat the same checks.
func TestNoAlteredByteOfAProofChangesItsReport(t *testing.T) {
	t.Parallel()
	h := runProvenWorkload(t, 4)
	for stride, proven := range map[int]*apiv1.Proof{1: h.provePayment(h.settlement.Payments[3].RelayId), 11: h.proveEjection()} {
		expected, err := h.verifyProof(proven)
		require.NoError(t, err)
		content, err := verifier.EncodeProof(proven)
		require.NoError(t, err)
		acceptedCount := 0
		for offset := 0; offset < len(content); offset += stride {
			altered := bytes.Clone(content)
			altered[offset] ^= 1 << (offset % 8)
			decoded, err := verifier.DecodeProof(altered)
			if err != nil {
				continue
			}
			if report, err := h.verifyProof(decoded); err == nil {
				acceptedCount++
				require.True(t, report.Epoch == expected.Epoch && report.Payment.EqualVT(expected.Payment) && report.Case.EqualVT(expected.Case) &&
					report.Checkpoint.EqualVT(expected.Checkpoint), "byte %d", offset)
			}
		}
		require.Less(t, acceptedCount, 4, "only a count that gives the same path does not matter")
	}
}

// The one member signs whatever the test records, so only the recomputation can refuse it.
func TestSignedVerdictWithoutItsJuryIsRefused(t *testing.T) {
	t.Parallel()
	ledger := machinetest.NewLedger(t, time.Minute, vfs.NewMem(), "/history")
	runWorkload(t, ledger, workloadConfig{relayCount: 40, streamCount: 20, publisherCount: 2, epochCount: 2, droppersPerEpoch: 2})
	h := indexHistory(t, ledger.Genesis, ledger.GetHistory())
	signer := (&historyBuilder{Machine: ledger.GetMachine(), t: t}).newMember(1)
	for expectedText, forge := range map[string]func(jury *apiv1.Panel){
		"":                    func(*apiv1.Panel) {},
		"but the draw gives":  func(jury *apiv1.Panel) { jury.Seats[0]++ },
		"but round":           func(jury *apiv1.Panel) { jury.Randomness[0]++ },
		"hashes to":           func(jury *apiv1.Panel) { jury.MembershipHash[0]++ },
		"that have not voted": func(jury *apiv1.Panel) { jury.Votes = append(jury.Votes, jury.Votes[0]) },
		"no majority":         func(jury *apiv1.Panel) { jury.Votes = jury.Votes[:1] },
	} {
		proven, forged := h.proveEjection(), h.ejection.CloneVT()
		for _, panel := range forged.Panels {
			forge(panel)
		}
		outcome := marshalMessage(t, &apiv1.Outcome{Events: []*apiv1.Event{{Kind: &apiv1.Event_CaseClosed{CaseClosed: forged}}}})
		closure := &apiv1.InclusionProof{Record: marshalMessage(t, &apiv1.HistoryRecord{Outcome: outcome}), Checkpoint: proven.GetCase().Closure.Checkpoint}
		rootHash := new(history.Tree).Append(closure.Record)
		closure.Checkpoint.RecordCount, closure.Checkpoint.RootHash = 1, rootHash[:]
		var err error
		closure.Checkpoint.Signature, err = signer.SignShare(ledger.GetMachine().GetBeaconState().Active, ledger.GetMachine().GetScheme().EncodeCheckpointMessage(closure.Checkpoint))
		require.NoError(t, err)
		proven.GetCase().Closure = closure
		if _, err := h.verifyProof(proven); expectedText == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedText)
		}
	}
}

func (b *historyBuilder) storeHistory() *provenHistory {
	store, err := historystore.OpenStore(vfs.NewMem(), "/history")
	require.NoError(b.t, err)
	require.NoError(b.t, store.Clear())
	for _, record := range b.records {
		require.NoError(b.t, store.Append(record))
	}
	return indexHistory(b.t, b.GetState().GetGenesis(), store)
}

func (b *historyBuilder) proveLastRound() (*apiv1.KeyChain, error) {
	builder := b.storeHistory().newBuilder()
	_, err := builder.ProveRound(b.GetCheckpoint().Round, b.GetCheckpoint().RecordCount-1)
	return builder.GetKeyChain(), err
}

// replaceFounders leaves the members 4, 5 and 6, whose key has signed a round.
func replaceFounders(t *testing.T) *historyBuilder {
	b := startHistory(t, 4)
	for id := 4; id <= 6; id++ {
		b.changeMembers(id, id-3, id-2, id-1)
		b.generateKey(id-1, id)
		b.runRound(id-2, id-1)
		b.runRound(id-1, id)
	}
	return b
}

func TestKeyChainCrossesTheReplacementOfEveryFounder(t *testing.T) {
	t.Parallel()
	b := replaceFounders(t)
	chain, err := b.proveLastRound()
	require.NoError(t, err)
	require.Len(t, chain.Links, 4)
	keys, err := proof.VerifyKeyChain(chain)
	require.NoError(t, err)
	_, err = keys.FindKey(b.GetCheckpoint().PublicKey)
	require.NoError(t, err)

	skipping := chain.CloneVT()
	skipping.Links = append(skipping.Links[:1], skipping.Links[2:]...)
	_, err = proof.VerifyKeyChain(skipping)
	require.ErrorContains(t, err, "does not descend from the genesis")
	partial := chain.CloneVT()
	partial.Links[3].RecordedDeals = partial.Links[3].RecordedDeals[:1]
	_, err = proof.VerifyKeyChain(partial)
	require.ErrorContains(t, err, "is not one of the 1 deals")
}

// recentHistory refuses the records before firstIndex, as a node does without its cold directory.
type recentHistory struct {
	*historystore.Store
	firstIndex uint64
}

func (h recentHistory) ScanRecords(startIndex, endIndex uint64, visit func(uint64, []byte) error) error {
	if startIndex < h.firstIndex {
		return historystore.ErrUnreadable
	}
	return h.Store.ScanRecords(startIndex, endIndex, visit)
}

func TestCachedKeyChainNeedsNoOldRecord(t *testing.T) {
	t.Parallel()
	b := replaceFounders(t)
	expected, err := b.proveLastRound()
	require.NoError(t, err)
	cache, err := proof.NewKeyCache(expected)
	require.NoError(t, err)
	firstIndex := b.GetRecordCount()
	for range 3 {
		b.runRound(5, 6)
	}
	h := b.storeHistory()
	builder := proof.NewBuilder(h.genesis, recentHistory{h.store, firstIndex}, h.sessions, cache)
	_, err = builder.ProveRound(b.GetCheckpoint().Round, b.GetCheckpoint().RecordCount-1)
	require.NoError(t, err)
	require.True(t, expected.EqualVT(builder.GetKeyChain()))
}

func TestEveryRoundAfterALongOutageHasAProof(t *testing.T) {
	t.Parallel()
	b := startHistory(t, 4)
	require.NoError(t, b.applyEntry(b.signAsAdmin(&apiv1.LaunchNetwork{LaunchTimeMs: int64(b.GetView().Time) + roundMs})))
	outageEndMs := int64(b.GetView().Time) + 20*b.GetState().GetParameters().EpochMs
	roundCount := 0
	for ; int64(b.GetView().Time) < outageEndMs; roundCount++ {
		b.runRoundWithSigner(outageEndMs-int64(b.GetView().Time), b.newThresholdSigner(b.GetBeaconState().Active, 1, 2))
		_, err := b.proveLastRound()
		require.NoError(t, err)
	}
	require.Greater(t, roundCount, 1, "a seal has stopped before its own time")
}

func TestKeyThatOneMemberGaveItselfHasNoChain(t *testing.T) {
	t.Parallel()
	b := startHistory(t, 4)
	b.startLineage(1)
	b.generateKey(1)
	b.runRound(1)
	_, err := b.proveLastRound()
	require.ErrorIs(t, err, proof.ErrUnprovable)

	h := b.storeHistory()
	entry, _, err := history.DecodeRecord(b.records[h.sessions[1][0]])
	require.NoError(t, err)
	for _, deals := range [][]*apiv1.KeygenMessage{{entry.GetKeygen()}, {entry.GetKeygen(), entry.GetKeygen()}} {
		_, err = proof.VerifyKeyChain(&apiv1.KeyChain{Genesis: h.genesis, Links: []*apiv1.KeyLink{{FounderDeals: deals}}})
		require.Error(t, err)
	}
}

func TestVerificationStartsOnlyAtAStateThatAMajorityHasAttested(t *testing.T) {
	t.Parallel()
	b := replaceFounders(t)
	getCheckpoint := func() *verifier.Checkpoint {
		return &verifier.Checkpoint{RecordCount: b.GetRecordCount(), RootHash: b.GetRootHash()}
	}
	var known *verifier.Checkpoint
	beforeState := getCheckpoint()
	require.NoError(t, b.sealRound(roundMs))
	atState := getCheckpoint()
	saved, summary, err := proof.CompressState(b.CaptureSnapshot())
	require.NoError(t, err)
	b.runRound(5, 6)
	afterState := getCheckpoint()
	b.runRound(5, 6)
	saved.KeyChain, err = b.proveLastRound()
	require.NoError(t, err)
	start := protocol.Timestamp(summary.TimeMs).Time()
	verifyFrom := func(from time.Time, alter func(*apiv1.SignedState), signerIDs ...int) (*verifier.Report, error) {
		signed := saved.CloneVT()
		for _, id := range signerIDs {
			signed.Attestations = append(signed.Attestations,
				attestation.Sign(machinetest.DeriveKey("member", id), protocol.ReplicaID(id), b.GetAttestationScope(), proof.StateKind, marshalMessage(t, summary)))
		}
		alter(signed)
		var export bytes.Buffer
		header := &apiv1.ExportHeader{Genesis: b.GetState().GetGenesis(), Checkpoint: b.GetCheckpoint(), FirstRecordIndex: summary.RecordCount}
		require.NoError(t, b.storeHistory().store.WriteExportPart(&export, header, signed))
		return verifier.Verify(t.Context(), &export, verifier.Options{GenesisHash: b.GetState().GetNetworkID(), From: from, KnownCheckpoint: known})
	}
	keepState := func(*apiv1.SignedState) {}
	report, err := verifyFrom(start, keepState, 4, 6)
	require.NoError(t, err)
	require.True(t, report.IsAuthenticated && report.StartTime.Equal(start))
	require.Equal(t, b.GetCheckpoint().RecordCount, report.LastCheckpoint.RecordCount)

	for checkpoint, expected := range map[*verifier.Checkpoint]error{
		beforeState: verifier.ErrCheckpointBeforeStart, atState: verifier.ErrCheckpointBeforeStart, afterState: nil,
		{RecordCount: atState.RecordCount}: verifier.ErrHistoryChanged, {RecordCount: afterState.RecordCount}: verifier.ErrHistoryChanged,
	} {
		known = checkpoint
		_, err = verifyFrom(start, keepState, 4, 6)
		require.ErrorIs(t, err, expected)
	}
	known = nil
	for _, from := range []time.Time{{}, start.Add(-time.Millisecond)} {
		_, err = verifyFrom(from, keepState, 4, 6)
		require.ErrorIs(t, err, verifier.ErrStartsLate)
	}
	_, err = verifyFrom(start, keepState, 4, 4, 1, 2)
	require.ErrorContains(t, err, "1 of 3 members have attested")
	_, err = verifyFrom(start, func(signed *apiv1.SignedState) { signed.Holders = signed.Holders[:1] }, 4)
	require.ErrorContains(t, err, "holders are not those")
	require.NoError(t, b.sealRound(roundMs))
	other, _, err := proof.CompressState(b.CaptureSnapshot())
	require.NoError(t, err)
	_, err = verifyFrom(start, func(signed *apiv1.SignedState) { signed.CompressedState = other.CompressedState }, 4, 6)
	require.ErrorContains(t, err, "the members attested")
}

func BenchmarkProofsAtFullScale(b *testing.B) {
	ledger := machinetest.NewLedger(b, genesis.DefaultEpochLength, vfs.NewMem(), "/history")
	runWorkload(b, ledger, workloadConfig{relayCount: 6000, streamCount: 40_000, publisherCount: 1000, epochCount: 2, falseFlagsPerEpoch: 5000, droppersPerEpoch: 20})
	h := indexHistory(b, ledger.Genesis, ledger.GetHistory())
	for name, proven := range map[string]*apiv1.Proof{"payment": h.provePayment(h.settlement.Payments[0].RelayId), "ejection": h.proveEjection()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := h.verifyProof(proven)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(proven.SizeVT()-proven.KeyChain.SizeVT()), "proof-bytes")
		})
	}
}

// Founders 1 and 2 have long been replaced. They attest the present state, with the true history, under their own key.
func TestHoldersOfAnEarlierKeyCannotAttestThePresentState(t *testing.T) {
	t.Parallel()
	b := replaceFounders(t)
	require.NoError(t, b.sealRound(roundMs))
	snapshot, sealedRound := b.CaptureSnapshot(), b.GetView().UnsignedCheckpoints[0]
	b.runRound(5, 6)
	b.runRound(5, 6)
	chain, err := b.proveLastRound()
	require.NoError(t, err)
	founders := startHistoryFrom(t, b, 6)
	firstSharing := founders.GetBeaconState().Active
	verifyForgery := func(checkpoint *apiv1.LedgerCheckpoint) error {
		signed, summary, err := proof.CompressState(snapshot)
		require.NoError(t, err)
		summary.BeaconPublicKey, signed.Holders, signed.KeyChain = firstSharing.Commitments[0], firstSharing.Holders, chain
		for id := 1; id <= 2; id++ {
			signed.Attestations = append(signed.Attestations,
				attestation.Sign(machinetest.DeriveKey("member", id), protocol.ReplicaID(id), b.GetAttestationScope(), proof.StateKind, marshalMessage(t, summary)))
		}
		var export bytes.Buffer
		header := &apiv1.ExportHeader{Genesis: b.GetState().GetGenesis(), Checkpoint: checkpoint, FirstRecordIndex: summary.RecordCount}
		require.NoError(t, b.storeHistory().store.WriteExportPart(&export, header, signed))
		_, err = verifier.Verify(t.Context(), &export, verifier.Options{From: b.GetView().Time.Time()})
		return err
	}
	require.ErrorContains(t, verifyForgery(b.GetCheckpoint()), "does not await a round of beacon key")

	relabeled := sealedRound.CloneVT()
	relabeled.PublicKey = firstSharing.Commitments[0]
	snapshot.Header.UnsignedCheckpoints = []*apiv1.LedgerCheckpoint{relabeled}
	presentSharing := snapshot.Header.Beacon.Active
	snapshot.Header.Beacon = &apiv1.BeaconState{Pending: presentSharing} // The next record would activate it.
	require.ErrorContains(t, verifyForgery(b.GetCheckpoint()), "does not await a round of beacon key")

	snapshot.Header.Beacon = &apiv1.BeaconState{Active: presentSharing.CloneVT()}
	snapshot.Header.Beacon.Active.Commitments = firstSharing.Commitments
	require.ErrorContains(t, verifyForgery(b.GetCheckpoint()), "does not sign these records")

	selfSigned := relabeled.CloneVT()
	selfSigned.Signature = founders.newThresholdSigner(firstSharing, 1, 2)(b.GetScheme().EncodeCheckpointMessage(selfSigned))
	require.ErrorContains(t, verifyForgery(selfSigned), "reveals no round after its state")
}

func TestFirstRevealAfterASignedStateMustBeOfItsKey(t *testing.T) {
	t.Parallel()
	b := replaceFounders(t)
	firstKey := startHistoryFrom(t, b, 6).GetBeaconState().Active.Commitments[0]
	b.runRound(5, 6)
	require.NoError(t, proof.CheckFirstReveal(b.GetBeaconState().Active.Commitments[0], b.GetCheckpoint()))
	require.ErrorContains(t, proof.CheckFirstReveal(firstKey, b.GetCheckpoint()), "have attested the state before it")
}

// startHistoryFrom returns the first recordCount records of source.
func startHistoryFrom(t *testing.T, source *historyBuilder, recordCount int) *historyBuilder {
	return (&historyBuilder{Machine: source.Machine, t: t, records: source.records[:recordCount]}).forkHistory()
}
