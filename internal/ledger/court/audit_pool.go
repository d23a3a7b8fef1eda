package court

import (
	"cmp"
	"errors"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// Under rules 4 one rules.AuditAccount, the pool, pays for flags, panels, sentinels and withholding receipts. A panel
// reserves its messages before it is drawn. A sponsor is charged what it reports.
//
// Sponsors may use the upper half of the pool freely. They take from the lower half only through their own accounts,
// which together refill at half of the pool's rate. Neither juries nor sentinels can therefore starve the others, and no
// sponsor can take another's part.

// maxSeatOverrun bounds the charge for a seat whose open samples met a burst, as a multiple of its budget.
const maxSeatOverrun = 2

func (c *rules4) getAccount() rules.AuditAccount[int64] {
	pool := c.budget.Pool
	return rules.AuditAccount[int64]{Deficit: pool.Deficit, Reserved: pool.Reserved, Charges: pool.Charges, Capacities: pool.Capacities}
}

// updateAccount applies change, and then sets the level by which panels are admitted.
func (c *rules4) updateAccount(change func(*rules.AuditAccount[int64])) {
	pool, account := c.budget.Pool, c.getAccount()
	change(&account)
	pool.Deficit, pool.Reserved, pool.Charges, pool.Capacities = account.Deficit, account.Reserved, account.Charges, account.Capacities
	if c.budget.SpentBillionths = wholeBucket; pool.Capacity > 0 {
		c.budget.SpentBillionths -= c.convertToBillionths(uint64(max(0, min(pool.Capacity+c.getAdvance()-pool.Deficit, account.GetWindowBalance(pool.Capacity)))))
	}
}

func (c *rules4) getBalance() int64 {
	account := c.getAccount()
	return account.GetBalance(c.budget.Pool.Capacity)
}

// getAdvance returns the later refills that panels may reserve: those of half an epoch, which a jury outlasts. The deliveries
// that a sentinel watches give none, because it needs their refills meanwhile.
func (c *rules2) getAdvance() int64 {
	reported := max(1, c.ledger.GetDeliveriesPerEpoch())
	return int64(protocol.Amount(c.budget.Pool.Capacity/2).Scale(reported-min(reported, c.getWatchedDeliveries()), reported))
}

// advancePool runs in each round. Its ticks count rounds, so the pool earns nothing in a ledger outage.
func (c *rules4) advancePool() {
	pool, epochRounds := c.budget.Pool, c.countRounds(c.epochLength)
	phase := uint64(c.sealedRound) % epochRounds
	tickCount := (phase+1)*rules.AccountTicksPerEpoch/epochRounds - phase*rules.AccountTicksPerEpoch/epochRounds
	if reported := c.ledger.GetDeliveriesPerEpoch(); tickCount > 0 {
		share := protocol.Amount(basisPointsPerUnit).Scale(min(reported, c.ledger.SumUnconfirmedDeliveries()), max(1, reported))
		shares := append(pool.UnconfirmedBasisPoints, slices.Repeat([]uint32{uint32(share)}, int(tickCount))...)
		pool.UnconfirmedBasisPoints = slices.Delete(shares, 0, max(0, len(shares)-rules.AccountTicksPerEpoch))
	}
	pool.Capacity = c.computeCapacity()
	c.updateAccount(func(account *rules.AuditAccount[int64]) {
		for range tickCount {
			account.EndTick(pool.Capacity)
			c.refillSponsors()
		}
	})
}

// getCreditedDeliveries returns the deliveries of the last epoch length that earn audit messages, for the peers too: the
// reported ones, for the time in which they were confirmed, less the overhead.
func (c *rules2) getCreditedDeliveries() uint64 {
	confirmed := uint64(rules.AccountTicksPerEpoch * basisPointsPerUnit)
	for _, share := range c.budget.Pool.UnconfirmedBasisPoints {
		confirmed -= min(confirmed, uint64(share))
	}
	deliveries := protocol.Amount(c.ledger.GetDeliveriesPerEpoch()).Scale(confirmed, rules.AccountTicksPerEpoch*basisPointsPerUnit)
	if deliveries == 0 || len(c.pools) == 0 {
		return 0
	}
	return c.subtractOverhead(uint64(deliveries))
}

func (c *rules4) computeCapacity() int64 {
	reported, watched := c.ledger.GetDeliveriesPerEpoch(), c.getWatchedDeliveries()
	earned := protocol.Amount(reported).Scale(uint64(c.parameters.BudgetBasisPoints), basisPointsPerUnit) + protocol.Amount(watched).Scale(rules.SentinelBasisPoints, basisPointsPerUnit)
	return int64(earned.Scale(c.getCreditedDeliveries(), max(1, reported)))
}

// getWatchedDeliveries counts the sponsors whose sentinels run. Rules 2 and 3 count those that have registered one.
func (c *rules2) getWatchedDeliveries() (watched uint64) {
	if c.budget.Pool == nil {
		return c.ledger.GetSentinelDeliveriesPerEpoch()
	}
	for _, sponsor := range c.budget.Pool.Sponsors {
		if sponsor.WatchedUntilRound > uint64(c.sealedRound) {
			watched += c.ledger.GetSponsorDeliveriesPerEpoch(protocol.SponsorID(sponsor.SponsorId))
		}
	}
	return watched
}

// refillSponsors keeps no deficit beyond the capacity. One from before a fall in load would stop the sentinel for many epochs.
func (c *rules4) refillSponsors() {
	c.budget.Pool.Sponsors = slices.DeleteFunc(c.budget.Pool.Sponsors, func(sponsor *apiv1.SponsorAuditAccount) bool {
		capacity := c.getSponsorPart(protocol.SponsorID(sponsor.SponsorId), c.budget.Pool.Capacity)
		sponsor.Deficit = max(0, min(sponsor.Deficit, capacity)-max(1, capacity/2/rules.AccountTicksPerEpoch))
		return sponsor.Deficit == 0 && sponsor.WatchedUntilRound <= uint64(c.sealedRound)
	})
}

// getSponsorPart divides messageCount by the sponsors' reported deliveries.
func (c *rules4) getSponsorPart(sponsorID protocol.SponsorID, messageCount int64) int64 {
	if messageCount < 0 {
		return -c.getSponsorPart(sponsorID, -messageCount)
	}
	return int64(protocol.Amount(messageCount).Scale(c.ledger.GetSponsorDeliveriesPerEpoch(sponsorID), max(1, c.ledger.GetDeliveriesPerEpoch())))
}

// getSponsorSurplus returns the sponsor's part of what the upper half of the pool holds.
func (c *rules4) getSponsorSurplus(sponsorID protocol.SponsorID) int64 {
	return c.getSponsorPart(sponsorID, max(0, c.getBalance()-c.budget.Pool.Capacity/2))
}

func (c *rules4) findSponsor(sponsorID protocol.SponsorID) (index int, exists bool) {
	return slices.BinarySearchFunc(c.budget.Pool.Sponsors, uint32(sponsorID), func(sponsor *apiv1.SponsorAuditAccount, id uint32) int {
		return cmp.Compare(sponsor.SponsorId, id)
	})
}

// GetAuditAllowance leaves what the pending follow-up juries need. It is 0 before rules 4.
func (c *Court) GetAuditAllowance(sponsorID protocol.SponsorID) *apiv1.AuditAllowance {
	current, isCurrent := c.policy.(*rules4)
	if !isCurrent {
		return new(apiv1.AuditAllowance)
	}
	pool := current.budget.Pool
	capacity := current.getSponsorPart(sponsorID, pool.Capacity)
	balance := current.getSponsorSurplus(sponsorID) + capacity/2
	if index, exists := current.findSponsor(sponsorID); exists {
		balance -= pool.Sponsors[index].Deficit
	}
	// Half of the window's balance slows a sentinel while the bucket is still full. It would otherwise spend three epochs' share in two.
	account, reserve := current.getAccount(), int64(current.convertToMessages(current.getFollowUpReserve()))
	unreserved := min(current.getBalance()-reserve, (account.GetWindowBalance(pool.Capacity)-reserve)/2)
	if c.rulesVersion >= 5 {
		unreserved = max(unreserved, current.getSponsorFloor())
	}
	return &apiv1.AuditAllowance{Capacity: capacity, Balance: min(balance, current.getSponsorPart(sponsorID, unreserved))}
}

// ChargeAuditBudget applies a ChargeAuditBudget, up to a deficit of the sponsor's whole capacity. It has no effect before rules 4.
func (c *Court) ChargeAuditBudget(sponsorID protocol.SponsorID, messageCount uint64, isSentinel bool) {
	current, isCurrent := c.policy.(*rules4)
	if !isCurrent {
		return
	}
	pool := current.budget.Pool
	index, exists := current.findSponsor(sponsorID)
	if !exists {
		pool.Sponsors = slices.Insert(pool.Sponsors, index, &apiv1.SponsorAuditAccount{SponsorId: uint32(sponsorID)})
	}
	sponsor := pool.Sponsors[index]
	if isSentinel {
		sponsor.WatchedUntilRound = uint64(c.sealedRound) + c.countRounds(2*rules.GetChargeInterval(c.epochLength))
		pool.Capacity = current.computeCapacity()
	}
	surplus := current.getSponsorSurplus(sponsorID)
	charged := int64(min(messageCount, uint64(surplus+max(0, current.getSponsorPart(sponsorID, pool.Capacity)-sponsor.Deficit))))
	sponsor.Deficit += max(0, charged-surplus)
	current.updateAccount(func(account *rules.AuditAccount[int64]) { account.ChargeMessages(charged, 0) })
}

// chargeFlag stops at the reserve of the lowest class, so that no number of flags can stop a panel.
func (c *rules4) chargeFlag() {
	if c.getAvailable(c.getReserve(classUnbacked)) > 0 {
		c.updateAccount(func(account *rules.AuditAccount[int64]) { account.ChargeMessages(flagMessages, 0) })
	}
}

// reserveMessages adds to a live panel's reservation. It may overdraw the pool.
func (c *rules4) reserveMessages(panel *apiv1.Panel, count uint64) {
	panel.ReservedMessages += count
	c.updateAccount(func(account *rules.AuditAccount[int64]) { account.ReserveMessages(int64(count)) })
}

// settleReservation charges each seat its vote and what it claims. A claim counts beyond the seat's budget only as far as
// the median does, which colluders cannot set. A seat that has not voted has sampled for as long as the last that did, and
// is charged the upper quartile.
func (c *rules4) settleReservation(ended *apiv1.Panel) {
	seatBudget := uint64(ended.SeatMessageBudget)
	claims := c.listSeatClaims(ended)
	missingClaim, maxClaim := seatBudget, seatBudget
	if len(claims) > 0 {
		missingClaim = claims[len(claims)*3/4]
	}
	if len(claims) > len(ended.Seats)/2 {
		maxClaim = min(max(seatBudget, claims[(len(claims)-1)/2]), maxSeatOverrun*seatBudget)
	}
	var sentCount uint64
	for _, claim := range append(claims, slices.Repeat([]uint64{missingClaim}, len(ended.Seats)-len(claims))...) {
		sentCount += min(claim, maxClaim) + voteMessages
	}
	c.updateAccount(func(account *rules.AuditAccount[int64]) {
		account.ChargeMessages(int64(sentCount), int64(ended.ReservedMessages))
	})
}

// getPanelCapacity leaves out the sentinels' half of the pool. Flags and slashes are priced against it.
func (c *rules2) getPanelCapacity() uint64 {
	if c.budget.Pool != nil && c.isMostlyWatched() {
		return c.getCapacity() / 2
	}
	return c.getCapacity()
}

func (c *rules4) restoreState(snapshot *apiv1.CourtSnapshot) error {
	if snapshot.GetPanelBudget().GetPool() == nil {
		return errors.New("panel_budget.pool is missing under rules 4")
	}
	return c.rules2.restoreState(snapshot)
}
