# An honest IPv6 relay is ejected when auditors set `audit_source_ip`

Status: fixed

Found by an independent test of address handling.

**How it showed.** Auditors had an IPv4 `audit_source_ip`. Every sample of a relay at an IPv6 address failed, while its
subscribers had no gap, and it was ejected after 50 s (`T` = 20 s).

**Cause.** The dial failed on the auditor's own host. That counted as a path fault, and the IPv4 controls succeeded.

**Fix.** `audit_source_ip` applies to its own address family, and the other is dialed from the default address. Skipping
those samples instead would have let a dropper choose a family that nobody audits.

A dial that fails for lack of a socket, a local address or a route ends the sample, or the juror's handshake, without a
result. The relay's network can cause `ENETUNREACH` with an ICMP message, so that error is local only if a route lookup
fails too.

**Cost.** A relay in a family for which an auditor has no route is not audited by it; see
[unroutable-relay-is-paid](unroutable-relay-is-paid.md). For the auditor's proxy, see
[proxy-without-dns-burns-pay](proxy-without-dns-burns-pay.md). For its resolver, see
[sentinel-without-dns-burns-pay](sentinel-without-dns-burns-pay.md).

**Tests.** `TestAuditDialReachesTheOtherAddressFamily` in internal/cli, and `TestHandshakeFailureOfTheAuditorsHostDoesNotCount`
and `TestSampleFailureOfTheAuditorsHostDoesNotCount` in internal/auditnode.
