# An honest relay is ejected for the time in which the ledger was down

Status: fixed

Found by an independent check of the promises.

**Promise.** One outage of `1.25 T + 5 s` and one restart of `T/20 + 5 s` in three epochs are excused. Time in which the
ledger was down is nobody's absence, and a restart never costs an honest relay its membership.

**How it showed.** With `T` = 20 s, a relay was down for 16 to 18 s, and a jury was drawn to reach it. The ledger then
stopped for 34 s. The relay ran throughout that time, except for its first second, and restarted for 5 s as the ledger returned. Each
juror voted `down_ms` of about 39,500 from three handshakes, and the relay was ejected and lost its held pay and bond. The
relay had been reachable for 33 s of those 39.5 s. It repeated in four of four runs. With the ledger running, the same two
outages cost only their pay.

**Cause.** `attemptHandshake` (internal/auditnode/handshake.go) reads the accused's address from the ledger before each
dial, so a juror dials nobody while it has no ledger. `applyHandshake` (internal/audit/juror_reachability.go) ignores such
an attempt, but keeps the open outage, and the next failure sets `outage.total` to the whole span since the first one.
`assessVote` (internal/ledger/court/downtime.go) compares that with the excuses without subtracting unobserved time, as
`deductDowntime` does for the pay. By the code, jurors that are paused or cut off from the ledger make the same error.

**Fix.** A juror counts only the intervals between two attempts that both failed at the accused. An attempt without an address,
one whose controls failed too, and a pause of the juror each leave their interval out of `down_ms`. The ledger is unchanged.

**Cost.** A relay that is down throughout a ledger outage is ejected that much later.

**Test.** `TestUnobservedTimeIsNoDowntime` in internal/audit.
