# An issuer's outage after an epoch's end leaves that epoch's pay to a relay that served nobody

Status: fixed

**Found by.** A tester of the ledger and the court, at 03eb5fd5. The IDs are those of the [lists for testers](../../testing/README.md).

- **Severity:** low; each such outage cancels one epoch's withholding for all of the sponsor's relays.
- **Promise:** A12, B3. The limits in withholding.md cover only acknowledged receipts, and an issuer that stays away for two epochs.
- **Trigger:** a relay refuses its billed subscribers and serves auditors. The issuer runs for all of epoch 2, and is down for `0.7 T` from its end.
- **Expected:** epoch 2's pay is burned like that of the others. The ledger takes claims for two more epochs.
- **Got:** epochs 1, 3 and 4 lose 97% to 99% of their pay, and epoch 2 nothing. An outage of `0.38 T` did the same in one of two runs.
- **Cause:** subscriber/receipt.go:93 discards a receipt after four attempts, which span `3 T / 16`. A counter that returns later than `T/2` has closed the epoch too (internal/sponsor/claims/store.go:163; read). A missing receipt counts as service.
- **Runs:** 2 of 2, and twice with relays that skip 15% and 100%.
- **Control:** without the outage, epoch 2 loses 99%.

**Fix.** In Go and JavaScript, a retry waits until an issuer has answered a renewal, for up to `3T/2`. An issuer that has started closes no epoch for `T/2`, except one that ended `3T/2` ago,
which leaves `T/2` for the submission. Three epochs can then be open, so the counter keeps each subscription's claimed time, and the open streams' route history, for three.

**Not chosen.** Retrying on a timer until the ledger's limit would send up to 24 attempts to a running issuer that cannot take the receipt. The limit of four attempts is unchanged.

**Cost.** 32 bytes more for each subscription at the counter. A restart delays pending claims by up to `T/2`.

**What remains.** An outage that ends over `3T/2` after the epoch, and a subscription that closes or whose short ticket expires during the outage, still lose their receipts.
So does a counter that keeps running while its subscribers cannot reach it, or a standby that takes over later than `T/2` after the epoch.

**Tests.** `TestRestartedCounterTakesTheReceiptsOfItsOutage` in internal/sponsor/claims, `TestReceiptOutlastsAnIssuerOutageWithoutMoreAttempts` in subscriber, web/subscriber/test/receipts.test.ts,
and `outages/issuer-outage-drops-receipts` in test/reproductions.
