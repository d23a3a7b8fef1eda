# A grant that never arrived makes a maintenance count as an outage

Status: fixed

**Found by.** A review of the fix of [maintenance-without-issuer-burns-pay](maintenance-without-issuer-burns-pay.md). A unit test confirmed it; it was not run on real processes.

**Promise.** A removal excuses an outage until the subscriber has a grant that shows it.

**Symptom.** A relay was in maintenance for 240 s, and the issuer's answers did not reach the subscriber. The issuer claimed all 240 s. If the
relay did not return, it claimed 177 s for a subscription that had started within the epoch.

**Cause.** A lease took each grant that was issued for received.

**Fix.** Each request and receipt carries the subscriber's ticket. If that is not the latest grant's, which its expiry shows, the subscriber's primary
counts as unknown since its last change, as after a restart of the issuer. So it does if a token's expiry makes two tickets identical.

**Cost.** After a lost grant, a grant from another issuer, or a receipt that crosses a renewal, the relay's absences excuse that subscriber's
outages even if it knew of them.

**Test.** `TestUndeliveredGrantDoesNotEndAnAssignment` in internal/issuer.
