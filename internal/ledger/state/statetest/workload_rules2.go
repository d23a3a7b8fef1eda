package statetest

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// AddRules2Steps adds the transactions that rules 2 introduced. Rules 1 refuse them.
func (w *Workload) AddRules2Steps() {
	w.Steps = append(w.Steps, w.changeStreams, w.changeStreams, w.changeRelay, w.reportService, w.reportService, w.openAccount, w.sendHeartbeats, w.withholdPay)
}

func (w *Workload) changeStreams() {
	picked, owner := w.pickStream()
	if other, _ := w.pickStream(); w.isOneIn(8) {
		w.submitAction(owner.GetKey(), &apiv1.CloseStreams{StreamIds: []uint32{picked.GetId(), other.GetId()}})
		return
	}
	w.submitAction(owner.GetKey(), &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{
		StreamId:     picked.GetId(),
		PayPerEpoch:  pickOne(w, nil, new(w.random.Uint64N(5000))),
		RelayCount:   pickOne(w, nil, new(w.random.Uint32N(12))),
		DeadlineMs:   pickOne(w, nil, new(w.random.Int64N(5000))),
		PublisherKey: pickOne(w, nil, w.pickPublisherKey(owner)),
	}}})
}

func (w *Workload) changeRelay() {
	id := w.pickRelay().GetId()
	nodeKey, proof := w.pickNodeKey()
	w.submitAction(Owner.Public().Bytes(), pickOne[transaction.Action](w,
		&apiv1.ReduceStake{RelayId: id, Amount: w.random.Uint64N(3000)},
		&apiv1.ReplaceNodeKey{RelayId: id, NodeKey: nodeKey, NodeSignature: proof},
		&apiv1.UpdateRelay{RelayId: id, Address: "relay.invalid:3", Capacity: w.random.Uint32N(2000)},
	))
}

func (w *Workload) reportService() {
	picked, _ := w.pickStream()
	endMs := int64(w.ledger.GetState().GetTime()) - w.random.Int64N(20_000)
	w.submitAction(picked.GetSettings().GetPublisherKey(), &apiv1.ReportService{Records: []*apiv1.ServiceRecord{{
		RelayId: w.pickHolder(picked), StreamIds: []uint32{picked.GetId()}, Period: &apiv1.Period{StartMs: endMs - w.random.Int64N(200_000), EndMs: endMs},
	}}})
}

func (w *Workload) openAccount() {
	recipient := w.deriveKey("account ", w.random.IntN(3)).Public()
	w.submitAction(Owner.Public().Bytes(), &apiv1.Transfer{RecipientKey: recipient.Bytes(), Amount: 20, RecipientChecked: true})
}

func (w *Workload) sendHeartbeats() {
	picked, owner := w.pickStream()
	w.submitAction(picked.GetSettings().GetPublisherKey(), &apiv1.ReportPublishRates{})
	w.submitAction(owner.GetServices().GetServiceKey(), &apiv1.ReportAudiences{})
}

func (w *Workload) withholdPay() {
	epochMs := uint64(w.ledger.GetState().GetParameters().GetEpochMs())
	picked, owner := w.pickStream()
	w.submitAction(owner.GetServices().GetServiceKey(), &apiv1.WithholdPay{
		Epoch: uint64(w.ledger.GetState().GetEpoch()) - 1, BatchId: w.requestCount, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS,
		Claims: []*apiv1.WithholdingClaim{{RelayId: w.pickHolder(picked), LossMs: w.random.Uint64N(epochMs), OutageMs: w.random.Uint64N(epochMs), DeliveryLossMs: epochMs / 20}},
	})
}

func (w *Workload) addRules2Evidence(samples *apiv1.SampleSummary) {
	endMs, downMs := int64(w.ledger.GetState().GetTime()), 1+w.random.Int64N(40_000)
	samples.LogEvidenceMillis, samples.UnavailableCount = w.random.Uint32N(100_000), w.random.Uint32N(20)
	samples.Downtime = &apiv1.DowntimePeriod{StartedAtMs: endMs - downMs, EndedAtMs: endMs, DownMs: downMs}
}
