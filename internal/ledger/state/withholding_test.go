package state_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const deductible = positionPay / 20

// newWithholding claims the times in which a position earns the amounts, for a relay that lost all deliveries.
func (n *courtNetwork) newWithholding(batchID, lossAmount, outageAmount uint64) *apiv1.WithholdPay {
	msPerUnit := uint64(epochLength.Milliseconds() / positionPay)
	return &apiv1.WithholdPay{Epoch: 1, BatchId: batchID, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS, Claims: []*apiv1.WithholdingClaim{{
		RelayId: uint32(n.accusedID), DeliveryLossMs: math.MaxUint64, ReceiptCount: 3,
		LossMs: min(lossAmount, math.MaxUint64/msPerUnit) * msPerUnit, OutageMs: min(outageAmount, math.MaxUint64/msPerUnit) * msPerUnit,
	}}}
}

func TestLossInDeliveriesBoundsTheBurn(t *testing.T) {
	for lossPercent, expected := range map[uint64]uint64{0: 0, 1: 0, 4: positionPay / 3, 10: positionPay - deductible} {
		n := launchCourtNetwork(t)
		n.AdvanceEpochs(1)
		batch := n.newWithholding(1, positionPay/2, positionPay/2)
		batch.Claims[0].DeliveryLossMs = lossPercent * uint64(epochLength.Milliseconds()) / 100
		n.MustSubmit(service, batch)
		require.Equal(t, expected, n.getAccused().Penalties.GetDeductedPay(), "loss of %d%%", lossPercent)
	}
}

func TestOutageHasOnlyTheAllowedLossAsItsDeductible(t *testing.T) {
	for lossAmount, expected := range map[uint64]uint64{0: positionPay * 4 / 100, deductible: positionPay * 5 / 100} {
		n := launchCourtNetwork(t)
		n.AdvanceEpochs(1)
		n.MustSubmit(service, n.newWithholding(1, lossAmount, positionPay*5/100))
		require.Equal(t, expected, n.getAccused().Penalties.GetDeductedPay())
	}
}

func TestRouteDatesTheLastKeyChange(t *testing.T) {
	n := launchCourtNetwork(t)
	require.Nil(t, n.GetStreamRoute(1).KeyChange)
	for _, replaceKey := range []func(key []byte){
		func(key []byte) {
			n.MustSubmit(sponsor, newUpdates(&apiv1.StreamUpdate{StreamId: 1, PublisherKey: key}))
		},
		func(key []byte) {
			n.MustSubmit(sponsor, &apiv1.SponsorServices{ServiceKey: key, IssuerAddresses: []string{"issuer:1"}})
		},
	} {
		n.AdvanceEpochs(1)
		status := n.GetStatus()
		replaceKey(identity.GenerateKey().Public().Bytes())
		n.AdvanceEpochs(1)
		require.True(t, forkNetwork(t, n.Network).GetStreamRoute(1).KeyChange.EqualVT(&apiv1.KeyChange{TimeMs: status.TimeMs, Round: status.SealedRound}))
	}
}

func TestWithholdingBurnsWhatExceedsTheDeductible(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AdvanceEpochs(2)
	deposit, burned := n.GetStream(1).Deposit, n.GetStatus().Burned
	pathFaults := n.newWithholding(3, 2*deductible, 0)
	pathFaults.Cause = apiv1.WithholdingCause_WITHHOLDING_CAUSE_PATH_FAULTS
	for _, step := range []struct {
		name     string
		batch    *apiv1.WithholdPay
		expected uint64
	}{
		{"within the deductible", n.newWithholding(1, deductible, 0), 0},
		{"batches add up", n.newWithholding(2, 1000, 0), 1000},
		{"a repeat has no effect", n.newWithholding(2, 1000, 0), 1000},
		{"the greater cause applies", pathFaults, deductible},
		{"at most that epoch's pay", n.newWithholding(4, math.MaxUint64, math.MaxUint64), positionPay},
	} {
		n.MustSubmit(service, step.batch)
		require.Equal(t, 2*positionPay-step.expected, n.getAccused().HeldPay, step.name)
		require.Equal(t, burned+step.expected, n.GetStatus().Burned, step.name)
	}
	require.Equal(t, deposit, n.GetStream(1).Deposit)
	deductions := n.getAccused().Penalties.Deductions
	require.Len(t, deductions, 2)
	require.Equal(t, pathFaults.Cause, deductions[0].Cause)
	require.EqualValues(t, 9, deductions[1].Claim.ReceiptCount)
	require.EqualValues(t, positionPay, deductions[0].Amount+deductions[1].Amount)
}

func TestWithheldOutageCostsItsTimeOnce(t *testing.T) {
	for name, startOutage := range outageKinds {
		n := launchCourtNetwork(t)
		n.runOutage(startOutage, epochLength/2)
		n.runAudits(epochLength / 2)
		n.MustSubmit(service, n.newWithholding(1, 0, positionPay/2))
		require.InDelta(t, positionPay/2+deductible/2, n.getKeptPay(), deductible/2, name)
	}
}

func TestMaintenanceOffsetsOnlyAGraceOfAnEarlierOutage(t *testing.T) {
	n := launchCourtNetwork(t)
	n.runAudits(epochLength / 2)
	n.setMaintenance(true)
	n.runAudits(epochLength / 2)
	n.MustSubmit(service, n.newWithholding(1, 0, positionPay/2))
	gracePay := positionPay * genesis.GetPresenceGrace(n.GetParameters()).Seconds() / epochLength.Seconds()
	require.InDelta(t, gracePay, n.getKeptPay(), deductible/2)
}

func TestInvalidReportsAreRejected(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AdvanceEpochs(3)
	for expectedReason, alter := range map[string]func(*apiv1.WithholdPay){
		"not settled":            func(batch *apiv1.WithholdPay) { batch.Epoch = 4 },
		"expected 2 to 3":        func(batch *apiv1.WithholdPay) { batch.Epoch = 1 },
		"batch_id is 0":          func(batch *apiv1.WithholdPay) { batch.BatchId = 0 },
		"cause is":               func(batch *apiv1.WithholdPay) { batch.Cause = 9 },
		"claims is empty":        func(batch *apiv1.WithholdPay) { batch.Claims = nil },
		"expected ascending IDs": func(batch *apiv1.WithholdPay) { batch.Claims = append(batch.Claims, batch.Claims[0]) },
		"does not exist": func(batch *apiv1.WithholdPay) {
			batch.Claims = append(batch.Claims, &apiv1.WithholdingClaim{RelayId: 999})
		},
	} {
		batch := n.newWithholding(1, positionPay, 0)
		batch.Epoch = 3
		alter(batch)
		require.Contains(t, n.Submit(service, batch).RejectionReason, expectedReason)
	}
	require.Equal(t, transaction.Unauthorized, n.Submit(sponsor, n.newWithholding(1, positionPay, 0)).RejectionCode)
	require.EqualValues(t, 3*positionPay, n.getAccused().HeldPay)
}

func TestDeliveryQualityIsPublished(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AdvanceEpochs(1)
	report := &apiv1.ReportDeliveryQuality{Epoch: 1, Relays: []*apiv1.DeliveryQuality{{RelayId: 3, SampleCount: 40, ComplaintCount: 70}}}
	n.MustSubmit(service, report)
	require.True(t, n.Events[len(n.Events)-1].GetCourt().EqualVT(&apiv1.CourtEvent{DeliveryQuality: report, SponsorId: 1}))
	report.Relays[0].FailedSampleCount = 41
	require.Contains(t, n.Submit(service, report).RejectionReason, "failed_sample_count 41")
}

func TestRestrictedSponsorNeitherAccusesNorWithholds(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AdvanceEpochs(1)
	n.MustSubmit(admin, &apiv1.AdmitSponsor{SponsorKey: sponsor.Public().Bytes(), Name: "sponsor", Restricted: true})
	for _, result := range []*apiv1.TransactionResult{
		n.submitRecord(n.accusedID, nil), n.reportPathFaults(n.accusedID), n.Submit(service, n.newWithholding(1, positionPay, 0)),
	} {
		require.Contains(t, result.RejectionReason, "without the right")
	}
}

func TestOutagePartsLimitTheSumOfBatches(t *testing.T) {
	honest, lying := &apiv1.OutagePart{OutageMs: 36_000, MaxTotalMs: 60_000}, &apiv1.OutagePart{OutageMs: 6000, MaxTotalMs: math.MaxUint64}
	for _, parts := range [][]*apiv1.OutagePart{{honest, honest, lying}, {lying, honest, honest}} {
		n := launchCourtNetwork(t)
		n.AdvanceEpochs(1)
		for index, part := range parts {
			batch := n.newWithholding(uint64(index+1), 0, 0)
			batch.Claims[0].OutageMs, batch.Claims[0].OutageParts = part.OutageMs, []*apiv1.OutagePart{part}
			n.MustSubmit(service, batch)
			n.Network = forkNetwork(t, n.Network)
		}
		require.EqualValues(t, 66_000, n.getAccused().Penalties.Deductions[0].Claim.OutageMs)
		require.EqualValues(t, positionPay/10, n.getAccused().Penalties.GetDeductedPay())
	}
}
