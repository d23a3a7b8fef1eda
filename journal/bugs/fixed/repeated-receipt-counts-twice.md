# A receipt whose answer is lost counts at two issuers

Status: fixed

**Found by** reading, in an independent test of the issuers and pay. It was shown in a unit test, not on real processes.

**Symptom.** An issuer stores a receipt and fails before it answers, or reads it after a pause. The subscriber sends it to another issuer. Both weigh it, so a
loss of 0.7% counts as 1.4%.

**Cause.** Since [every issuer weighs receipts](other-issuers-subscribers-uncounted.md), no single one sees both copies before the account's issuer, and a claim did not name its receipt.

**Fix.** A claim carries a hash of its receipt, and the account's issuer takes each hash once. Naming only the subscriber, relay and epoch would have dropped the second
receipt for a relay that was the primary twice.

**Cost.** Nine bytes a claim.

**Test.** `TestReceiptThatTwoIssuersHaveStoredCountsOnce` in internal/issuer.
