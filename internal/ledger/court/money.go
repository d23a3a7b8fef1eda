package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// basisPointsPerUnit is the denominator of the parameters in basis points.
	basisPointsPerUnit = 10_000
	// A flag that expires without a panel forfeits this fraction of its deposit, so that no flag of a storm is free.
	filingFeeDivisor = 10
)

// isRefuted reports whether a panel rejected an accusation that only flags supported.
func isRefuted(closed *apiv1.Case) bool {
	return !hasEvidence(closed) && !closed.IsInterrupted &&
		(closed.Verdict == apiv1.Verdict_VERDICT_ACQUITTED || closed.Verdict == apiv1.Verdict_VERDICT_DISMISSED)
}

// settleCase moves the money of a closed case. Forfeited deposits, the bond and the slash enter the treasury; rewards and
// seat fees leave it. The rest stays there, so neither the accused's peers nor its sponsors gain from a verdict.
func (c *Court) settleCase(closed *apiv1.Case) {
	var income protocol.Amount
	for _, flag := range closed.Flags {
		c.releaseFlag(flag)
		if gain := GetFlagGain(c.parameters, closed, flag); gain < 0 {
			income += c.collectMoney(DepositForfeited, closed, flag.FlaggerId, protocol.Amount(-gain))
		}
		if isRefuted(closed) {
			c.addPenalty(protocol.RelayID(flag.FlaggerId))
		}
	}
	if closed.Verdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED {
		c.slashAccused(closed)
	}
	if IsEjection(closed.Verdict) {
		c.collectBond(closed)
	}
	// A case that rests on flags alone, which colluders can file at will, may not spend the income of other cases.
	maySpendTreasury := hasEvidence(closed) || IsEjection(closed.Verdict) || GetCurrentPanel(closed).GetDowntime() != nil || isDowntime(closed.PreviousVerdict)
	if maySpendTreasury {
		income = c.treasury
	}
	if unpaid := c.payJurors(closed, income); c.rulesVersion >= 3 {
		c.recordOwedFees(closed, unpaid, maySpendTreasury)
		c.payOwedFees(closed)
	}
}

func (c *Court) releaseFlag(flag *apiv1.Flag) {
	flaggerID := protocol.RelayID(flag.FlaggerId)
	c.addEffect(Effect{Kind: DepositUnlocked, RelayID: flaggerID, Amount: protocol.Amount(flag.Deposit)})
	if c.backedCaseCount[flaggerID]--; c.backedCaseCount[flaggerID] == 0 {
		delete(c.backedCaseCount, flaggerID)
	}
}

// GetFlagGain returns a flag's reward in a closed case, or the negative of what it forfeits. The rewards are at
// most half of the slash, so a dropper loses money even when it is its own only flagger.
func GetFlagGain(parameters *apiv1.CourtParameters, closed *apiv1.Case, flag *apiv1.Flag) int64 {
	switch {
	case isRefuted(closed):
		return -int64(flag.Deposit)
	case len(closed.Panels) == 0 && !closed.IsInterrupted && (closed.RulesVersion < 3 || !hasEvidence(closed)):
		return -int64(flag.Deposit / filingFeeDivisor)
	}
	return int64(min(parameters.FlagDeposit, closed.SlashedAmount/2/uint64(len(closed.Flags))))
}

// slashAccused takes the slash and pays the flaggers' rewards from it.
func (c *Court) slashAccused(closed *apiv1.Case) {
	accusedID := protocol.RelayID(closed.AccusedId)
	stake, locked := c.getStake(accusedID)
	slash := stake.Scale(uint64(c.parameters.SlashBasisPoints), basisPointsPerUnit)
	if unlocked := stake - locked; slash > unlocked {
		slash = unlocked + c.policy.unlockForSlash(accusedID, slash-unlocked)
	}
	closed.SlashedAmount = uint64(c.collectMoney(StakeSlashed, closed, closed.AccusedId, slash))
	for _, flag := range closed.Flags {
		c.payRelay(RewardPaid, closed, flag.FlaggerId, protocol.Amount(GetFlagGain(c.parameters, closed, flag)))
	}
}

// GetBond returns what a joining relay pays in addition to its stake: the fees of one jury. Every ejection forfeits
// it, so a dropper that has earned nothing yet, and that no juror caught first-hand, also loses money.
func GetBond(parameters *apiv1.CourtParameters) protocol.Amount {
	return protocol.Amount(parameters.SeatFee * uint64(parameters.JurySize))
}

func (c *Court) collectBond(closed *apiv1.Case) {
	accused, _ := c.ledger.GetRelayStanding(protocol.RelayID(closed.AccusedId))
	closed.ForfeitedBond = uint64(c.collectMoney(BondForfeited, closed, closed.AccusedId, accused.Bond))
}

// payJurors pays an equal fee, at most funds in all, for each seat whose vote has a finding and commits to samples.
func (c *Court) payJurors(closed *apiv1.Case, funds protocol.Amount) (unpaid []*apiv1.OwedSeatFee) {
	var paidVotes []*apiv1.Vote
	var seatCount protocol.Amount
	for _, panel := range closed.Panels {
		for _, vote := range panel.Votes {
			if vote.Ballot.Finding != apiv1.Finding_FINDING_ABSTAIN && len(vote.Ballot.Samples.GetCommitment()) > 0 {
				paidVotes = append(paidVotes, vote)
				seatCount += protocol.Amount(vote.SeatCount)
			}
		}
	}
	for _, vote := range paidVotes {
		seatFee := min(protocol.Amount(c.parameters.SeatFee), funds/seatCount)
		c.payRelay(SeatFeePaid, closed, vote.JurorId, seatFee*protocol.Amount(vote.SeatCount))
		unpaid = append(unpaid, &apiv1.OwedSeatFee{RelayId: vote.JurorId, Amount: (c.parameters.SeatFee - uint64(seatFee)) * uint64(vote.SeatCount)})
	}
	return unpaid
}

// collectMoney cannot overflow the treasury, because the money supply fits in an Amount.
func (c *Court) collectMoney(kind EffectKind, closed *apiv1.Case, relayID uint32, amount protocol.Amount) protocol.Amount {
	c.addEffect(Effect{Kind: kind, RelayID: protocol.RelayID(relayID), CaseID: protocol.CaseID(closed.Id), Amount: amount})
	c.treasury += amount
	return amount
}

func (c *Court) payRelay(kind EffectKind, closed *apiv1.Case, relayID uint32, amount protocol.Amount) {
	if amount > 0 {
		c.treasury -= amount
		c.addEffect(Effect{Kind: kind, RelayID: protocol.RelayID(relayID), CaseID: protocol.CaseID(closed.Id), Amount: amount})
	}
}
