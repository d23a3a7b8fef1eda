package court

import (
	"slices"
)

// ListRelayIDs returns, in any order and with repeats, each relay that the court may still seat, pay or take money from.
func (c *Court) ListRelayIDs() (ids []uint32) {
	owedFees := slices.Clone(c.owedFees)
	for _, open := range c.cases {
		ids, owedFees = append(ids, open.AccusedId), append(owedFees, open.ContingentSeatFees...)
		for _, flag := range open.Flags {
			ids = append(ids, flag.FlaggerId)
		}
		for _, panel := range open.Panels {
			ids = append(ids, panel.Seats...)
		}
	}
	for _, owed := range owedFees {
		ids = append(ids, owed.RelayId)
	}
	for _, pool := range c.pools {
		ids = append(ids, pool.GetMembership().RelayIds...)
	}
	return ids
}
