# A running relay loses pay if its positions change just after a ledger outage

Status: open

**Found by.** The history checker's `epoch_unpaid_time`, in its [first run](lenient-pay-checks.md).

**Symptom.** Six relays that were running had 4 ms to 542 ms of unpaid time, each in the epoch after a ledger outage. The loss is at
most the time until the relay's first keepalive, on all of its streams.

**Cause.** After an outage a relay's pay clock waits for a keepalive. `assignPosition` and `endServicePeriod`
(internal/ledger/state/positions.go) advance that clock, which counts the wait as unpaid. The test shows this cause; that it
explains the six relays is inferred.

**Not fixed.** No fix was tried.

**Test.** `TestAssignmentAfterLedgerOutageCostsNoPay` in internal/ledger/state, an expected failure.
