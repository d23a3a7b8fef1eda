package world

import (
	"fmt"
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// minPayForRatio excludes relays that earned so little that integer rounding dominates their pay ratio.
const minPayForRatio = 1000

func (w *world) countAudit(spender Spender, messageCount int, byteCount float64) {
	if index := int(w.now / time.Second); w.now >= 0 && index < len(w.result.Seconds) && spender != spenderMeasurement {
		w.result.AuditMessages[spender] += messageCount
		w.result.Seconds[index].AuditMessages += float64(messageCount)
		w.result.Seconds[index].AuditBytes += byteCount
	}
}

func (w *world) recordDelivery(member *relay, isDropped bool) {
	if member.dropper == nil {
		return
	}
	result := member.dropper.result
	if isDropped {
		w.recordFirstDrop(member)
		result.DroppedCount++
	}
	if result.HasDropped {
		result.OwedCount++
	}
}

// recordOwedDeliveries counts deliveries to every subscriber of a position, also to those that have left it.
func (w *world) recordOwedDeliveries(member *relay, count int) {
	if result := member.getDropperResult(); result != nil && result.AllowanceDelay == 0 {
		member.dropper.plannedLoss += result.Table.DropFraction * float64(count)
		if member.dropper.plannedLoss > audit.HonestLossFraction*result.OwedPerS*w.epochLength.Seconds() {
			w.recordDelay(result, &result.AllowanceDelay)
		}
	}
}

func (w *world) recordBurstShare(held *position) {
	result := held.relay.getDropperResult()
	if result == nil || result.Table.Strategy != scenario.StrategyBurstOnly || w.now > result.FirstDropAt+3*w.epochLength {
		return
	}
	state := held.relay.dropper
	if state.windowCount += float64(held.subscriberCount); adversary.IsBurst(w.getRateRatio(held.stream)) {
		state.burstCount += float64(held.subscriberCount)
	}
	result.BurstShare = state.burstCount / state.windowCount
}

func (w *world) recordFirstDrop(member *relay) {
	if result := member.dropper.result; !result.HasDropped {
		result.HasDropped, result.FirstDropAt, member.dropper.startFunds = true, w.now, w.getTotalFunds(member)
	}
}

// getTotalFunds returns all of the owner's money.
func (w *world) getTotalFunds(member *relay) int64 {
	record := w.ledger.GetRelay(member.id)
	return int64(uint64(w.ledger.GetBalance(member.ownerKey)) + record.Stake + record.Bond + record.HeldPay)
}

// getDropperResult returns nil unless the relay has dropped.
func (r *relay) getDropperResult() *DropperResult {
	if r.dropper == nil || !r.dropper.result.HasDropped {
		return nil
	}
	return r.dropper.result
}

// recordDelay sets the delay of a step that happens for the first time.
func (w *world) recordDelay(result *DropperResult, delay *time.Duration) {
	if *delay == 0 {
		*delay = w.now - result.FirstDropAt
	}
}

func (w *world) recordHistory(result *DropperResult, format string, arguments ...any) {
	result.History = append(result.History, fmt.Sprintf("%.0f s: %s", (w.now-result.FirstDropAt).Seconds(), fmt.Sprintf(format, arguments...)))
}

func (w *world) recordAuditStart(suspect *relay, spender Spender) {
	if result := suspect.getDropperResult(); result != nil && (spender == SpenderSentinel || len(w.sentinels) == 0) {
		w.recordDelay(result, &result.AuditDelay)
	}
}

func (w *world) recordAuditEnd(suspect *relay, spender Spender, examination *audit.Audit) {
	class := AuditClass{Spender: spender, IsDropper: suspect.dropper != nil}
	total := w.result.Audits[class]
	w.result.Audits[class] = AuditTotal{AuditCount: total.AuditCount + 1, MessageCount: total.MessageCount + examination.GetSpentCount()}
	if result := suspect.getDropperResult(); result != nil && (spender == SpenderSentinel || len(w.sentinels) == 0) {
		summary := examination.GetSummary()
		w.recordHistory(result, "%s audit of %d s: %d samples, %d missed, %d unavailable, log evidence %.1f", spender,
			(summary.EndedAtMs-summary.StartedAtMs)/1000, summary.SampleCount, summary.MissCount, summary.UnavailableCount, float64(summary.LogEvidenceMillis)/1000)
	}
}

func (w *world) recordAccusation(accused *relay, isSentinel bool) {
	if result := accused.getDropperResult(); result != nil {
		w.recordDelay(result, &result.AccusationDelay)
	}
	if !isSentinel {
		w.result.HonestFlagCount++
	} else if accused.dropper == nil {
		w.result.WrongRecordCount++
	}
}

func (w *world) recordPanel(drawn *apiv1.Case) {
	panel := court.GetCurrentPanel(drawn)
	if panel.Kind == apiv1.PanelKind_PANEL_KIND_SCREENING {
		w.result.ScreeningCount++
	} else {
		w.result.JuryCount++
	}
	if result := w.relaysByID[drawn.AccusedId].getDropperResult(); result != nil {
		w.recordHistory(result, "%v, %v, %d flags", panel.Kind, panel.AdmissionClass, len(drawn.Flags))
		if panel.Kind != apiv1.PanelKind_PANEL_KIND_SCREENING {
			w.recordDelay(result, &result.JuryDelay)
		}
	}
}

func (w *world) recordVerdict(closed *apiv1.Case) {
	accused := w.relaysByID[closed.AccusedId]
	for _, flag := range closed.Flags {
		if w.relaysByID[flag.FlaggerId].isHonest() {
			w.result.HonestFlagGain += court.GetFlagGain(w.ledger.GetParameters().Court, closed, flag)
		}
	}
	result := accused.getDropperResult()
	if result == nil {
		// A dropper that has dropped only from covert subscriptions is not honest.
		if accused.dropper == nil || w.now < accused.dropper.start {
			w.result.Verdicts[closed.Verdict]++
		}
		return
	}
	w.recordHistory(result, "%v, %+v", closed.Verdict, court.CountVotes(court.GetCurrentPanel(closed)))
	if court.IsEjection(closed.Verdict) {
		w.recordDelay(result, &result.EjectionDelay)
	}
}

func (w *world) recordSettlement(settlement *apiv1.Settlement) {
	for _, member := range w.relaysByID[1:] {
		w.accruePay(member)
		member.owedPay, member.accruedPay = member.owedPay+member.accruedPay, 0
	}
	for _, payment := range settlement.Payments {
		w.relaysByID[payment.RelayId].settledPay += float64(payment.Amount)
	}
}

func (w *world) completeResult() {
	w.result.HonestPayRatioMin, w.result.HonestNetGainMin = 1, math.MaxInt64
	for _, member := range w.relaysByID[1:] {
		gain := w.getTotalFunds(member) - int64(member.Stake) - ownerFunds - int64(member.settledPay)
		switch {
		case member.dropper != nil:
			member.dropper.result.NetGain = w.getTotalFunds(member) - member.dropper.startFunds
		case member.IsCartel:
			w.result.CartelNetGain += gain
		default:
			w.result.HonestNetGain += gain
			w.result.HonestNetGainMin = min(w.result.HonestNetGainMin, gain)
			if member.owedPay >= minPayForRatio {
				keptPay := member.settledPay - float64(w.ledger.GetRelay(member.id).ForfeitedPay)
				w.result.HonestPayRatioMin = min(w.result.HonestPayRatioMin, keptPay/member.owedPay)
			}
		}
	}
}
