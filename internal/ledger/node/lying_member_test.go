package node_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// lyingNetwork has one node that proposes whatever a test chooses.
type lyingNetwork struct {
	*network
	nodeCount int
	liarID    protocol.ReplicaID
	liar      *replica.Replica
	// lyingHandler, unless nil, replaces the API of the liar.
	lyingHandler *atomic.Pointer[http.HandlerFunc]
}

// runWithEachLiar calls test with a lying follower and with a lying leader, among three nodes and among five.
func runWithEachLiar(t *testing.T, test func(*testing.T, *lyingNetwork)) {
	for name, role := range map[string]struct{ nodeCount, offset int }{
		"leader of 3": {3, 0}, "follower of 3": {3, 1}, "leader of 5": {5, 0}, "follower of 5": {5, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			type modifiedNode struct {
				log     *replica.Replica
				handler atomic.Pointer[http.HandlerFunc]
			}
			var nodes sync.Map
			n := &lyingNetwork{nodeCount: role.nodeCount, network: startNetwork(t, ledgertest.Config{NodeCount: role.nodeCount, RunNode: func(ctx context.Context, config node.Config) error {
				return node.RunModified(ctx, config, func(log *replica.Replica, honest http.Handler) http.Handler {
					modified := &modifiedNode{log: log}
					nodes.Store(config.Key.Public(), modified)
					return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
						if lying := modified.handler.Load(); lying != nil {
							lying.ServeHTTP(writer, request)
						} else {
							honest.ServeHTTP(writer, request)
						}
					})
				})
			}})}
			n.liarID = protocol.ReplicaID((int(n.WaitForLeader())-1+role.offset)%role.nodeCount + 1)
			liar, _ := nodes.Load(n.GetNodeKey(n.liarID).Public())
			n.liar, n.lyingHandler = liar.(*modifiedNode).log, &liar.(*modifiedNode).handler
			test(t, n)
		})
	}
}

func (n *lyingNetwork) getHonestID() protocol.ReplicaID {
	return n.liarID%protocol.ReplicaID(n.nodeCount) + 1
}

func (n *lyingNetwork) propose(entry *apiv1.Entry) machine.Applied {
	encoded, err := entry.MarshalVT()
	require.NoError(n.t, err)
	result, err := n.liar.Propose(n.NewContext(), encoded)
	require.NoError(n.t, err)
	return result.(machine.Applied)
}

// proposeUnsigned proposes action in the name of signer, with the liar's own signature.
func (n *lyingNetwork) proposeUnsigned(signer identity.PublicKey, action transaction.Action) machine.Applied {
	body := transaction.NewBody(action)
	body.RequestId, body.ExpiresAtMs = transaction.NewRequestID(), time.Now().Add(time.Minute).UnixMilli()
	signed := transaction.Sign(n.GetNodeKey(n.liarID), n.Client.NetworkID(), body)
	signed.SignerKey = signer.Bytes()
	return n.propose(&apiv1.Entry{Kind: &apiv1.Entry_Transaction{Transaction: signed}})
}

// requireLiarNamed waits until each honest node names the liar, and nobody else, for reason.
func (n *lyingNetwork) requireLiarNamed(reason string) {
	for _, id := range slices.DeleteFunc(n.GetRunningIDs(), func(id protocol.ReplicaID) bool { return id == n.liarID }) {
		var faults []*apiv1.MemberFault
		n.WaitUntil("the liar is named for "+reason, func() bool {
			faults = n.GetNodeStatus(id).GetMemberFaults()
			return len(faults) > 0 && strings.Contains(faults[0].LastReason, reason)
		})
		require.Len(n.t, faults, 1)
		require.EqualValues(n.t, n.liarID, faults[0].MemberId)
	}
}

func (n *lyingNetwork) forgeTransfer(t *testing.T) {
	recipient := identity.GenerateKey().Public()
	n.proposeUnsigned(n.sponsor.Key.Public(), &apiv1.Transfer{RecipientKey: recipient.Bytes(), RecipientChecked: true, Amount: 1 << 30})
	require.Zero(t, getBalance(t, n.Cluster, recipient))
	n.requireLiarNamed(n.sponsor.Key.Public().String())
}

// forgeVerdict forges a record, and then the votes on a genuine one.
func (n *lyingNetwork) forgeVerdict(t *testing.T) {
	stream, err := n.Client.GetStream(n.NewContext(), 1)
	require.NoError(t, err)
	counts := slices.Repeat([]uint32{1000}, len(stream.RelayIds))
	n.Submit(n.publisherKey, transaction.NewBody(&apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{100_000}}))
	n.Submit(n.sponsor.ServiceKey, transaction.NewBody(&apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: 1, SubscriberCounts: counts}}}))
	n.WaitForEpoch(protocol.Epoch(n.GetStatus().Epoch + 1))
	newSamples := func(missCount uint32) *apiv1.SampleSummary {
		now := n.GetStatus().TimeMs
		return &apiv1.SampleSummary{
			StartedAtMs: now - 500, EndedAtMs: now, SampleCount: 40 + missCount, MissCount: missCount, MessageCount: 120,
			Commitment: make([]byte, 32), LogEvidenceMillis: 300 * missCount,
		}
	}
	record := &apiv1.SentinelRecord{AccusedId: stream.RelayIds[0], Charge: apiv1.Charge_CHARGE_DROPPING, Samples: newSamples(105)}
	n.proposeUnsigned(n.sponsor.ServiceKey.Public(), record)
	require.Zero(t, n.GetStatus().OpenCaseCount)

	caseID := protocol.CaseID(n.Submit(n.sponsor.ServiceKey, transaction.NewBody(record))[0])
	var open *apiv1.Case
	n.WaitUntil("a jury is drawn", func() bool {
		open, _ = n.Client.GetCase(n.NewContext(), caseID)
		return len(open.GetPanels()) > 0 && len(open.Panels[0].Seats) > 0
	})
	var jurorKey identity.PublicKey
	for _, jurorID := range slices.Compact(slices.Sorted(slices.Values(open.Panels[0].Seats))) {
		jurorKey = n.relays[jurorID-1].NodeKey.Public()
		n.proposeUnsigned(jurorKey, &apiv1.CastVote{CaseId: open.Id, Finding: apiv1.Finding_FINDING_GUILTY, ObservedLoss: true, Samples: newSamples(16)})
	}
	relay, err := n.Client.GetRelay(n.NewContext(), protocol.RelayID(record.AccusedId))
	require.NoError(t, err)
	require.NotEqual(t, apiv1.RelayStatus_RELAY_STATUS_EJECTED, relay.Status)
	require.EqualValues(t, relayStake, relay.Stake)
	n.requireLiarNamed(jurorKey.String())
}

// forgeReveal repeats an earlier round's signature until one copy arrives between a seal and its reveal.
func (n *lyingNetwork) forgeReveal(t *testing.T) {
	checkpoint, err := n.Client.GetCheckpoint(n.NewContext())
	require.NoError(t, err)
	ctx := n.NewContext()
	for applied := (machine.Applied{}); applied.GetFault() == nil; {
		require.NoError(t, ctx.Err())
		round := n.GetStatus().RevealedRound + 1
		for range 20 {
			if applied = n.propose(&apiv1.Entry{Kind: &apiv1.Entry_RevealRound{RevealRound: &apiv1.RevealRound{Round: round, Signature: checkpoint.Signature}}}); applied.GetFault() != nil {
				break
			}
			require.Nil(t, applied.Record)
		}
	}
	n.requireLiarNamed("the signature of round")
}

// forgeTime would settle 70 future epochs.
func (n *lyingNetwork) forgeTime(t *testing.T) {
	for applied := (machine.Applied{}); applied.GetFault() == nil; {
		status := n.GetStatus()
		seal := &apiv1.SealRound{Round: status.SealedRound + 1, TimeMs: status.TimeMs + 70*n.Genesis.Parameters.EpochMs}
		applied = n.propose(&apiv1.Entry{Kind: &apiv1.Entry_SealRound{SealRound: seal}})
		require.Nil(t, applied.Record)
	}
	n.requireLiarNamed("windows")
}

// forgePresence reports a relay that never runs: as the liar, in another member's name, and without a signature.
func (n *lyingNetwork) forgePresence(t *testing.T) {
	absent := n.AddRelay("absent.invalid:7000", relayStake)
	n.AddStream(n.sponsor, &apiv1.StreamSettings{
		Name: "all-relays", PublisherKey: n.publisherKey.Public().Bytes(), RelayCount: relayCount + 1, PayPerEpoch: payPerEpoch, DeadlineMs: 1000,
	})
	scope := attestation.Scope{Network: n.Client.NetworkID(), LineageID: n.GetNodeStatus(n.liarID).Lineage.GetId()}
	recordedCount := 0
	for lastEpoch := n.GetStatus().Epoch + 2; n.GetStatus().SettledEpoch < lastEpoch; time.Sleep(100 * time.Millisecond) {
		report := &apiv1.Sightings{TimeMs: n.GetStatus().TimeMs, Bitmap: []byte{1<<(relayCount+1) - 1}}
		for _, entry := range [][]byte{
			machine.EncodeSightings(n.GetNodeKey(n.liarID), n.liarID, scope, report),
			machine.EncodeSightings(n.GetNodeKey(n.liarID), n.getHonestID(), scope, report),
			machine.EncodePresence(n.getHonestID(), []protocol.RelayID{absent.ID}),
		} {
			result, err := n.liar.Propose(n.NewContext(), entry)
			require.NoError(t, err)
			if result.(machine.Applied).Record != nil {
				recordedCount++
			}
		}
	}
	require.Positive(t, recordedCount, "the liar's own reports are valid")
	relay, err := n.Client.GetRelay(n.NewContext(), absent.ID)
	require.NoError(t, err)
	require.Zero(t, relay.TotalPaid)
	n.requireLiarNamed("sightings")
}

// forgeLineage would give the liar a beacon key of its own.
func (n *lyingNetwork) forgeLineage(t *testing.T) {
	lineage := &apiv1.Lineage{Id: 1, Name: "forged", StartedAtMs: time.Now().UnixMilli(), NewKeyHolderIds: []uint64{uint64(n.liarID)}}
	for range 5 { // Another entry may take the index first.
		lineage.FirstRecordIndex = n.GetNodeStatus(n.liarID).Head.RecordCount
		require.Nil(t, n.propose(&apiv1.Entry{Kind: &apiv1.Entry_StartLineage{StartLineage: lineage}}).Record)
	}
	n.requireLiarNamed("lineage")
}

func TestForgedEntriesChangeNothingAndNameTheirProposer(t *testing.T) {
	t.Parallel()
	runWithEachLiar(t, func(t *testing.T, n *lyingNetwork) {
		t.Run("transfer", n.forgeTransfer)
		t.Run("verdict", n.forgeVerdict)
		t.Run("reveal", n.forgeReveal)
		t.Run("time", n.forgeTime)
		t.Run("presence", n.forgePresence)
		t.Run("lineage", n.forgeLineage)
		// The forged entries are still in the log that this node replays.
		n.StopNode(n.getHonestID())
		n.StartNode(n.getHonestID())
		n.WaitUntilServing(n.GetRunningIDs()...)
		n.WaitForEpoch(protocol.Epoch(n.GetStatus().Epoch + 1))
		requireValidExport(t, n.Cluster, n.getHonestID())
	})
}
