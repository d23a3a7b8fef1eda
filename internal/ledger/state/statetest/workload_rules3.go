package statetest

import (
	"math"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// AddRules3Steps adds the transactions and fields that rules 3 introduced, and damages those too. Earlier rules refuse or ignore them.
func (w *Workload) AddRules3Steps() {
	w.usesRules3Fields = true
	w.Steps = append(w.Steps, w.escrowKeys, w.withholdOutageParts, w.reportStoppedPublisher, w.reportDeliveryQuality, w.setBudget)
}

// setBudget is of rules 4.
func (w *Workload) setBudget() {
	w.submitAction(w.pickSponsor().Key, &apiv1.SetBudget{
		MonthlyLimit: pickOne(w, 0, w.random.Uint64N(1_000_000), math.MaxUint64),
		RunwayMs:     w.random.Int64N(30 * w.ledger.GetState().GetParameters().GetEpochMs()),
	})
}

func (w *Workload) escrowKeys() {
	owner := w.pickSponsor()
	serviceKey := owner.GetServices().GetServiceKey()
	w.submitAction(serviceKey, &apiv1.EscrowServiceKey{Ciphertext: make([]byte, pickOne(w, 80, 80, 257))})
	w.submitAction(owner.Key, &apiv1.StoreReplacedSecrets{
		ServiceKey: serviceKey, Index: w.random.Uint32N(3), Ciphertext: make([]byte, pickOne(w, 100, 100, 20_000)),
	})
}

func (w *Workload) withholdOutageParts() {
	epochMs := uint64(w.ledger.GetState().GetParameters().GetEpochMs())
	pickDurationMs := func() uint64 {
		return pickOne(w, w.random.Uint64N(epochMs/10), w.random.Uint64N(epochMs), math.MaxUint64)
	}
	picked, owner := w.pickStream()
	relayID := w.pickHolder(picked)
	for range 1 + w.random.IntN(3) {
		claim := &apiv1.WithholdingClaim{RelayId: relayID, OutageMs: pickDurationMs(), DeliveryLossMs: epochMs / 20}
		for range 1 + w.random.IntN(rules.MaxOutageParts+1) {
			claim.OutageParts = append(claim.OutageParts, &apiv1.OutagePart{OutageMs: pickDurationMs(), MaxTotalMs: pickDurationMs()})
		}
		w.submitAction(owner.GetServices().GetServiceKey(), &apiv1.WithholdPay{
			Epoch: uint64(w.ledger.GetState().GetEpoch()) - 1, BatchId: w.requestCount, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS,
			Claims: []*apiv1.WithholdingClaim{claim},
		})
	}
}

func (w *Workload) reportStoppedPublisher() {
	picked, owner := w.pickStream()
	w.submitAction(owner.GetServices().GetServiceKey(), &apiv1.ReportPublishRates{StreamIds: []uint32{picked.GetId()}, MessagesPerEpoch: []uint64{0}})
}

// reportDeliveryQuality is of rules 2, whose steps must not change.
func (w *Workload) reportDeliveryQuality() {
	picked, owner := w.pickStream()
	w.submitAction(owner.GetServices().GetServiceKey(), &apiv1.ReportDeliveryQuality{
		Epoch:  uint64(w.ledger.GetState().GetEpoch()) - 1,
		Relays: []*apiv1.DeliveryQuality{{RelayId: w.pickHolder(picked), SampleCount: 10, FailedSampleCount: w.random.Uint32N(12)}},
	})
}

// pickTimeMs returns a time near the ledger's, and sometimes an extreme one.
func (w *Workload) pickTimeMs() int64 {
	if w.isOneIn(8) {
		return pickOne[int64](w, 0, -1, math.MinInt64, math.MaxInt64)
	}
	epochMs := w.ledger.GetState().GetParameters().GetEpochMs()
	return int64(w.ledger.GetState().GetTime()) + epochMs/10 - w.random.Int64N(epochMs)
}

func (w *Workload) pickPeriod() *apiv1.Period {
	if w.isOneIn(10) {
		return nil
	}
	return &apiv1.Period{StartMs: w.pickTimeMs(), EndMs: w.pickTimeMs()}
}

// pickPresenceDates returns the fields that rules 3 added to a presence report of relayIDs. Its periods are in no order.
func (w *Workload) pickPresenceDates(relayIDs []protocol.RelayID) (date *apiv1.ReportDate, downtimes []*apiv1.ReportedDowntime) {
	if !w.usesRules3Fields {
		return nil, nil
	}
	if w.isOneIn(4) {
		date = &apiv1.ReportDate{
			MinTimeMs: w.pickTimeMs(), MaxTimeMs: w.pickTimeMs(), SealedRound: pickOne(w, 0, uint64(w.ledger.GetState().GetSealedRound()), math.MaxUint64),
		}
	}
	for _, id := range relayIDs {
		if !w.ledger.GetState().IsPresenceOverdue(id) && !w.isOneIn(30) {
			continue
		}
		downtime := &apiv1.ReportedDowntime{
			RelayId: uint32(id), Period: w.pickPeriod(), FirstDowntimeMs: pickOne(w, w.random.Int64N(20_000), math.MinInt64, math.MaxInt64),
		}
		for range w.random.IntN(4) {
			downtime.EarlierUptimes = append(downtime.EarlierUptimes, w.pickPeriod())
		}
		downtimes = append(downtimes, downtime)
	}
	return date, downtimes
}
