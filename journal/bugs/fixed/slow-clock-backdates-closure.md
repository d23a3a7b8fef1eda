# While a slow clock stops the ledger's time, transactions are dated at the stop

Status: fixed

**Found by.** An independent test of the promises under load and faults.

**Promise.** A relay is paid for the time that it served. Until the first seal after an outage, nodes accept no transaction that would apply from the outage's start.

**Symptom.** One of three nodes had its clock an hour behind, and another was down for 30 s. The sponsor closed a stream 20 s into that time. Its relays had
served for 25.2 s and were paid for 8.3 s, in both runs. With a correct clock they were paid for 24.8 s. The second release has the same loss.

**Cause.** Two nodes seal at the earlier of their clocks, so the ledger's time stands still. Since the fix of [wrong-clock-blocks-transactions](wrong-clock-blocks-transactions.md),
`waitForFirstSeal` (internal/ledger/node/closed_period.go) compares the ledger's time with that same earlier clock, and holds nothing back. The third node's
return then makes the stop an outage, and [update-after-outage-is-backdated](update-after-outage-is-backdated.md) recurs. The commit before that fix held the closure back, and paid all service.

**Fix.** The ledger's time no longer stops. Each node continues that time with its monotonic clock, and reports the result while its wall clock agrees
(internal/ledger/member/seal_time.go). A seal is at least the highest such time, unless a majority's clocks are below it. The result derives from
committed seals alone, so a clock that is ahead gains nothing. If the other clock was behind for a while too, the seals still stop.
`waitForFirstSeal` then ignores the clock that is behind the ledger's time, and holds transactions back. Both parts apply under all rules.

**Rejected options.** Holding transactions back alone would undo half of wrong-clock-blocks-transactions. Dropping every clock that is behind the ledger's time from
the seal's majority would also drop a correct node's old report, and let one fast clock settle future epochs.

**Cost.** A field in the members' reports, which older nodes ignore. In that second case most transactions are unavailable
until the clock is corrected or the node returns.

**Test.** `TestOneSlowClockOfTwoRunningNodesDoesNotStopTheLedgerTime` and `TestClosureWaitsWhileASlowClockDelaysTheFirstSeal` in internal/ledger/node;
`TestExtrapolatedTimeDecidesBetweenTwoClocks` in internal/ledger/member.
