# Jurors earn nothing until somebody has forfeited money

Status: fixed

Found by an independent check of the promises.

**Promise.** Each seat that votes in time earns 2. The only stated exception is the case of a false flag, which pays from its own forfeits.

**How it showed.** A relay was down until the ledger drew a jury, which reached and acquitted it. Twelve seats voted in time and
earned 0, in two of two runs. After two dismissed flags had forfeited their deposits, the same jury earned 24.

**Cause.** `payJurors` (internal/ledger/court/money.go) pays `min(seat_fee, funds / seats)` from the treasury.
The treasury starts empty, and only forfeits fill it, so a network with crashes but no offenders never pays a juror.

**Not fixed** while nobody forfeits anything, because there is no payer. The supply is fixed, and until a forfeit every unit that is not burned is promised to
its holder: an acquittal costs the accused nothing, and a sponsor pays only for service. A debt would stay unpaid in the same network. A fee on
sponsors or relays would fund it, and changes what they were promised.

**Why no rule keeps every promise.** Take a network in which relays only crash and are acquitted, any number of times. Its seats earn 42 for each case. The supply is fixed, so some holder loses
that, without a bound. A relay may not, a sponsor may not, and an account's balance changes only by its own transactions. A treasury that the genesis fills, or the burned fees, would only postpone the
fault, and the former reaches no existing network. Colluders could also drain either by going absent. One of those promises must change, which is a decision on who funds the court.

**Independent check**, by reasoning. The argument holds for unboundedly many cases. It does not cover seats that stay unpaid after the treasury has filled, nor an
interrupted case with only flags, whose seats `settleCase` pays nothing from a full treasury.

**Fixed for a treasury that fills later.** Under rules 3 the court records each juror's unpaid fees, and pays them when a later case has income, after that case's own jurors
(internal/ledger/court/seat_fees.go). The movement names the later case. An ejected relay forfeits its claim.

**Fixed for an interrupted case.** Its unpaid fees pass to its successor. The treasury owes them once a successor has evidence or finds a fault. If that dismisses the accusation, the flag was false, and the
stated exception applies. They stay unpaid if there is no successor, as when the accused has left or no panel reached a majority.

**Failed attempt.** Paying every interrupted case from the treasury. A flagger and an accused that collude can then end a screening by maintenance after only their own seats have voted, and keep the deposit.
`TestInterruptedFalseFlagTakesNothingFromTheTreasury` failed.

**Cost.** One record for each relay with a claim. `TestSeatFeesArePaidOnceTheTreasuryFills` and `TestInterruptedCasePaysItsSeatsWithItsSuccessor` in internal/ledger/state test both fixes.

**Fixed under rules 4,** by changing who funds the court: the next settlement [levies the deficit](../../paid-time.md#the-courts-fees) on its payments, up to 1% of them.
`TestLevyPaysTheSeatsOfANetworkWithoutForfeits` shows the fault under rules 3 and its absence under rules 4.
