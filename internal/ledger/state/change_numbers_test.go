package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func newOrderedBody(network *statetest.Network, action transaction.Action) *apiv1.TransactionBody {
	body := network.NewBody(action)
	body.KnownChangeCount = new(network.GetStatus().ChangeCount)
	return body
}

func applyBody(network *statetest.Network, signer identity.PrivateKey, body *apiv1.TransactionBody) apiv1.RejectionCode {
	return network.ApplyTransaction(signer.Public(), body).Result.GetRejectionCode()
}

func TestDelayedTransactionIsSupersededOnlyByAChangeOfItsSubject(t *testing.T) {
	type actions = []transaction.Action
	template := statetest.NewNetwork(t, epochLength)
	newLaunch := func(delayMs int64) transaction.Action {
		return &apiv1.LaunchNetwork{LaunchTimeMs: int64(template.GetTime()) + delayMs}
	}
	newAdmission := func(key identity.PrivateKey, name string, isRestricted bool) transaction.Action {
		return &apiv1.AdmitSponsor{SponsorKey: key.Public().Bytes(), Name: name, Restricted: isRestricted}
	}
	newServices := func(address string) transaction.Action {
		return &apiv1.SponsorServices{ServiceKey: service.Public().Bytes(), IssuerAddresses: []string{address}}
	}
	newUpdate := func(streamID uint32, payPerEpoch uint64) transaction.Action {
		return &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: streamID, PayPerEpoch: &payPerEpoch}}}
	}
	newKeyReplacement := func(label string) transaction.Action {
		key := statetest.DeriveKey(label)
		return &apiv1.ReplaceNodeKey{RelayId: 1, NodeKey: key.Public().Bytes(), NodeSignature: transaction.SignJoinProof(key, template.GetNetworkID(), owner.Public())}
	}
	newSettings := func(update *apiv1.StreamUpdate) transaction.Action {
		update.StreamId = 1
		return &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{update}}
	}
	relayCount, deadline := newSettings(&apiv1.StreamUpdate{RelayCount: new(uint32(3))}), newSettings(&apiv1.StreamUpdate{DeadlineMs: new(int64(3000))})
	publisherKey, rate := newSettings(&apiv1.StreamUpdate{PublisherKey: unknownSigner.Public().Bytes()}), newSettings(&apiv1.StreamUpdate{DeclaredMessagesPerS: new(uint32(0))})
	start, end := &apiv1.SetMaintenance{RelayId: 1, Enabled: true}, &apiv1.SetMaintenance{RelayId: 1}
	creation := &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder("news", 5, 500, 5000)}}
	revokeAlice, restoreAlice := newRevokeAccounts(template, time.Hour, "alice"), newRevokeAccounts(template, 0, "alice")
	budget := &apiv1.SetBudget{MonthlyLimit: 100_000, RunwayMs: 10 * epochLength.Milliseconds()}
	tests := map[string]struct {
		signer       identity.PrivateKey
		delayed      transaction.Action
		later        actions
		isSuperseded bool
	}{
		"maintenance":               {owner, start, actions{start, end}, true},
		"end without effect":        {owner, start, actions{end}, true},
		"relay address":             {owner, &apiv1.UpdateRelay{RelayId: 1, Address: "a:1"}, actions{&apiv1.UpdateRelay{RelayId: 1, Address: "a:2"}}, true},
		"node key":                  {owner, newKeyReplacement("second"), actions{newKeyReplacement("third")}, true},
		"stream pay":                {sponsor, newUpdate(1, 600), actions{newUpdate(1, 700)}, true},
		"closed stream":             {sponsor, creation, actions{creation, &apiv1.CloseStream{StreamId: 3}}, true},
		"closed streams":            {sponsor, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder("quotes", 5, 500, 5000)}}, actions{&apiv1.CloseStreams{StreamIds: []uint32{1}}}, true},
		"creation after closures":   {sponsor, &apiv1.CloseStreams{StreamIds: []uint32{1}}, actions{&apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder("quotes", 5, 500, 5000)}}}, true},
		"repeated creation":         {sponsor, &apiv1.CloseStream{StreamId: 1}, actions{&apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder("quotes", 5, 500, 5000)}}}, true},
		"reused name":               {sponsor, creation, actions{creation, &apiv1.CloseStream{StreamId: 3}, creation}, true},
		"relay count":               {sponsor, relayCount, actions{relayCount}, true},
		"deadline":                  {sponsor, deadline, actions{deadline}, true},
		"publisher key":             {sponsor, publisherKey, actions{publisherKey}, true},
		"declared rate":             {sponsor, rate, actions{rate}, true},
		"other settings":            {sponsor, publisherKey, actions{newUpdate(1, 700), relayCount, deadline, rate}, false},
		"closure":                   {sponsor, &apiv1.CloseStreams{StreamIds: []uint32{1, 2}}, actions{newUpdate(1, 700), &apiv1.CloseStream{StreamId: 2}}, false},
		"creation":                  {sponsor, creation, actions{creation, newUpdate(3, 500)}, false},
		"services":                  {sponsor, newServices("a:1"), actions{newServices("a:2")}, true},
		"budget":                    {sponsor, budget, actions{budget}, true},
		"lifted revocation":         {sponsor, restoreAlice, actions{revokeAlice}, true},
		"revocation":                {sponsor, revokeAlice, actions{revokeAlice, restoreAlice}, true},
		"other account":             {sponsor, restoreAlice, actions{newRevokeAccounts(template, time.Hour, "bob")}, false},
		"launch time":               {admin, newLaunch(60_000), actions{newLaunch(90_000)}, true},
		"restriction":               {admin, newAdmission(sponsor, "sponsor", false), actions{newAdmission(sponsor, "sponsor", true)}, true},
		"corrected sponsor key":     {admin, newAdmission(unknownSigner, "new", false), actions{newAdmission(owner, "new", false)}, true},
		"corrected sponsor name":    {admin, newAdmission(owner, "old", false), actions{newAdmission(owner, "new", false)}, true},
		"other relay":               {owner, start, actions{&apiv1.SetMaintenance{RelayId: 2}}, false},
		"other stream":              {sponsor, newUpdate(1, 600), actions{newUpdate(2, 700), creation}, false},
		"other sponsor":             {admin, newAdmission(unknownSigner, "old", false), actions{newAdmission(owner, "new", false)}, false},
		"maintenance of a node key": {owner, newKeyReplacement("second"), actions{start, end}, false},
	}
	// These add to a record, report on a time that they name, or need a key or approval that a later change withdraws.
	checkedActions := []protoreflect.Name{
		"transfer", "change_ledger_members", "activate_rules", "replace_admin_key", "top_up_stream", "report_publish_rates", "report_audiences",
		"report_service", "join_relay", "add_stake", "leave_relay", "withdraw_stake", "reduce_stake", "flag_relay", "cast_vote", "submit_sentinel_record",
		"withhold_pay", "report_delivery_quality", "escrow_service_key", "store_replaced_secrets", "update_runs", "charge_audit_budget",
	}
	actionFields := new(apiv1.TransactionBody).ProtoReflect().Descriptor().Oneofs().ByName("action")
	for _, test := range tests {
		if test.isSuperseded {
			checkedActions = append(checkedActions, transaction.NewBody(test.delayed).ProtoReflect().WhichOneof(actionFields).Name())
		}
	}
	for index := range actionFields.Fields().Len() {
		require.Contains(t, checkedActions, actionFields.Fields().Get(index).Name(), "an action needs a change number and a case here, or an exemption")
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			network := statetest.NewNetwork(t, epochLength)
			network.JoinRelays(2, largeStake)
			network.CreateStreams(newOrder("quotes", 5, 500, 5000), newOrder("trades", 5, 500, 5000))
			delayed := newOrderedBody(network, test.delayed)
			for _, action := range test.later {
				require.Zero(t, applyBody(network, test.signer, newOrderedBody(network, action)))
			}
			network = forkNetwork(t, network)
			if test.isSuperseded {
				require.Equal(t, transaction.Superseded, applyBody(network, test.signer, delayed))
				delayed = newOrderedBody(network, test.delayed)
			}
			require.Zero(t, applyBody(network, test.signer, delayed))
			require.Zero(t, applyBody(network, test.signer, delayed), "a repeat returns the first result")
		})
	}
}

func TestRejectedTransactionSupersedesNothing(t *testing.T) {
	network := launchNetwork(t, 5, largeStake, newOrder("quotes", 5, 500, 5000))
	delayed := newOrderedBody(network, &apiv1.SetMaintenance{RelayId: 1, Enabled: true})
	require.Equal(t, transaction.Unauthorized, network.Submit(sponsor, &apiv1.SetMaintenance{RelayId: 1}).RejectionCode)
	require.Zero(t, applyBody(network, owner, delayed))
}

func TestRules2CountNoChanges(t *testing.T) {
	network := launchNetworkWithRules(t, 2, 5, largeStake, newOrder("quotes", 5, 500, 5000))
	require.Zero(t, network.GetStatus().ChangeCount)
	require.Equal(t, transaction.Malformed, applyBody(network, owner, newOrderedBody(network, &apiv1.SetMaintenance{RelayId: 1})))
}
