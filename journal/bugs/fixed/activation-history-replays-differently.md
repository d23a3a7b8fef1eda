# A history that activated rules 4 replays differently in the next change set

Status: fixed

**Found by.** A tester of the operators' tools, at 03eb5fd5, which was never released.

**Symptom.** After a short pause of the ledger across the activation under 77964582, every upgraded node exited, and `verify` rejected the history.

**Cause.** The fix of [outage-at-activation-is-unpaid](outage-at-activation-is-unpaid.md) changed the conversion of a released version.

**Fix.** That conversion applies only when rules 5 are scheduled. **Cost:** an activation that ends at rules 4 still leaves such an outage unpaid.

**Test.** `TestRules4TracesKeepTheirDigests` in internal/ledger/state; see [pinned-rules](../../pinned-rules.md#rules-4).
