# A publisher's pause during a ledger outage pays a relay that was down

Status: fixed

**Found by** an independent test of a relay's paid and unpaid time.

**Promise.** A relay is paid only for time that it served (P6).

**Symptom.** While the ledger is down, a relay is down for 25 s, and the publisher is paused from 1 s after its crash until 1 s after its restart. The relay loses the pay for 0.8 s,
and the four that kept running lose that for 25 s. Without the pause, or with commit a889453, the relay loses the pay for its downtime.

**Cause** (read). Since commit 090b454, `maintainConnection` (publisher/link.go) credits `dialedAt.Sub(failedAt)` as the last backoff. That is the elapsed time, without a limit,
so it includes a pause of the process.

**Fix.** The credit is the scheduled backoff, at most 2.5 s, less the time that the dial took. No attempt failed.

**Cost.** None. The relays that kept running still lose the pay for the pause, because neither the ledger nor the publisher observed them.

**Test.** `TestPauseBeforeARedialIsNotService` in publisher.
