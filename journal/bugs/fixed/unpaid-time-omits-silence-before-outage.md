# `unpaid_ms` omits time that is lost just before a ledger outage

Status: fixed

**Found by.** An independent reading of the pay rules.

**Symptom.** A relay that fell silent before a ledger outage and stayed so was not paid for the end of that silence, but no `unpaid_ms` showed it.
The wait for a keepalive between two outages was lost in the same way, even for a running relay.

**Cause.** `advanceTime` (internal/ledger/state/unobserved_time.go) stopped every pay clock and then called `advanceAllClocks`, which counts
time as nobody's absence while no relay is paid.

**Fix.** Under rules 3 that time is [undecided](assignment-after-ledger-outage-is-unpaid.md), so it ends as paid or as unpaid time.

**Failed attempt.** Counting all of it as unpaid time blamed every relay for a ledger that restarts without recording keepalives, which
`TestRepeatedRestartsMakeNoRelayAbsent` forbids.

**Cost.** After a whole grace of rounds without a keepalive of any relay, that time is still unpaid and in no `unpaid_ms`.

**Test.** `TestUnpaidTimeIncludesTheSilenceBeforeALedgerOutage`. `TestPayMatchesTheModelUnderRandomFaults` requires paid, unpaid and unobserved
time to add up to the millisecond.
