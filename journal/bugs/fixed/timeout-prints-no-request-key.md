# Three paying commands print no request key when the ledger is down

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** `stream top-up`, `relay add-stake` and `relay reduce-stake` exited with 5 and no key, although exit 5 means
that a transaction may be applied.

**Cause.** They looked up the stream or relay before `submitOnce` chose the key.

**Fix.** The lookup runs inside `submitOnce`, which names the key after every exit with 5 or 130.

**Rejected and failed attempts.** Saying that nothing was submitted would be wrong for a retry, whose first attempt may have been
applied.

**Cost.** None.

**Test.** [`TestInterruptedPaymentIsAppliedOnceWhenRepeatedAsAdvised`](../../../internal/cli/request_key_test.go) interrupts seven
paying commands at their first request, before their commit and after it.
