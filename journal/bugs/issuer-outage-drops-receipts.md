# An issuer's outage after an epoch's end leaves that epoch's pay to a relay that served nobody

Status: open

Known issue (Droppers): An issuer's outage after an epoch's end loses that epoch's receipts, so a relay that served only auditors keeps its pay.

**Found by.** A tester of the ledger and the court, at 03eb5fd5. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** low; each such outage cancels one epoch's withholding for all of the sponsor's relays.
- **Promise:** A12, B3. The limits in withholding.md cover only acknowledged receipts, and an issuer that stays away for two epochs.
- **Trigger:** a relay refuses its billed subscribers and serves auditors. The issuer runs for all of epoch 2, and is down for `0.7 T` from its end.
- **Expected:** epoch 2's pay is burned like that of the others. The ledger takes claims for two more epochs.
- **Got:** epochs 1, 3 and 4 lose 97% to 99% of their pay, and epoch 2 nothing. An outage of `0.38 T` did the same in one of two runs.
- **Cause:** subscriber/receipt.go:93 discards a receipt after four attempts, which span `3 T / 16`. A counter that returns later than `T/2` has closed the epoch too (internal/sponsor/claims/store.go:163; read). A missing receipt counts as service.
- **Runs:** 2 of 2, and twice with relays that skip 15% and 100%.
- **Control:** without the outage, epoch 2 loses 99%.
- **Proposed, untested:** retry for as long as the ledger takes the claim, and let a restarted counter keep the epoch open for `T/2` of its own running time.

**Tried.** Nothing yet.

**Test.** `outages/issuer-outage-drops-receipts` in test/reproductions, an expected failure.
