package runner

import (
	"fmt"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/observer"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// falseCaseInterval bounds the lines about cases against relays that drop nothing, which a flag storm multiplies.
const falseCaseInterval = 8 * time.Second

// narrator prints the ledger's events beside the ground truth. Its caller holds the coordinator's observerMutex.
type narrator struct {
	*coordinator
	falseCaseLimiter *rate.Limiter
	isNarrated       map[uint64]bool
}

func newNarrator(c *coordinator) *narrator {
	return &narrator{coordinator: c, falseCaseLimiter: rate.NewLimiter(rate.Every(falseCaseInterval), 1), isNarrated: map[uint64]bool{}}
}

func (n *narrator) findDropper(relayID uint32) (workload.Dropper, bool) {
	index, isKnown := n.observer.FindRelayIndex(relayID)
	for _, dropper := range n.record.Droppers {
		if isKnown && dropper.RelayIndex == index {
			return dropper, true
		}
	}
	return workload.Dropper{}, false
}

func (n *narrator) describeRelay(relayID uint32) string {
	if dropper, isDropper := n.findDropper(relayID); isDropper {
		table := n.plan.Scenario.Droppers[dropper.TableIndex]
		behavior := string(table.Strategy)
		if table.RecognizesAuditors {
			behavior += ", but serves every auditor"
		}
		return fmt.Sprintf("relay %d (drops %.0f%%, %s, from %.1f s)", relayID, 100*table.DropFraction, behavior, n.plan.Pool.GetDropperStart(dropper).Seconds())
	}
	if index, isKnown := n.observer.FindRelayIndex(relayID); isKnown && n.plan.Pool.Relays[index].IsCartel {
		return fmt.Sprintf("relay %d (cartel)", relayID)
	}
	return fmt.Sprintf("relay %d (honest)", relayID)
}

func (n *narrator) narrateEvent(event *apiv1.Event) {
	switch kind := event.Kind.(type) {
	case *apiv1.Event_CaseOpened:
		n.narrateAccusation(kind.CaseOpened)
	case *apiv1.Event_PanelDrawn:
		n.narratePanel(kind.PanelDrawn)
	case *apiv1.Event_CaseClosed:
		n.narrateVerdict(kind.CaseClosed)
	case *apiv1.Event_Court:
		n.narrateDeductions(kind.Court.GetDeductions())
	case *apiv1.Event_EpochSettled:
		settlement := kind.EpochSettled
		n.printProgress("epoch %d settled: %d paid to %d relays", settlement.Epoch, settlement.TotalPaid, len(settlement.Payments))
	}
}

func (n *narrator) narrateDeductions(deductions []*apiv1.PayDeduction) {
	for _, deduction := range deductions {
		cause := fmt.Sprintf("the verdict of case %d takes", deduction.CaseId)
		switch deduction.Cause {
		case apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS:
			cause = fmt.Sprintf("%d subscribers' receipts WITHHOLD", deduction.GetClaim().GetReceiptCount())
		case apiv1.WithholdingCause_WITHHOLDING_CAUSE_PATH_FAULTS:
			cause = "the sentinel's failed samples WITHHOLD"
		}
		if n.Narrates && deduction.Amount > 0 {
			n.printProgress("epoch %d: %s %d from %s", deduction.Epoch, cause, deduction.Amount, n.describeRelay(deduction.RelayId))
		}
	}
}

func (n *narrator) narrateAccusation(opened *apiv1.Case) {
	if _, isDropper := n.findDropper(opened.AccusedId); !n.Narrates || !isDropper && !n.falseCaseLimiter.Allow() {
		return
	}
	n.isNarrated[opened.Id] = true
	accuser := "the ledger"
	if len(opened.Flags) > 0 {
		accuser = n.describeRelay(opened.Flags[0].FlaggerId)
	} else if len(opened.SentinelEvidence) > 0 {
		accuser = "the sentinel"
	}
	n.printProgress("case %d: %s flags %s", opened.Id, accuser, n.describeRelay(opened.AccusedId))
}

func (n *narrator) narratePanel(openCase *apiv1.Case) {
	if !n.isNarrated[openCase.Id] || len(openCase.Panels) == 0 {
		return
	}
	panel, kind, evidence := openCase.Panels[len(openCase.Panels)-1], "jury", ""
	if panel.Kind == apiv1.PanelKind_PANEL_KIND_SCREENING {
		kind = "screening panel"
	}
	if len(openCase.SentinelEvidence) > 0 {
		samples := openCase.SentinelEvidence[0].GetRecord().GetSamples()
		evidence = fmt.Sprintf("; the sentinel saw faults in %d of %d samples", samples.GetMissCount()+samples.GetUnavailableCount(), samples.GetSampleCount())
	}
	n.printProgress("case %d: beacon round %d draws a %s of %d seats%s", openCase.Id, panel.BeaconRound, kind, len(panel.Seats), evidence)
}

func (n *narrator) narrateVerdict(closed *apiv1.Case) {
	isNarrated := n.isNarrated[closed.Id]
	delete(n.isNarrated, closed.Id)
	if observer.IsEjection(closed.Verdict) && len(closed.Panels) > 0 {
		panel := closed.Panels[len(closed.Panels)-1]
		n.printProgress("case %d: %s is EJECTED by %d of %d seats and slashed %d",
			closed.Id, n.describeRelay(closed.AccusedId), observer.CountEjectingSeats(panel), len(panel.Seats), closed.SlashedAmount)
	} else if isNarrated {
		n.printProgress("case %d against %s: %s", closed.Id, n.describeRelay(closed.AccusedId), observer.GetVerdictName(closed.Verdict))
	}
}
