// Package machinetest builds genuine ledger histories for tests, without a network or a clock.
package machinetest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// StartTime is the creation time of every genesis of this package: 2027-01-01T00:00:00Z.
const StartTime protocol.Timestamp = 1_798_761_600_000

// DeriveKey returns the fixed key of the index-th holder of role.
func DeriveKey(role string, index int) identity.PrivateKey {
	return identity.NewKeyFromSeed(sha256.Sum256(fmt.Appendf(nil, "%s %d", role, index)))
}

// NewMember returns ledger member id, whose node key is DeriveKey("member", id).
func NewMember(id int) *apiv1.LedgerMember {
	nodeKey := DeriveKey("member", id)
	return &apiv1.LedgerMember{
		Id:          uint64(id),
		NodeKey:     nodeKey.Public().Bytes(),
		KeygenKey:   beacon.DeriveKeygenKey(nodeKey),
		PeerAddress: fmt.Sprintf("ledger%d.invalid:7400", id),
		ApiAddress:  fmt.Sprintf("ledger%d.invalid:7401", id),
	}
}

// NewGenesis returns a genesis with members 1 to memberCount. DeriveKey("admin", 0) holds all of the money.
func NewGenesis(memberCount int, epochLength time.Duration) *apiv1.Genesis {
	adminKey := DeriveKey("admin", 0).Public().Bytes()
	created := &apiv1.Genesis{
		FormatVersion: genesis.FormatVersion,
		Name:          "test",
		CreatedAtMs:   int64(StartTime),
		AdminKey:      adminKey,
		Parameters:    genesis.NewParameters(epochLength),
		Accounts:      []*apiv1.Account{{Key: adminKey, Balance: 1 << 50}},
	}
	for id := 1; id <= memberCount; id++ {
		created.Members = append(created.Members, NewMember(id))
	}
	return created
}

// Ledger is a one-member ledger that applies each entry at once. Its history depends only on the calls made.
type Ledger struct {
	*machinestore.Machine
	Genesis *apiv1.Genesis

	t            testing.TB
	member       *beacon.Member
	requestCount uint64
}

// NewLedger returns a ledger that has completed key generation and keeps its history in directory.
func NewLedger(t testing.TB, epochLength time.Duration, fileSystem vfs.FS, directory string) *Ledger {
	return NewLedgerWithRules(t, epochLength, genesis.FormatVersion, fileSystem, directory)
}

// NewLedgerWithRules is NewLedger for a genesis of the given version.
func NewLedgerWithRules(t testing.TB, epochLength time.Duration, version uint32, fileSystem vfs.FS, directory string) *Ledger {
	l := &Ledger{t: t, Genesis: NewGenesis(1, epochLength)}
	l.Genesis.FormatVersion = version
	var err error
	l.Machine, err = machinestore.Open(machinestore.Config{Genesis: l.Genesis, FS: fileSystem, Directory: directory})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	require.NoError(t, l.Reset())
	l.member = beacon.NewMember(l.GetMachine().GetScheme(), 1, DeriveKey("member", 1), rand.NewChaCha8([32]byte{}))
	for l.GetMachine().GetBeaconState().Active == nil {
		message, err := l.member.CreateKeygenMessage(l.GetMachine().GetBeaconState())
		require.NoError(t, err)
		l.applyMessage(&apiv1.Entry{Kind: &apiv1.Entry_Keygen{Keygen: message}})
	}
	return l
}

// ApplyEntry applies an encoded entry that must not be ignored, and verifies none of its signatures.
func (l *Ledger) ApplyEntry(encoded []byte) machine.Applied {
	applied, err := l.ApplyUnchecked(encoded)
	require.NoError(l.t, err)
	require.NoError(l.t, applied.Ignored)
	return applied
}

func (l *Ledger) applyMessage(entry *apiv1.Entry) machine.Applied {
	encoded, err := entry.MarshalVT()
	require.NoError(l.t, err)
	return l.ApplyEntry(encoded)
}

// Submit completes body, signs it and applies it. The transaction may be rejected.
func (l *Ledger) Submit(signer identity.PrivateKey, body *apiv1.TransactionBody) machine.Applied {
	state := l.GetMachine().GetState()
	l.requestCount++
	body.RequestId = binary.BigEndian.AppendUint64(make([]byte, transaction.RequestIDSize-8), l.requestCount)
	body.ExpiresAtMs = int64(state.GetTime().Add(transaction.DefaultLifetime))
	return l.ApplyEntry(machine.EncodeTransaction(transaction.Sign(signer, state.GetNetworkID(), body)))
}

// RunRound seals a round one round length after the previous one, reveals it, and returns the events of both.
func (l *Ledger) RunRound() []*apiv1.Event {
	view := l.GetMachine().GetView()
	seal := &apiv1.SealRound{Round: uint64(view.SealedRound) + 1, TimeMs: int64(view.Time) + l.Genesis.Parameters.RoundMs}
	AttachWindows(view, seal, 1)
	sealed := l.applyMessage(&apiv1.Entry{Kind: &apiv1.Entry_SealRound{SealRound: seal}})

	// With one member, its share is the threshold signature.
	scheme, view := l.GetMachine().GetScheme(), l.GetMachine().GetView()
	signature, err := l.member.SignShare(view.BeaconState.Active, scheme.EncodeCheckpointMessage(view.UnsignedCheckpoints[0]))
	require.NoError(l.t, err)
	reveal := &apiv1.RevealRound{Round: seal.Round, Signature: signature}
	return append(sealed.Events, l.applyMessage(&apiv1.Entry{Kind: &apiv1.Entry_RevealRound{RevealRound: reveal}}).Events...)
}

// AttachWindows adds the consent of memberIDs to the seal that follows view, if its rules ask for that.
func AttachWindows(view machine.View, seal *apiv1.SealRound, memberIDs ...int) {
	for _, id := range memberIDs {
		if sealTime := protocol.Timestamp(seal.TimeMs); view.RulesVersion >= machine.AttestedRulesVersion {
			seal.Windows = append(seal.Windows, machine.AttestSealWindow(DeriveKey("member", id), protocol.ReplicaID(id), view, sealTime, sealTime))
		}
	}
}

// WriteExport writes the history up to the last seal.
func (l *Ledger) WriteExport(writer io.Writer) {
	require.NoError(l.t, l.GetHistory().WriteExport(writer, l.Genesis, l.GetMachine().GetCheckpoint()))
}

// EncodePresence returns the entry in which member memberID reports that it hears from relayIDs at source's time.
func EncodePresence(source *machine.Machine, memberID int, relayIDs []protocol.RelayID) []byte {
	ledger := source.GetState()
	if ledger.GetRulesVersion() < state.SightingsRulesVersion {
		return machine.EncodePresence(protocol.ReplicaID(memberID), relayIDs)
	}
	report := ledger.NewSightings(int64(ledger.GetTime()), relayIDs)
	return machine.EncodeSightings(DeriveKey("member", memberID), protocol.ReplicaID(memberID), source.GetAttestationScope(), report)
}
