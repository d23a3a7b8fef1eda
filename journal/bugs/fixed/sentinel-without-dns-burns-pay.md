# A sentinel whose resolver is down burns all pay of a relay that has a host name

Status: fixed

**Found by.** An independent test of audits and verdicts. [ipv6-relay-ejected](ipv6-relay-ejected.md) names it as a cost, but the manuals do not.

**Promise.** A failure on the auditor's own host does not count. A relay that delivers at least 99% suffers no consequence.

**Symptom.** One of eight relays registered a host name, as the operator's manual advises behind a NAT. The name server of the sentinel's host
refused every query. The relay had no complaint, and a jury acquitted it in each epoch, but the sentinel withheld 97% of its pay for three
epochs, in two of two runs. With a working resolver it withheld nothing.

**Cause.** `isLocalDialError` (internal/auditnode/host_faults.go) does not cover a `net.DNSError`, and the controls have IP addresses, so each
sample is a path fault. An acquittal does not stop the withholding. A missing route is as ambiguous, and only accuses.

**Fix.** A lookup that fails, or is unanswered when the sample gives up, counts as a [missing route](unroutable-relay-is-paid.md): a sentinel
only accuses, a peer does not flag, and a juror's vote never ejects. A sentinel claims nothing for such samples (at first for their whole epoch; see [failed-lookups-shield-dropper](failed-lookups-shield-dropper.md)),
and leaves such samples out of the delivery quality.

**Cost.** A relay whose name nobody can resolve is suspended instead of ejected, and keeps pay until a jury votes. Without a sentinel it stays.

**The same mistake elsewhere.** [proxy-without-dns-burns-pay](proxy-without-dns-burns-pay.md).

**Test.** `TestResolverFailureCountsAsAMissingRoute` in internal/auditnode, and `TestSentinelClaimsNoDowntimeThatIncludesAMissingRoute` in
internal/audit.
