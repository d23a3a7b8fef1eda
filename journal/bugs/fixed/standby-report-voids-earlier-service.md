# A standby's report voids the report of the earlier part of a ledger outage

Status: fixed

**Found by.** An independent test of the ledger, money and books.

**Promise.** Unobserved time is paid to the relays that the publisher reports within `1.5 T`, and its state directory keeps that evidence across a restart.

**Symptom.** A publisher was killed halfway through an outage of 52 s, and a standby took over. The first publisher returned 15 s after the outage, with
evidence of 16 s in its `service.json`. The epoch of 90 s paid 62.9 s, in two of two runs. It paid 79.2 s when the first publisher restarted in place of the standby.

**Cause.** `creditService` (internal/ledger/state/unobserved_time.go) keeps one `credited_until_ms` for each position, and ignores all time before it.
The standby reports the later part first.

**Fix.** Under rules 3 the unobserved time that a report skips stays open to later reports.

**Cost.** A stream keeps at most 16 such periods for one relay, and drops further ones. `reported_ms`, which only scales claims, omits a report
that falls between two earlier ones.

**Test.** `TestReportsOfAnOutageArePaidInAnyOrder` in internal/ledger/state.
