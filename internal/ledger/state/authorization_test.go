package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// admitSecondSponsor returns a key that is both the sponsor key and the service key of a sponsor without streams.
func admitSecondSponsor(network *statetest.Network) identity.PrivateKey {
	key := statetest.DeriveKey("second sponsor")
	network.MustSubmit(admin, &apiv1.AdmitSponsor{SponsorKey: key.Public().Bytes(), Name: "second"})
	network.MustSubmit(key, &apiv1.SponsorServices{ServiceKey: key.Public().Bytes(), IssuerAddresses: []string{"127.0.0.1:7005"}})
	return key
}

func TestSponsorAccusesOnlyRelaysThatServedIt(t *testing.T) {
	for name, actions := range map[string][]transaction.Action{
		"maintenance":            {&apiv1.SetMaintenance{RelayId: 1, Enabled: true}},
		"left":                   {&apiv1.LeaveRelay{RelayId: 1}},
		"left after maintenance": {&apiv1.SetMaintenance{RelayId: 1, Enabled: true}, &apiv1.LeaveRelay{RelayId: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			network := launchWideNetwork(t)
			secondSponsor := admitSecondSponsor(network)
			for _, action := range actions {
				network.MustSubmit(owner, action)
			}
			network.AdvanceEpochs(1)
			require.Empty(t, network.GetStreamIDsOfRelay(1))
			require.Equal(t, transaction.Unauthorized, network.Submit(secondSponsor, newSentinelRecord(1)).RejectionCode)
			network.MustSubmit(service, newSentinelRecord(1))
		})
	}
}

func TestPublisherKeyBelongsToOneSponsor(t *testing.T) {
	network := launchWideNetwork(t)
	result := network.Submit(admitSecondSponsor(network), &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder("quotes", 5, 100, 0)}})
	require.Equal(t, transaction.Conflict, result.RejectionCode)
	require.Len(t, network.GetStreamIDsOfPublisher(publisher.Public()), 1)
}

func TestCaseStoresNoUnknownFields(t *testing.T) {
	network := launchWideNetwork(t)
	caseID := protocol.CaseID(network.MustSubmit(service, newSentinelRecord(1))[0])
	network.AdvanceRound()
	voted := network.GetCase(caseID)
	jurorID := protocol.RelayID(court.GetCurrentPanel(voted).Seats[0])

	padding := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 10_000))
	for _, padded := range []struct {
		signer identity.PrivateKey
		action transaction.Action
	}{
		{statetest.DeriveNodeKey(3), &apiv1.FlagRelay{AccusedId: 2, Charge: apiv1.Charge_CHARGE_DROPPING}},
		{service, newSentinelRecord(2)},
		{statetest.DeriveNodeKey(jurorID), newBallot(voted, apiv1.Finding_FINDING_INNOCENT)},
	} {
		padded.action.ProtoReflect().SetUnknown(padding)
		require.Equal(t, transaction.Malformed, network.Submit(padded.signer, padded.action).RejectionCode, "%T", padded.action)
	}
}
