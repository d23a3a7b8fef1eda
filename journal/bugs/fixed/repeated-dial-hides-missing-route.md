# A sentinel burns an honest relay's pay if its proxy takes 2 s to report a missing route

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A failure on the auditor's own side does not count. A proxy's "network unreachable" is a missing route, for which a sentinel withholds nothing.

**Symptom.** The sentinel's `audit_proxy` gave that reply for one relay's IP address after 2 s (`T` = 20 s). Two juries acquitted the relay, but the sentinel
withheld up to 98% of an epoch's pay. When the jurors used the proxy too, it withheld 80% of five epochs' pay, and the cases expired.
It withheld nothing with an immediate reply, or before commit 5e77d80, in one run each.

**Cause.** By reading: `dialAddress` (internal/auditnode/sample.go) [repeats a dial without a route](failed-lookups-shield-dropper.md), and reports only
the last error. Three attempts outlast the sample's connect timeout of 5 s. An IP address has no pending lookup, so that timeout counts against the relay.

**Fix.** A sample dials only once. Counting a repeated dial as a pending lookup was not tried, because the repetition
[did not help](periodic-failed-lookups-shield-dropper.md) against failures that come in periods.

**Cost.** A refusing relay whose lookups fail at random [loses most of its pay, but is not ejected](frequent-failed-lookups-delay-ejection.md).

**Test.** `TestSlowReportOfAMissingRouteCountsAsOne` in internal/auditnode.
