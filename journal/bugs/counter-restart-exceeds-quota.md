# A restart of the counter forgets free subscribers, and covers more tickets than the quota

Status: open

Known issue (Honest relays): A restart of the counting issuer forgets free subscribers, and covers more tickets than a relay's quota.

**Found by.** A tester of tickets and access, at 77964582. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** medium: relays are liable for more than 75%, here for 100%, until the renewals, up to 2.25 `T` later.
- **Promise:** T17 (covered tickets stay within 75% of capacity), T21 (a new counter keeps the ledger's audience).
- **Trigger:** one stream has billed accounts and another free ones. The issuer is restarted cleanly, with the ledger up, and more customers join.
- **Expected:** at most 30 covered tickets on 5 relays of capacity 8.
- **Got:** 40: the 18 free ones from before barely count.
- **Cause:** `inheritCountsLocked` takes only the weighted `subscriberCounts`, and not `unweightedCoveredCounts` (internal/sponsor/audience/inheritance.go:71). Free accounts are weighted only up to a cap. By reading, the next report also erases them from the ledger's audience.
- **Runs:** 3 of 3.
- **Control:** no restart: 30.
- **Proposed, untested:** inherit the unweighted covered counts toward the quota.

**Tried.** Nothing yet.

**Test.** `tickets/counter-restart-exceeds-quota` in test/reproductions, an expected failure.
