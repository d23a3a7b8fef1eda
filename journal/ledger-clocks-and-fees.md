# Wrong clocks and unpaid entries at a ledger node

## Clocks

A follower whose clock was 15 minutes slow gave valid payments a final rejection. The lifetime check now uses the later
of its own clock and the members' median. The ledger's time would not do, because it stands still in an outage. My first
version stored the offset from the median, and its test failed: right after a step, the old offset was added to the new
clock.

A wrong forward step of *all* clocks, which one time server can cause, moved the ledger's time for good.

| Option | Result (by argument) |
|---|---|
| Refuse a large step | A correct step stops the ledger |
| Slew in both directions, never below the ledger's time | A leader may run ahead of the majority, which then follows it: the time runs away |
| **Slew forward at 10%; follow a step back at once** | Chosen. With the limit removed, seed 19 of the simulation fails |

A node that starts with a wrong clock has nothing to compare it with. If a majority does, the way back is a restore.

## Unpaid entries

An empty account replicated 200 MiB in 1.6 s by repeating a request with unsigned padding. Three more ways were open:

| Way | Now |
|---|---|
| Anyone pads another signer's transaction, who pays for its size | The node drops unknown fields of the envelope |
| One fee passes the check for any number of concurrent transactions | The node counts a signer's pending fee units |
| A join, flag or vote is free only if accepted, which only applying it shows | After an unpaid one, its units stay reserved for a second |
