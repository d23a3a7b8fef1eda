package state_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	epochLength = 600 * time.Second
	largeStake  = 1_000_000
)

var (
	admin, sponsor, owner = statetest.Admin, statetest.Sponsor, statetest.Owner
	service, publisher    = statetest.Service, statetest.Publisher
	unknownSigner         = statetest.DeriveKey("stranger")
	newOrder              = statetest.NewOrder
)

// launchNetwork returns a network at the start of epoch 1, whose invariants are checked when the test ends.
func launchNetwork(t *testing.T, relayCount int, stake uint64, orders ...*apiv1.StreamOrder) *statetest.Network {
	return launchNetworkWithRules(t, state.MaxRulesVersion, relayCount, stake, orders...)
}

func launchNetworkWithRules(t *testing.T, version uint32, relayCount int, stake uint64, orders ...*apiv1.StreamOrder) *statetest.Network {
	network := statetest.NewNetworkWithRules(t, epochLength, version)
	network.JoinRelays(relayCount, stake)
	network.CreateStreams(orders...)
	network.Launch()
	t.Cleanup(func() { require.NoError(t, network.CheckInvariants()) })
	return network
}

func getHolder(network *statetest.Network, streamID protocol.StreamID, position int) protocol.RelayID {
	return protocol.RelayID(network.GetStream(streamID).RelayIds[position])
}

func getLastSettlement(network *statetest.Network) *apiv1.Settlement {
	settlements := network.ListSettlements()
	return settlements[len(settlements)-1]
}

func getPayment(settlement *apiv1.Settlement, relayID protocol.RelayID) *apiv1.Payment {
	for _, payment := range settlement.Payments {
		if payment.RelayId == uint32(relayID) {
			return payment
		}
	}
	return nil
}

func newSentinelRecord(accusedID protocol.RelayID) *apiv1.SentinelRecord {
	return &apiv1.SentinelRecord{
		AccusedId: uint32(accusedID), Charge: apiv1.Charge_CHARGE_DROPPING, Samples: &apiv1.SampleSummary{SampleCount: 900, MissCount: 90, LogEvidenceMillis: 30_000},
	}
}

func newBallot(voted *apiv1.Case, finding apiv1.Finding) *apiv1.CastVote {
	return &apiv1.CastVote{
		CaseId:       voted.Id,
		PanelIndex:   uint32(max(len(voted.Panels), 1) - 1),
		Finding:      finding,
		ObservedLoss: finding == apiv1.Finding_FINDING_GUILTY,
		Samples:      &apiv1.SampleSummary{SampleCount: 100, Commitment: make([]byte, 32)},
	}
}

// decideCase has every seat vote finding until the open case against accusedID closes.
func decideCase(t *testing.T, network *statetest.Network, accusedID protocol.RelayID, finding apiv1.Finding) {
	decideCaseWith(t, network, accusedID, func(voted *apiv1.Case) *apiv1.CastVote { return newBallot(voted, finding) })
}

func decideCaseWith(t *testing.T, network *statetest.Network, accusedID protocol.RelayID, getBallot func(*apiv1.Case) *apiv1.CastVote) {
	caseID := protocol.CaseID(network.GetRelay(accusedID).OpenCaseId)
	require.NotZero(t, caseID)
	for roundCount := 0; network.GetCase(caseID) != nil; roundCount++ {
		require.Less(t, roundCount, 10)
		network.AdvanceRound()
		voted := network.GetCase(caseID)
		for _, seat := range court.GetCurrentPanel(voted).GetSeats() {
			network.Submit(statetest.DeriveNodeKey(protocol.RelayID(seat)), getBallot(voted))
		}
	}
}

func writeSnapshot(t require.TestingT, network *statetest.Network) []byte {
	var encoded bytes.Buffer
	require.NoError(t, network.WriteSnapshot(&encoded))
	return encoded.Bytes()
}

func forkNetwork(t require.TestingT, network *statetest.Network) *statetest.Network {
	restored, err := state.ReadSnapshot(network.GetGenesis(), bytes.NewReader(writeSnapshot(t, network)))
	require.NoError(t, err)
	return network.Fork(t, restored)
}

// encodeRecords returns every record that a client can read, to show that an entry changed none. It adds the
// burned money to the balance of payer, so that a fee of payer makes no difference.
func encodeRecords(network *statetest.Network, payer identity.PrivateKey) (encoded []byte) {
	add := func(record interface{ MarshalVT() ([]byte, error) }) {
		part, _ := record.MarshalVT()
		encoded = append(encoded, part...)
	}
	status := network.GetStatus()
	add(&apiv1.Account{Balance: uint64(network.GetBalance(payer.Public())) + status.Burned})
	status.Burned = 0
	add(status)
	add(network.GetSponsor(1))
	add(&apiv1.Genesis{Members: network.GetLedgerMembers()})
	for id := range network.GetRelayCount() {
		add(network.GetRelay(protocol.RelayID(id + 1)))
	}
	for id := range network.GetStreamCount() {
		add(network.GetStream(protocol.StreamID(id + 1)))
	}
	for _, id := range network.GetOpenCaseIDs() {
		add(network.GetCase(id))
	}
	for _, account := range network.GetGenesis().Accounts {
		if key := identity.PublicKey(account.Key); key != payer.Public() {
			add(&apiv1.Account{Balance: uint64(network.GetBalance(key))})
		}
	}
	return encoded
}
