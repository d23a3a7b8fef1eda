package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// GetDeficit returns the part of the owed seat fees that the treasury cannot pay.
func (c *Court) GetDeficit() protocol.Amount {
	var owedAmount uint64
	for _, owed := range c.owedFees {
		owedAmount = protocol.AddSaturating(owedAmount, owed.Amount)
	}
	return protocol.Amount(owedAmount) - min(protocol.Amount(owedAmount), c.treasury)
}

// ReceiveLevy adds amount to the treasury, and pays the owed seat fees from it. Their effects name no case.
func (c *Court) ReceiveLevy(amount protocol.Amount) {
	c.treasury += amount
	c.payOwedFees(new(apiv1.Case))
}
