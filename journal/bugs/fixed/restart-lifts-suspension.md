# A restart during maintenance lifted a suspension

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Symptom.** An unreachable relay was suspended. Its operator started maintenance, stopped the daemon for 10 s, started it and ended the
maintenance. The relay was still unreachable, but active and back on its stream. A restart did the same without maintenance.

**Cause.** The first keepalive after any absence ended a suspension, which is right only if the absence caused it.

**Fix.** Rules 3 remember that a jury could not reach the relay while it sent keepalives. Its return then asks for another jury, as the
[end of maintenance](maintenance-lifts-suspension.md) does.

**What remains.** A relay that is absent at each such verdict returns with its keepalive, as one that crashed must. The next jury takes its pay.

**Cost.** A relay that a restart has repaired waits for that jury, or for about `T/20 + 5 s` if none is ordered.

**Test.** `TestRestartLiftsNoSuspension`.
