# A restart of the counter forgets free subscribers, and covers more tickets than the quota

Status: fixed

**Found by.** A tester of tickets and access, at 77964582. The IDs are those of the [lists for testers](../../testing/README.md).

- **Severity:** medium: relays are liable for more than 75%, here for 100%, until the renewals, up to 2.25 `T` later.
- **Promise:** T17 (covered tickets stay within 75% of capacity), T21 (a new counter keeps the ledger's audience).
- **Trigger:** one stream has billed accounts and another free ones. The issuer is restarted cleanly, with the ledger up, and more customers join.
- **Expected:** at most 30 covered tickets on 5 relays of capacity 8.
- **Got:** 40: the 18 free ones from before barely count.
- **Cause:** `inheritCountsLocked` takes only the weighted `subscriberCounts`, and not `unweightedCoveredCounts` (internal/sponsor/audience/inheritance.go:71). Free accounts are weighted only up to a cap. By reading, the next report also erases them from the ledger's audience.
- **Runs:** 3 of 3.
- **Control:** no restart: 30.

**Fix.** A new counter inherits the ledger's unweighted covered counts too. They count toward the quota and stay in the reports, and have no weight.
A renewal or a release replaces a weighted inherited subscription first, as before, so the weights of receipts are unchanged. A standby's loads had the same omission.

**Cost.** A free subscriber that left during the restart occupies the quota for up to `3 T`, as a billed one does. Grants that were not yet reported are still not inherited.

**Tests.** `TestNewCounterKeepsUnweightedSubscribersInTheQuota` in internal/sponsor/audience, and `tickets/counter-restart-exceeds-quota` in test/reproductions.
