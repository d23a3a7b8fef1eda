# Two subscriptions of an account share a primary after one has restarted

Status: fixed

**Found by** an independent test of the promises, on real processes.

**Promise.** An account's concurrent subscriptions to one stream get different primary relays (CHANGELOG.md).

**Symptom.** On five relays an account keeps one subscription and restarts another four times. Both then have the same primary. The second release has the fault too.

**Cause.** `assignSlotLocked` (internal/issuer/audience_table.go) takes the positions in turn by `startedCount`, which includes released leases, and does not skip one in use.

**Fix.** A new subscription takes the position that the fewest of its account's leases have drawn, and the counter is gone. A killed subscriber's lease counts until it expires.

**Cost.** None.

**Test.** `TestRestartedSubscriptionAvoidsItsAccountsOtherPrimary` in internal/issuer.
