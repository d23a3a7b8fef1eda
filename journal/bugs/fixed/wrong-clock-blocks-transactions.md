# One wrong clock blocks transactions while one of three nodes is down

Status: fixed

**Found by.** An independent test of the ledger, its pay and the operator's tools.

**Promise.** A ledger acknowledges commands while a majority is recovered and connected. One wrong clock does not stop it.

**Symptom.** Node 2's clock was 60 s ahead, and node 3 was killed. Nodes 1 and 2 sealed rounds, settled epochs and accepted a transfer, but
`stream top-up` exited with 5 after its timeout, on both nodes: "the period stays open until ...". A clock that is 30 s behind has the same
effect. From the code, this lasts until the node returns or the clock is corrected, and it blocks everything but transfers and the admin's repairs:
joins, maintenance, closures, flags, votes, claims and service reports. The offset must exceed the grace and a round by more than a call's timeout: with `T` = 20 s, 15 s only delays a command. The second release is not affected.

**Cause.** `waitForFirstSeal` (internal/ledger/node/closed_period.go), the fix of [update-after-outage-is-backdated](update-after-outage-is-backdated.md),
waits until the ledger's time is within a grace of the members' median clock. `newStatus` (internal/ledger/member/member.go) takes
`clocks[len(clocks)/2]`, which is the later of two. `getAgreedTime` (internal/ledger/machine/driver_seal.go) seals at the time that a
majority has reached, which is the earlier one. The wait therefore mistakes the difference for an outage that never ends.

**Fix.** The wait uses the time that a majority of the voters has reached, as a seal does.

**Cost.** None.

**Test.** `TestOneWrongClockOfTwoRunningNodesBlocksNoTransaction` in internal/ledger/node.
