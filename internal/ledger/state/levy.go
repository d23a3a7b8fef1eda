package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// maxLevyPercent bounds what cases, which anyone can provoke, take from a settlement's payments.
const maxLevyPercent = 1

// levyCourtDeficit takes the seat fees that the court cannot pay from the held pay that payments have just added, in
// proportion. Each share is within one unit of its exact value, and the epoch rotates who pays the odd units.
func (s *State) levyCourtDeficit(payments []*apiv1.Payment) {
	deficit := uint64(s.court.GetDeficit())
	if s.rules.version < 4 || deficit == 0 {
		return
	}
	getBase := func(payment *apiv1.Payment) uint64 {
		return min(payment.Amount, lookUp(s.relays, payment.RelayId).Record.HeldPay)
	}
	var totalBase, cumulativeBase, levied uint64
	for _, payment := range payments {
		totalBase += getBase(payment)
	}
	if totalBase == 0 {
		return
	}
	levy := min(deficit, (totalBase*maxLevyPercent+99)/100)
	for index := range payments {
		payment := payments[(uint64(index)+s.header.Epoch)%uint64(len(payments))]
		cumulativeBase += getBase(payment)
		if share := scaleSaturating(levy, cumulativeBase, totalBase) - levied; share > 0 {
			r := lookUp(s.relays, payment.RelayId)
			r.Record.HeldPay, levied = r.Record.HeldPay-share, levied+share
			s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_COURT_LEVY, share, newHeldPayHolding(r), newTreasuryHolding())
		}
	}
	s.court.ReceiveLevy(protocol.Amount(levied))
	s.applyCourtEffects()
}
