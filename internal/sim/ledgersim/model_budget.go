package ledgersim

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// budgetModel follows the sponsor's budget from its transactions and the movements. The sponsor's balance never runs out.
type budgetModel struct {
	terms *apiv1.SetBudget
	month string
	spent uint64
}

// subtractRefunds takes the events of an entry without a settlement, such as the closure of a stream that owes nothing.
func (b *budgetModel) subtractRefunds(events []*apiv1.Event) {
	for _, event := range events {
		for _, movement := range event.GetMoneyMoved().GetMovements() {
			if movement.Kind == apiv1.MovementKind_MOVEMENT_KIND_REFUND {
				b.spent -= min(b.spent, movement.Amount)
			}
		}
	}
}

// checkFunding takes an accepted transaction. From rules 5 on the money that it moves into deposits counts toward the budget.
func (m *model) checkFunding(body *apiv1.TransactionBody) {
	b, ledger, amount := &m.accounts.budget, m.reference.GetState(), body.GetTopUpStream().GetAmount()
	for _, order := range body.GetCreateStreams().GetStreams() {
		amount += order.TotalFunding
	}
	if amount == 0 || b.terms == nil || ledger.GetRulesVersion() < 5 {
		return
	}
	if month := ledger.GetTime().Time().UTC().Format("2006-01"); month > b.month {
		b.month, b.spent = month, 0
	}
	if b.spent += amount; b.spent > b.terms.MonthlyLimit && b.terms.MonthlyLimit != 0 {
		m.world.fail("budget", "funding of %d raises the spending to %d, above the budget {%v}", amount, b.spent, b.terms)
	}
}

// checkBudget takes the events of an entry with settlements, before their charges are checked. Only the state says how the
// funding was divided among the streams.
func (m *model) checkBudget(events []*apiv1.Event) {
	w, b, ledger := m.world, &m.accounts.budget, m.reference.GetState()
	months, charges := map[uint64]string{}, map[uint32]uint64{}
	var unexplained uint64
	var isExhausted bool
	for _, event := range events {
		if settlement := event.GetEpochSettled(); settlement != nil {
			months[settlement.Epoch] = time.UnixMilli(settlement.EpochEndMs - 1).UTC().Format("2006-01")
			for _, charge := range settlement.Charges {
				charges[charge.StreamId] += charge.Amount
			}
		}
		for _, movement := range event.GetMoneyMoved().GetMovements() {
			if month := months[movement.Epoch]; month > b.month {
				b.month, b.spent = month, 0
			}
			if movement.Kind == apiv1.MovementKind_MOVEMENT_KIND_BUDGET_FUNDING {
				if b.spent, unexplained = b.spent+movement.Amount, unexplained+movement.Amount; b.spent > b.terms.GetMonthlyLimit() {
					w.fail("budget", "epoch %d raises the spending to %d, above the budget {%v}", movement.Epoch, b.spent, b.terms)
				}
				w.counts["budget funding"]++
			}
			// Funding precedes the refunds of its settlement.
			isExhausted = isExhausted || b.spent >= b.terms.GetMonthlyLimit()
			if movement.Kind == apiv1.MovementKind_MOVEMENT_KIND_REFUND {
				b.spent -= min(b.spent, movement.Amount)
			}
		}
	}
	if isExhausted = isExhausted || b.spent >= b.terms.GetMonthlyLimit(); isExhausted && unexplained > 0 {
		w.counts["exhausted budget"]++
	}
	for id := range ledger.IterateStreamIDs(0) {
		stream := ledger.GetStream(id)
		account := m.accounts.streams[stream.Id]
		added := stream.TotalFunded - account.funded
		account.funded, unexplained = stream.TotalFunded, unexplained-added
		target := account.payPerEpoch + account.payPerEpoch*uint64(b.terms.GetRunwayMs())/uint64(epochLength.Milliseconds())
		if added > 0 && stream.Deposit > target || !isExhausted && stream.Status == apiv1.StreamStatus_STREAM_STATUS_OPEN && stream.Deposit+charges[stream.Id] < target {
			w.fail("budget", "stream %d got %d and has deposit %d after charges of %d, with a target of %d", id, added, stream.Deposit, charges[stream.Id], target)
		}
	}
	if unexplained != 0 {
		w.fail("budget", "the movements of the budget exceed the streams' funding by %d", int64(unexplained))
	}
}
