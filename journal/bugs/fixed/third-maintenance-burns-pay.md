# A third maintenance in one epoch counts as loss in receipts

Status: fixed

**Found by.** A review of the fix of [maintenance-without-issuer-burns-pay](maintenance-without-issuer-burns-pay.md). A unit test confirmed it; it was not run on real processes.

**Promise.** An honest relay loses at most the pay for the time that it did not serve.

**Symptom.** A relay had three maintenances of 60 s in an epoch of 600 s, and its subscriber got no new grant. The issuer claimed 300 s of loss.

**Cause.** A receipt states its two longest outages apart from all other loss, which counts five times. An absence excused only the former.

**Fix.** Each absence first excuses other loss, up to the size that a third outage can have: half of the batches of the two longest. The rest of
it excuses those two. The total that is excused does not grow, and a relay that only skips batches gains nothing.

**Cost.** A relay that also drops can have that loss count once instead of five times, up to half of its outages, for subscribers without a timely grant.

**What remains.** An absence excuses time, and other loss is a share of batches, so a burst in the third outage is excused only in part. An absence
that lies between two of the issuer's ticks (`T/20`) is not seen.

**Test.** `TestThirdMaintenanceClaimsNothingWithoutANewGrant` in internal/issuer.
