# A resumed devnet says that it is ready, and refuses every subscription

Status: fixed

**Found by.** An independent test of the ledger's clocks, disks and restores, on real processes.

**Symptom.** A devnet that was resumed after 14 days delivered none of 10 messages in 30 s: every new ticket had
expired. Its running relays were marked absent dozens of times.

**Cause.** The ledger settles at most 8 epochs in a round, so with a devnet's short epochs its time stays in the past
for about 7 s for each day of downtime. Daemons follow that time, which then races past each ticket's expiry.

**Fix.** The devnet starts its relays and sponsor, and reports readiness, only after the catch-up, and says why it
waits.

**Cost.** The start takes as long as the catch-up. With epochs of 10 minutes, a ledger catches up a day in 18 rounds.

**Test.** `TestResumedNetworkIsReadyOnlyAfterItsCatchUp` in internal/devnet.
