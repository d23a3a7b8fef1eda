package proof

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/protocol"
)

// ErrUnprovable reports a round whose key no chain traces to the genesis. Only a whole export shows such a history.
var ErrUnprovable = errors.New("its beacon key was made under rules 1, or without a handover from the genesis members")

// History is the source of the records. historystore.Store implements it.
type History interface {
	GetRecordCount() uint64
	GetRootHash(recordCount uint64) (protocol.Hash, error)
	ScanRecords(startIndex, endIndex uint64, visit func(index uint64, record []byte) error) error
	ProveInclusion(index uint64, checkpoint *apiv1.LedgerCheckpoint) (*apiv1.InclusionProof, error)
}

// Builder makes one proof. Each record that it is given must precede a revealed round.
type Builder struct {
	genesis *apiv1.Genesis
	scheme  beacon.Scheme
	history History
	// sessions has the record indexes of each key generation's deals, oldest first.
	sessions [][]uint64
	// used has the links that the proof needs so far.
	cached, used KeyCache
}

// NewBuilder takes the record indexes of the deals of each session of key generation, oldest first.
func NewBuilder(initial *apiv1.Genesis, source History, sessions [][]uint64, cached KeyCache) *Builder {
	return &Builder{
		genesis: initial, scheme: beacon.NewScheme(genesis.GetNetworkID(initial), nil), history: source, sessions: sessions, cached: cached,
	}
}

// GetKeyChain covers every round that the builder has used.
func (b *Builder) GetKeyChain() *apiv1.KeyChain { return b.used.GetKeyChain(b.genesis) }

// GetUsedKeys returns the links of GetKeyChain.
func (b *Builder) GetUsedKeys() KeyCache { return b.used }

// ProvePayment returns nil if the settlement at recordIndex has no payment for the relay.
func (b *Builder) ProvePayment(recordIndex, epoch uint64, relayID uint32) (*apiv1.PaymentProof, error) {
	settlement, outcome, err := b.proveRecord(recordIndex)
	if err != nil {
		return nil, err
	}
	proof, err := history.ProvePayment(outcome.Events, epoch, relayID)
	if proof == nil || err != nil {
		return nil, err
	}
	if proof.Checkpoint = settlement.Checkpoint; len(proof.Checkpoint.PaymentsRoot) == 0 {
		return &apiv1.PaymentProof{Epoch: epoch, RelayId: relayID, Settlement: settlement}, nil
	}
	return proof, nil
}

// ProveCase proves the case that the record at recordIndex closed.
func (b *Builder) ProveCase(recordIndex, caseID uint64, getMembership func(protocol.Epoch) (*apiv1.Membership, error)) (*apiv1.CaseProof, error) {
	closure, outcome, err := b.proveRecord(recordIndex)
	if err != nil {
		return nil, err
	}
	proof := &apiv1.CaseProof{CaseId: caseID, Closure: closure}
	for _, panel := range findClosedCase(outcome.Events, caseID).GetPanels() {
		if len(panel.Seats) == 0 {
			continue
		}
		round, err := b.ProveRound(panel.BeaconRound, recordIndex)
		if err != nil {
			return nil, err
		}
		if proof.Rounds = append(proof.Rounds, round); len(proof.Memberships) > 0 && proof.Memberships[len(proof.Memberships)-1].Epoch == panel.MembershipEpoch {
			continue
		}
		membership, err := getMembership(protocol.Epoch(panel.MembershipEpoch))
		if err != nil {
			return nil, err
		}
		proof.Memberships = append(proof.Memberships, &apiv1.Membership{Epoch: panel.MembershipEpoch, RelayIds: membership.GetRelayIds(), Stakes: membership.GetStakes()})
	}
	return proof, nil
}

func (b *Builder) proveRecord(index uint64) (*apiv1.InclusionProof, *apiv1.Outcome, error) {
	checkpoint, err := b.proveNextRound(index, len(b.sessions))
	if err != nil {
		return nil, nil, err
	}
	inclusion, err := b.history.ProveInclusion(index, checkpoint)
	if err != nil {
		return nil, nil, err
	}
	_, outcome, err := history.DecodeRecord(inclusion.Record)
	return inclusion, outcome, err
}

// findEntry returns the first record from startIndex on whose entry matches.
func (b *Builder) findEntry(startIndex uint64, matches func(*apiv1.Entry) bool) (foundIndex uint64, entry *apiv1.Entry, outcome *apiv1.Outcome, err error) {
	err = b.history.ScanRecords(startIndex, b.history.GetRecordCount(), func(index uint64, record []byte) (err error) {
		if entry, outcome, err = history.DecodeRecord(record); err == nil && matches(entry) {
			foundIndex, err = index, io.EOF
		}
		return err
	})
	if err == io.EOF { //nolint:errorlint // Only the callback returns it bare.
		return foundIndex, entry, outcome, nil
	}
	return 0, nil, nil, cmp.Or(err, fmt.Errorf("no round follows record %d yet", startIndex))
}

func isSeal(entry *apiv1.Entry) bool { return entry.GetSealRound() != nil }

// ProveRound returns the signed checkpoint of a round that was sealed by the record at endIndex, and adds its key to the chain.
func (b *Builder) ProveRound(round, endIndex uint64) (_ *apiv1.LedgerCheckpoint, err error) {
	hasReachedRound := func(distance int) bool {
		_, entry, _, findErr := b.findEntry(endIndex-uint64(distance), isSeal)
		err = cmp.Or(err, findErr)
		return entry.GetSealRound().GetRound() <= round
	}
	// The search starts near endIndex, so that a recent case reads no old segment.
	limit := 1
	for uint64(limit) < endIndex && !hasReachedRound(limit) {
		limit *= 2
	}
	distance := sort.Search(min(limit, int(endIndex)), hasReachedRound)
	if err != nil {
		return nil, err
	}
	return b.proveNextRound(endIndex-uint64(distance), len(b.sessions))
}

// proveNextRound is ProveRound for the first seal from startIndex on. It tries the keys of the first sessionCount sessions.
func (b *Builder) proveNextRound(startIndex uint64, sessionCount int) (*apiv1.LedgerCheckpoint, error) {
	sealIndex, sealed, outcome, err := b.findEntry(startIndex, isSeal)
	if err != nil {
		return nil, err
	}
	seal := sealed.GetSealRound()
	revealIndex, revealed, _, revealErr := b.findEntry(sealIndex, func(entry *apiv1.Entry) bool { return entry.GetRevealRound().GetRound() == seal.Round })
	rootHash, rootErr := b.history.GetRootHash(sealIndex + 1)
	if err := errors.Join(revealErr, rootErr); err != nil {
		return nil, err
	}
	checkpoint := &apiv1.LedgerCheckpoint{
		Round: seal.Round, TimeMs: seal.TimeMs, RecordCount: sealIndex + 1, RootHash: rootHash[:], Signature: revealed.GetRevealRound().Signature,
	}
	// The history records neither which key signed a round, nor whether its rules committed to the payments.
	paymentsRoots := slices.CompactFunc([][]byte{history.ComputePaymentsRoot(outcome.Events), nil}, slices.Equal)
	// The beacon signs the ledger's time after the seal. After an outage that stops early, where the seal's last event is.
	timesMs := []int64{seal.TimeMs}
	if count := len(outcome.Events); count > 0 && outcome.Events[count-1].TimeMs != seal.TimeMs {
		timesMs = append(timesMs, outcome.Events[count-1].TimeMs)
	}
	matchSigner := func(publicKey []byte) bool {
		for _, timeMs := range timesMs {
			for _, paymentsRoot := range paymentsRoots {
				if checkpoint.PublicKey, checkpoint.TimeMs, checkpoint.PaymentsRoot = publicKey, timeMs, paymentsRoot; b.scheme.VerifyCheckpoint(checkpoint) == nil {
					return true
				}
			}
		}
		return false
	}
	for _, known := range slices.Backward(b.cached.links) {
		if matchSigner(known.publicKey) {
			b.used.copyLink(b.cached, known.publicKey)
			return checkpoint, nil
		}
	}
	for index, dealIndexes := range slices.Backward(b.sessions[:sessionCount]) {
		if dealIndexes[0] > revealIndex {
			continue
		}
		deals, err := b.readDeals(dealIndexes)
		if err != nil {
			return nil, err
		}
		if key, err := b.scheme.CombineProvenDeals(deals); err == nil && matchSigner(key.PublicKey) {
			return checkpoint, b.addLink(index, deals, key.PublicKey)
		}
	}
	return nil, fmt.Errorf("round %d: %w", seal.Round, ErrUnprovable)
}

func (b *Builder) readDeals(recordIndexes []uint64) (deals []*apiv1.KeygenMessage, _ error) {
	for _, index := range recordIndexes {
		_, entry, _, err := b.findEntry(index, func(*apiv1.Entry) bool { return true })
		if err != nil {
			return nil, err
		}
		deals = append(deals, entry.GetKeygen())
	}
	return deals, nil
}

// addLink relies on the handover: a key is not active before its predecessor has signed a round after its deals.
func (b *Builder) addLink(sessionIndex int, deals []*apiv1.KeygenMessage, publicKey []byte) error {
	if b.used.HasKey(publicKey) {
		return nil
	}
	if b.scheme.IsSignedByMajority(deals, b.genesis.Members) {
		b.used.links = append(b.used.links, keyedLink{publicKey, &apiv1.KeyLink{FounderDeals: deals}})
		return nil
	}
	dealIndexes, link := b.sessions[sessionIndex], new(apiv1.KeyLink)
	handover, err := b.proveNextRound(dealIndexes[len(dealIndexes)-1], sessionIndex)
	if err != nil {
		return err
	}
	for _, index := range dealIndexes {
		recorded, err := b.history.ProveInclusion(index, handover)
		if err != nil {
			return err
		}
		link.RecordedDeals = append(link.RecordedDeals, recorded)
	}
	b.used.links = append(b.used.links, keyedLink{publicKey, link})
	return nil
}
