// Package statetest drives a state.State in virtual time with deterministic keys, for tests and benchmarks.
package statetest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// InitialBalance is the genesis balance of Admin, Sponsor and Owner.
const InitialBalance = 1 << 50

// The keys of the fixed roles. Owner owns every relay.
var (
	Admin     = DeriveKey("admin")
	Sponsor   = DeriveKey("sponsor")
	Service   = DeriveKey("service")
	Publisher = DeriveKey("publisher")
	Owner     = DeriveKey("owner")
)

// DeriveKey returns the same key for the same label.
func DeriveKey(label string) identity.PrivateKey {
	return identity.NewKeyFromSeed(sha256.Sum256([]byte(label)))
}

// DeriveNodeKey returns the node key of the relay that JoinRelay gives this ID.
func DeriveNodeKey(id protocol.RelayID) identity.PrivateKey {
	return DeriveKey(fmt.Sprint("relay ", id))
}

// NewGenesis returns a valid genesis with one ledger member.
func NewGenesis(epochLength time.Duration) *apiv1.Genesis {
	initial := &apiv1.Genesis{
		FormatVersion: genesis.FormatVersion,
		Name:          "test",
		CreatedAtMs:   1_800_000_000_000,
		AdminKey:      Admin.Public().Bytes(),
		Parameters:    genesis.NewParameters(epochLength),
		Members:       []*apiv1.LedgerMember{genesis.NewMember(1, DeriveKey("ledger 1"), "127.0.0.1:7001", "127.0.0.1:7002")},
	}
	for _, key := range []identity.PrivateKey{Admin, Sponsor, Owner} {
		initial.Accounts = append(initial.Accounts, &apiv1.Account{Key: key.Public().Bytes(), Balance: InitialBalance})
	}
	return initial
}

// Network is a State with one admitted sponsor, and the record of what it returned.
type Network struct {
	*state.State
	// Silent holds the relays that AdvanceRound leaves out of its presence report.
	Silent map[protocol.RelayID]bool
	// AfterRound, when set, ends each AdvanceRound.
	AfterRound func()
	// Observe, if set, receives the outcome of each entry.
	Observe func(state.Outcome)
	// Events holds every event so far.
	Events []*apiv1.Event

	t            require.TestingT
	requestCount uint64
}

// NewNetwork returns a network in epoch 0.
func NewNetwork(t require.TestingT, epochLength time.Duration) *Network {
	return NewNetworkWithRules(t, epochLength, genesis.FormatVersion)
}

// NewNetworkWithRules is NewNetwork for a genesis of the given version.
func NewNetworkWithRules(t require.TestingT, epochLength time.Duration, version uint32) *Network {
	initial := NewGenesis(epochLength)
	initial.FormatVersion = version
	return NewNetworkWithGenesis(t, initial)
}

// NewNetworkWithGenesis is NewNetwork for a modified result of NewGenesis.
func NewNetworkWithGenesis(t require.TestingT, initial *apiv1.Genesis) *Network {
	created, err := state.New(initial)
	require.NoError(t, err)
	n := &Network{State: created, Silent: map[protocol.RelayID]bool{}, t: t}
	n.MustSubmit(Admin, &apiv1.AdmitSponsor{SponsorKey: Sponsor.Public().Bytes(), Name: "sponsor"})
	n.MustSubmit(Sponsor, &apiv1.SponsorServices{ServiceKey: Service.Public().Bytes(), IssuerAddresses: []string{"127.0.0.1:7003"}})
	return n
}

// Fork returns a network that continues from restored with the same request IDs and silent relays.
func (n *Network) Fork(t require.TestingT, restored *state.State) *Network {
	return &Network{State: restored, Silent: n.Silent, t: t, requestCount: n.requestCount}
}

func (n *Network) record(outcome state.Outcome) state.Outcome {
	n.Events = append(n.Events, outcome.Events...)
	if n.Observe != nil {
		n.Observe(outcome)
	}
	return outcome
}

// NewBody wraps action in a body with the next request ID.
func (n *Network) NewBody(action transaction.Action) *apiv1.TransactionBody {
	n.requestCount++
	body := transaction.NewBody(action)
	body.RequestId = binary.BigEndian.AppendUint64(make([]byte, transaction.RequestIDSize-8), n.requestCount)
	body.ExpiresAtMs = int64(n.GetTime().Add(transaction.DefaultLifetime))
	return body
}

// Submit applies action and returns its result.
func (n *Network) Submit(signer identity.PrivateKey, action transaction.Action) *apiv1.TransactionResult {
	return n.record(n.ApplyTransaction(signer.Public(), n.NewBody(action))).Result
}

// MustSubmit fails the test when action is rejected, and returns the result's IDs.
func (n *Network) MustSubmit(signer identity.PrivateKey, action transaction.Action) []uint64 {
	result := n.Submit(signer, action)
	require.NoError(n.t, transaction.GetResultError(result))
	return result.Ids
}

// NewJoin returns the action that joins the next relay.
func (n *Network) NewJoin(stake uint64) *apiv1.JoinRelay { return n.NewJoinFor(Owner.Public(), stake) }

// NewJoinFor is NewJoin for another owner than Owner.
func (n *Network) NewJoinFor(owner identity.PublicKey, stake uint64) *apiv1.JoinRelay {
	nodeKey := DeriveNodeKey(protocol.RelayID(n.GetRelayCount() + 1))
	return &apiv1.JoinRelay{
		NodeKey:       nodeKey.Public().Bytes(),
		NodeSignature: transaction.SignJoinProof(nodeKey, n.GetNetworkID(), owner),
		Address:       "127.0.0.1:7004",
		Stake:         stake,
	}
}

// JoinRelays bonds count relays with equal stake.
func (n *Network) JoinRelays(count int, stake uint64) {
	for range count {
		n.MustSubmit(Owner, n.NewJoin(stake))
	}
}

// NewOrder returns a valid stream order.
func NewOrder(name string, relayCount uint32, payPerEpoch, funding uint64) *apiv1.StreamOrder {
	return &apiv1.StreamOrder{TotalFunding: funding, Settings: &apiv1.StreamSettings{
		Name: name, PublisherKey: Publisher.Public().Bytes(), RelayCount: relayCount, PayPerEpoch: payPerEpoch, DeadlineMs: 2000,
	}}
}

// CreateStreams submits orders as Sponsor.
func (n *Network) CreateStreams(orders ...*apiv1.StreamOrder) []uint64 {
	return n.MustSubmit(Sponsor, &apiv1.CreateStreams{Streams: orders})
}

// Launch fills the vacant positions and advances to the first instant of epoch 1.
func (n *Network) Launch() {
	n.MustSubmit(Admin, &apiv1.LaunchNetwork{LaunchTimeMs: int64(n.GetTime()) + 2*n.GetParameters().RoundMs})
	n.AdvanceEpochs(1)
}

// AdvanceRound seals and reveals one round, which ends early at the end of an epoch, and then reports presence.
func (n *Network) AdvanceRound() {
	now := n.GetTime() + protocol.Timestamp(n.GetParameters().RoundMs)
	if epochEnd := n.GetNextEpochEnd(); epochEnd > n.GetTime() {
		now = min(now, epochEnd)
	}
	n.SealAndReveal(now)
	n.ReportPresence()
	if n.AfterRound != nil {
		n.AfterRound()
	}
}

// ReportPresence reports every relay that is not in Silent.
func (n *Network) ReportPresence() {
	var heardIDs []protocol.RelayID
	for id := protocol.RelayID(1); int(id) <= n.GetRelayCount(); id++ {
		if !n.Silent[id] {
			heardIDs = append(heardIDs, id)
		}
	}
	n.record(n.RecordPresence(heardIDs))
}

// SealAndReveal seals a round at now and reveals it.
func (n *Network) SealAndReveal(now protocol.Timestamp) {
	n.Seal(now)
	n.Reveal()
}

// Seal seals a round at now.
func (n *Network) Seal(now protocol.Timestamp) { n.record(n.SealRound(now)) }

// Reveal reveals the oldest sealed round with randomness derived from its number.
func (n *Network) Reveal() {
	round := n.GetRevealedRound() + 1
	outcome, err := n.RevealRound(round, sha256.Sum256(fmt.Append(nil, round)))
	require.NoError(n.t, err)
	n.record(outcome)
}

// AdvanceTime advances by whole rounds until duration has passed.
func (n *Network) AdvanceTime(duration time.Duration) {
	for end := n.GetTime().Add(duration); n.GetTime() < end; {
		n.AdvanceRound()
	}
}

// AdvanceEpochs advances to the first instant of the count-th next epoch.
func (n *Network) AdvanceEpochs(count int) {
	for target := n.GetEpoch() + protocol.Epoch(count); n.GetEpoch() < target; {
		n.AdvanceRound()
	}
}

// ListSettlements returns the settlements so far, in order.
func (n *Network) ListSettlements() (settlements []*apiv1.Settlement) {
	for _, event := range n.Events {
		if settlement := event.GetEpochSettled(); settlement != nil {
			settlements = append(settlements, settlement)
		}
	}
	return settlements
}
