# Explaining a relay's pay

**Problem.** After a stream closed, a relay's pay fell and its reason was blank, or named an unrelated underfunded stream. Nothing said when held pay is released.

## Why a stream paid less

A settlement records what each stream paid, and not what it would have paid. A reason is therefore a comparison with the previous epoch.

| Option | Verdict |
|---|---|
| Record the cause in the settlement | Changes the rules and the size of every settlement, for a figure that no rule reads |
| Compare in the dashboard | Several queries of two members for each row, and `relay earnings` would need them again |
| Compare in the node, on request (chosen) | At most three streams for each epoch are looked up, and both callers print the same phrases |

Wrong guesses, both found by looking at the pages:

- *A closed stream has no charge in the next epoch.* It has one, for late keepalives, so a closure read as a lower price. The test is now two epochs later.
- *The previous epoch is a fair baseline.* One that also paid for an overdue keepalive was a quarter too high, and all 19 streams of a relay seemed to have fallen. Both epochs are now scaled by the time that they paid for.

The cause is inferred. A fall of under a tenth is not named, and a lower price in an epoch in which another relay got late pay can read as a lost position.

## Held pay

Attributing `held_pay` to the last four earnings is wrong after a deduction, a seat fee, or an epoch that did not count. The node instead runs the release rule forward on the relay's state. A test compares that with the owner's balance.

## The overall state

At first an unfunded stream made the network *degraded*. With 40,000 streams one always is, so that word now means only that delivery is at risk.
