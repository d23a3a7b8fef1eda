// Package state is the ledger's deterministic state machine: accounts, sponsors, streams, relays, assignment,
// presence and settlement, with the court embedded. It imports no network, disk or clock. Time arrives through
// SealRound and randomness through RevealRound, so equal inputs give byte-identical snapshots.
//
// Every transaction is validated in full before its first mutation. Sums of money cannot overflow, because genesis
// bounds the supply and no operation creates money.
//
// A State is not safe for concurrent mutation. Getters and WriteSnapshot only read, and may run concurrently with
// one another. Every message that a State returns is a copy that the caller may keep, unless stated otherwise.
package state

import (
	"container/list"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/pay"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// State is the replicated state of one network.
type State struct {
	genesis    *apiv1.Genesis
	parameters *apiv1.Parameters
	networkID  protocol.NetworkID
	supply     uint64

	// A snapshot stores these fields.
	header   *statepb.StateHeader
	balances map[identity.PublicKey]uint64
	// usedFreeUnits holds the free fee units that each key has used in the current period.
	usedFreeUnits map[identity.PublicKey]uint64
	sponsors      *table[sponsor]
	relays        *table[relay]
	streams       *table[stream]
	publishers    map[identity.PublicKey]*statepb.PublisherRecord
	requests      requestWindow
	court         *court.Court

	// These fields derive from the stored ones; ReadSnapshot rebuilds them.
	rules              *ruleSet
	pay                pay.Rules
	sponsorsByKey      map[identity.PublicKey]*sponsor // By sponsor key and by service key.
	relaysByNodeKey    map[identity.PublicKey]*relay
	retiredNodeKeys    map[identity.PublicKey]bool
	relaysByOwner      map[identity.PublicKey][]protocol.RelayID
	streamsByPublisher map[identity.PublicKey][]protocol.StreamID
	liveStreamCounts   map[identity.PublicKey]int // By publisher key.
	stakedRelayCounts  map[identity.PublicKey]int // Relays that have not withdrawn, by owner key.
	liveStreams        []*stream                  // By ascending ID. A refunded stream stays until the epoch ends.
	pool               []*relay                   // Assignable relays by descending stake, then ascending ID.
	presentRelays      list.List                  // Of *relay, by ascending heard_round.
	absentRelays       idSet[protocol.RelayID]
	leavingRelays      idSet[protocol.RelayID]
	vacantStreams      idSet[protocol.StreamID] // Streams that wait for the next draw.
	starvedStreams     idSet[protocol.StreamID]
	undatedRunLogs     idSet[protocol.StreamID] // Streams with a superseded run that the next seal gives its lease end.
	totals             totals

	// beaconState belongs to the machine. It is nil in a simulation that has no beacon.
	beaconState *apiv1.BeaconState

	// pending collects the effects of the entry that is being applied.
	pending Outcome
	// Between entries, pendingMovements holds the deferred fees.
	pendingMovements       []*apiv1.Movement
	hasUnknownDeferredFees bool
}

// totals are maintained incrementally, so that no round scans the relays or the streams.
type totals struct {
	activeRelayCount      uint32
	maintenanceRelayCount uint32
	absentRelayCount      uint32 // Those of absentRelays for which countsAsAbsent is true.
	memberStake           uint64
	absentStake           uint64
	stakedRelayCount      int
	liveStreamCount       int
	openStreamCount       uint32
	positionCount         uint64
	positionPay           uint64 // Sum of positionLoad.pay over all positions, vacant ones included.
	deliveriesPerEpoch    uint64
	// sentinelDeliveries is the part of deliveriesPerEpoch whose sponsors run a sentinel.
	sentinelDeliveries uint64
}

// New returns the state of a network before its first ledger entry.
func New(initial *apiv1.Genesis) (*State, error) {
	s, err := newEmptyState(initial)
	if err != nil {
		return nil, err
	}
	s.header = &statepb.StateHeader{
		TimeMs:     initial.CreatedAtMs,
		Members:    cloneMembers(initial.Members),
		Membership: new(apiv1.Membership),
	}
	s.rules = getRuleSet(1)
	s.pay = s.newPayRules()
	for _, member := range initial.Members {
		s.header.LastMemberId = max(s.header.LastMemberId, member.Id)
	}
	for _, account := range initial.Accounts {
		s.balances[identity.PublicKey(account.Key)] = account.Balance
	}
	s.court = court.New(s.parameters, courtLedger{s})
	for s.rules.version < initial.FormatVersion {
		s.activateNextRules()
	}
	return s, nil
}

func newEmptyState(initial *apiv1.Genesis) (*State, error) {
	if err := genesis.Validate(initial); err != nil {
		return nil, err
	}
	initial = initial.CloneVT()
	var supply uint64
	for _, account := range initial.Accounts {
		supply += account.Balance
	}
	return &State{
		genesis:            initial,
		parameters:         initial.Parameters,
		networkID:          genesis.GetNetworkID(initial),
		balances:           make(map[identity.PublicKey]uint64),
		usedFreeUnits:      make(map[identity.PublicKey]uint64),
		supply:             supply,
		sponsors:           new(table[sponsor]),
		relays:             new(table[relay]),
		streams:            new(table[stream]),
		publishers:         make(map[identity.PublicKey]*statepb.PublisherRecord),
		liveStreamCounts:   make(map[identity.PublicKey]int),
		stakedRelayCounts:  make(map[identity.PublicKey]int),
		requests:           newRequestWindow(),
		sponsorsByKey:      make(map[identity.PublicKey]*sponsor),
		relaysByNodeKey:    make(map[identity.PublicKey]*relay),
		retiredNodeKeys:    make(map[identity.PublicKey]bool),
		relaysByOwner:      make(map[identity.PublicKey][]protocol.RelayID),
		streamsByPublisher: make(map[identity.PublicKey][]protocol.StreamID),
		absentRelays:       make(idSet[protocol.RelayID]),
		leavingRelays:      make(idSet[protocol.RelayID]),
		vacantStreams:      make(idSet[protocol.StreamID]),
		undatedRunLogs:     make(idSet[protocol.StreamID]),
		starvedStreams:     make(idSet[protocol.StreamID]),
	}, nil
}

// SetBeaconState gives the rules the immutable state of key generation as of the next entry.
func (s *State) SetBeaconState(beaconState *apiv1.BeaconState) { s.beaconState = beaconState }
