package ledgersim

import (
	"encoding/binary"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// forgeEntries makes a node propose what no correct one does, repeatedly, so that some copy meets a state that it fits.
func (f *faultInjector) forgeEntries() {
	w, p := f.world, f.drawTargetNode().process
	if p == nil || p.isAbandoned {
		return
	}
	w.record("forgery", "node", p.node.id)
	p.node.hasForged = true
	for range 20 {
		p.schedule(w.drawDuration(0, 500*time.Millisecond), func() {
			command, _ := w.newForgedEntry(p.node).MarshalVT() // The generated encoder has no failure path.
			p.propose(command, func(error) {})
			w.model.commands[string(command)].isForged = true
		})
	}
}

func (w *world) newForgedEntry(forger *node) *apiv1.Entry {
	ledger := w.model.reference
	view := ledger.GetView()
	switch kind := w.random.IntN(4); {
	case kind == 0:
		reveal := &apiv1.RevealRound{Round: uint64(ledger.GetState().GetRevealedRound()) + 1, Signature: binary.BigEndian.AppendUint64(nil, w.random.Uint64())}
		return &apiv1.Entry{Kind: &apiv1.Entry_RevealRound{RevealRound: reveal}}
	case kind == 1:
		lineage := &apiv1.Lineage{Id: 1, Name: "forged", StartedAtMs: 1 << 50, FirstRecordIndex: ledger.GetRecordCount(), NewKeyHolderIds: []uint64{uint64(forger.id)}}
		return &apiv1.Entry{Kind: &apiv1.Entry_StartLineage{StartLineage: lineage}}
	case kind == 2 && view.RulesVersion >= machine.AttestedRulesVersion && len(view.BeaconState.GetActive().GetHolders()) > 1:
		sealTime := view.Time.Add(time.Hour)
		seal := &apiv1.SealRound{Round: uint64(view.SealedRound) + 1, TimeMs: int64(sealTime)}
		seal.Windows = append(seal.Windows, machine.AttestSealWindow(forger.key, forger.id, view, sealTime, sealTime))
		return &apiv1.Entry{Kind: &apiv1.Entry_SealRound{SealRound: seal}}
	}
	body := transaction.NewBody(&apiv1.Transfer{RecipientKey: forger.key.Public().Bytes(), RecipientChecked: true, Amount: 1})
	body.RequestId = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, w.random.Uint64()), w.random.Uint64())
	body.ExpiresAtMs = int64(w.getTrueTime().Add(transaction.MaxLifetime))
	signed := transaction.Sign(forger.key, w.networkID, body)
	signed.SignerKey = w.workload.admin.Public().Bytes()
	return &apiv1.Entry{Kind: &apiv1.Entry_Transaction{Transaction: signed}}
}

// checkAccusation requires that p names only a node that has forged an entry.
func (p *process) checkAccusation(proposerID protocol.ReplicaID, reason error) {
	w := p.world
	w.counts["accusation"]++
	if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.id == proposerID && n.hasForged }) {
		w.fail("forgery", "node %d accuses member %d: %v", p.node.id, proposerID, reason)
	}
}
