# A relay that serves in a late round and then stops again is unpaid for longer than it was down

Status: fixed

**Found by** an independent test of the ledger and the commands.

**Promise.** A relay's unpaid time never exceeds its real downtime.

**Symptom.** Three absent relays return at the start of a ledger pause of 5 s, serve, and stop for 4.5 s just before its end. In two runs they were down for 14.7 s and 14.3 s,
and unpaid for 15.9 to 16.6 s. Without the pause they were unpaid for 7 s. In one run of commit a889453 they were down for 15.4 s, and unpaid for up to 15.3 s.

**Cause** (read). `expireInterruptions` forgets an interruption after two intervals of rounds, and `limitEarlierUptimes` then drops the reported uptime. So the fix of
[second-restart-postpones-return](second-restart-postpones-return.md) covers only a second stop that ends by then. The round is observed, so the publisher's report does not count.

**Fix.** Under rules 3 the ledger remembers each interruption's period for three epochs, with the positions and prices of each relay that was unpaid in it
(internal/ledger/state/reclaimable_time.go). The return reclaims the part of each uptime that lies in the period in which it began or ended. That also covers a relay that was still present
at the interruption, and a partition in place of one of the two stops.

**Rejected option.** Leaving that time undecided until the return. Most silent relays are dead, and each late round would then hide part of their unpaid time for three epochs.

**Cost.** `carried_unpaid_ms` is negative if a settlement had listed the time as unpaid. A closed stream keeps the pay for that time until the relay returns, for at most three epochs:
`TestClosedStreamKeepsOnlyThePayForUndecidedTime` expects one more interval. A relay that lies about its stops gains those periods. So does one that is cut off and restarts in one.
A relay that serves only in a late round between two partitions [has no date](late-round-lengthens-paid-stop.md), and is still unpaid for it.

**Test.** `TestUptimeInALateRoundIsPaidAfterALongSecondOutage`, `TestClosedStreamKeepsReclaimablePayUntilTheReturnOrTheExpiry` and `TestUnpaidTimeMatchesTheTrueDowntime` in
internal/ledger/state. The last draws stops, partitions, late rounds and an epoch's end. Before the fix 9 of 4,000 seeds underpaid and 21 overpaid, and after it none of 20,000.
