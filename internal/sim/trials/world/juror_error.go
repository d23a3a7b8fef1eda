package world

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/sim/adversary"
)

// startErrorJuries measures how often honest jurors vote against an honest relay with a poor link. All jurors of
// one jury sample the same loss at the same time, so their errors are as correlated as a real jury's.
func (w *world) startErrorJuries() {
	for _, accused := range w.relays {
		if link, isLossy := accused.policy.(*adversary.Link); isLossy && accused.IsInitial() && len(accused.Restarts) == 0 {
			w.scheduleErrorJury(accused, link)
		}
	}
}

// scheduleErrorJury seats a jury just before the relay's next burst of loss, as a cartel that could predict it would.
func (w *world) scheduleErrorJury(accused *relay, link *adversary.Link) {
	w.scheduleAt(max(0, w.now+time.Second, link.GetNextBurstTime()-w.epochLength/20), func() {
		if len(accused.positions) > 0 {
			w.startErrorJury(accused, link)
		}
	})
}

func (w *world) startErrorJury(accused *relay, link *adversary.Link) {
	panel := &apiv1.Panel{Kind: apiv1.PanelKind_PANEL_KIND_FIRST_JURY, Task: apiv1.PanelTask_PANEL_TASK_SAMPLE, SeatMessageBudget: rules.JurySeatMessages}
	panel.CountsFromMs = w.getTime().UnixMilli()
	for holder := range uint32(court.JurySize) {
		panel.Seats = append(panel.Seats, holder+1)
	}
	update := audit.CaseUpdated{
		Case:     &apiv1.Case{AccusedId: uint32(accused.id), Status: apiv1.CaseStatus_CASE_STATUS_VOTING, Panels: []*apiv1.Panel{panel}},
		Deadline: w.getTime().Add(2 * w.epochLength),
	}
	if isSet := func() bool { return w.random.IntN(2) == 0 }; isSet() { // The bound holds for any hint.
		update.Case.SamplingHint = &apiv1.SamplingHint{IsTotal: isSet(), IsLate: isSet(), IsAged: isSet(), SparesBackups: isSet(), IsMostlyDown: isSet()}
		panel.SeatMessageBudget = rules.CountingSeatMessages
	}
	pendingCount, wrongCount := court.JurySize, 0
	for _, holder := range panel.Seats {
		juror := w.newAuditor(audit.NewJuror(w.newAuditConfig(protocol.RelayID(holder))), nil, spenderMeasurement)
		juror.handleBody = func(body *apiv1.TransactionBody) {
			if finding := body.GetCastVote().Finding; finding == apiv1.Finding_FINDING_GUILTY || finding == apiv1.Finding_FINDING_UNAVAILABLE {
				wrongCount++
			}
			if pendingCount--; pendingCount == 0 {
				w.result.JuriesByWrongCount[wrongCount]++
				w.scheduleErrorJury(accused, link)
			}
		}
		w.stepAuditor(juror, update)
	}
}
