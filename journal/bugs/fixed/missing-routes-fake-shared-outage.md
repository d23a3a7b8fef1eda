# A sponsor's failed resolver excuses every relay's downtime

Status: fixed

**Found by.** A tester's lead, reproduced on the ledger's state.

**Symptom.** A sentinel or issuer that cannot resolve the names of relays with over 15% of the stake accuses them. Juries acquit those, but a relay that
refuses every connection meanwhile is not ejected.

**Cause.** Every accusation of downtime counted toward a shared outage, although a missing route may be the accuser's own fault.

**Fix.** Under rules 3 an accusation counts only if it states a period, which only samples with a route give. A jury's verdict counts as before.
A real partition may cut off some relays' name servers too, so a juror's survey now counts a control without a route as failed while that control awaits a verdict.

**Cost.** Until their verdicts, the relays of such a partition excuse the others only through the surveys.

**Tests.** `TestAccusationsWithoutARouteExcuseNoOtherRelay` in internal/ledger/state, and `TestControlWithoutARouteFailsOnlyWhileItAwaitsAVerdict` in internal/auditnode.
