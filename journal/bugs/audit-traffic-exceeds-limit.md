# Audit messages exceed 1% in a network that is too young or too small to have earned them

Status: open

Known issue (Droppers): Audit traffic exceeds 1% after a deep fall in load during a network's first epoch, and while a jury runs in a network with under about 100,000 deliveries an epoch.

**Found by.** The statistical trials.

**Symptom.** The load of 100 relays falls to 3% after 240 s of traffic, just after five of them start to drop. Audit messages are then 1.7% to 1.9% of the deliveries that P4 counts.
After a whole epoch of traffic the same fall gives 0.76% to 0.83%. A run of six relays with 12,000 deliveries an epoch exceeds 1% whenever it draws a jury.
The experiment `serves-nobody-10`, with 240,000 deliveries an epoch, reached 1.01% in one of 100 runs.

**Cause.** [The pool](../audit-pool.md) makes two exceptions to paying in advance, both for P3.

- A publisher's first reports extrapolate its rate to a whole epoch, and the pool credits that. Otherwise the audit would start with nothing, and reach its strength after three epochs.
- A jury on a record never waits, nor does the least jury on a total loss that a panel has seen. The second costs about 1,000 messages, and is needed twice. The debt stops other spending.

**Test.** `TestOpenBugs/audit-traffic-exceeds-limit` in internal/sim/trials, an expected failure in virtual time. `TestSmallNetworkKeepsItsPromises/deep_fall_in_load` is its control.

**Other causes.** [Receipts](receipts-exceed-audit-budget.md) have their own file. By reading, no budget pays for the backlog that a relay sends to a peer or a seat, and without a sentinel the running panels can spend
1.5 capacities after a total fall in load. No run has exceeded 1% for those alone, so they have no test.

**On an overloaded machine,** at a load average of about 200 on 32 cores, `honest-restarts` reached 1.055% on real processes, and 1.063% with release 77964582, in one run each. Earlier runs had about 0.85%, and virtual time has at most 0.83%.
The cause was not traced.
