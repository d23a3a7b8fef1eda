package state

// collateralEpochs is the number of settlements that can fall between a relay's first drop and its ejection. All
// income stays at risk for that long, so an ejection takes back everything that dropping earned without touching the
// stake, which only a jury's own observations may.
const collateralEpochs = 4

// payRelay takes the relay's payment for the epoch that is being settled.
func (s *State) payRelay(r *relay, amount uint64) {
	r.RecentPay[s.header.Epoch%collateralEpochs], r.CourtIncome = amount+r.CourtIncome, 0
	if amount > 0 {
		r.Record.TotalPaid = addSaturating(r.Record.TotalPaid, amount)
		s.holdIncome(r, amount)
	}
	s.releaseHeldPay(r)
}

// holdIncome adds amount to the held pay. An ejected relay forfeits it at once, and a withdrawn one has no held pay.
func (s *State) holdIncome(r *relay, amount uint64) {
	if r.Record.Status == statusWithdrawn {
		s.creditAccount(r.Record.OwnerKey, amount)
		return
	}
	r.Record.HeldPay += amount
	if r.Record.Status == statusEjected {
		s.forfeitHeldPay(r)
	}
	s.markRelayChanged(r)
}

func (s *State) forfeitHeldPay(r *relay) {
	s.header.Burned += r.Record.HeldPay
	r.Record.ForfeitedPay += r.Record.HeldPay
	r.Record.HeldPay = 0
}

// releaseHeldPay moves the income that is older than collateralEpochs to the owner's account, unless a case is open
// or the relay is leaving.
func (s *State) releaseHeldPay(r *relay) {
	if r.Record.OpenCaseId != 0 || !r.isBonded() {
		return
	}
	recentIncome := r.CourtIncome
	for _, amount := range r.RecentPay {
		recentIncome += amount
	}
	if r.Record.HeldPay > recentIncome {
		s.creditAccount(r.Record.OwnerKey, r.Record.HeldPay-recentIncome)
		r.Record.HeldPay = recentIncome
		s.markRelayChanged(r)
	}
}
