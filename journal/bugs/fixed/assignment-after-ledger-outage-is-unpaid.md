# A running relay loses pay if its positions change just after a ledger outage

Status: fixed

**Found by.** The history checker's `epoch_unpaid_time`, in its [first run](lenient-pay-checks.md).

**Symptom.** Six relays that were running had 4 ms to 542 ms of unpaid time, each in the epoch after a ledger outage. The loss is at
most the time until the relay's first keepalive, on all of its streams.

**Cause.** After an outage a relay's pay clock waits for a keepalive. `assignPosition` and `endServicePeriod`
(internal/ledger/state/positions.go) advance that clock, which counts the wait as unpaid. The test shows this cause; that it
explains the six relays is inferred.

**Fix.** Under rules 3 nothing that advances the clock decides the time after a missed keepalive. That time is recorded with the relay's
streams and their prices (undecided_time.go), and the next keepalive or the absence decides it. This also pays a position that ends during a
silence within the grace, and the wait between two outages.

**Cost.** A closed stream keeps its deposit for another settlement if one of its relays is undecided at the epoch's end.

**Test.** `TestAssignmentAfterLedgerOutageCostsNoPay` in internal/ledger/state. `TestPayMatchesTheModelUnderRandomFaults` bounds each relay's
pay on each stream under random outages, elections, stops, assignments, closures and prices. The earlier rules fail 94 of its 100 seeds.
