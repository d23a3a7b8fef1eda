# While a slow clock stops the ledger's time, transactions are dated at the stop

Status: open

**Found by.** An independent test of the promises under load and faults.

**Promise.** A relay is paid for the time that it served. Until the first seal after an outage, nodes accept no transaction that would apply from the outage's start.

**Symptom.** One of three nodes had its clock an hour behind, and another was down for 30 s. The sponsor closed a stream 20 s into that time. Its relays had
served for 25.2 s and were paid for 8.3 s, in both runs. With a correct clock they were paid for 24.8 s. The second release has the same loss.

**Cause.** Two nodes seal at the earlier of their clocks, so the ledger's time stands still. Since the fix of [wrong-clock-blocks-transactions](wrong-clock-blocks-transactions.md),
`waitForFirstSeal` (internal/ledger/node/closed_period.go) compares the ledger's time with that same earlier clock, and holds nothing back. The third node's
return then makes the stop an outage, and [update-after-outage-is-backdated](update-after-outage-is-backdated.md) recurs. The commit before that fix held the closure back, and paid all service.

A clock that is ahead leaves the seals running, and one that is behind the ledger's time stops them. The wait could use that difference.

**Test.** test/reproductions/core/slow-clock-backdates-closure.sh
