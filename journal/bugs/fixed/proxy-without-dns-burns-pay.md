# A failure of the auditor's proxy counts against a relay

Status: fixed

**Found by.** A review of the fix of [sentinel-without-dns-burns-pay](sentinel-without-dns-burns-pay.md). A unit test confirmed it; it was not run on real processes.

**Promise.** A failure on the auditor's own side does not count against a relay.

**Symptom.** With `audit_proxy`, a sample or a handshake counted as a path fault when the proxy could not resolve the relay's name, had no route
or address family for it, or forbade its address. Controls with other addresses still answer, so a sentinel would withhold the relay's pay.

**Cause.** `isMissingRoute` and `isLocalDialError` knew only the errors of a direct dial.

**Fix.** `transport.NewProxyDial` classifies the proxy's reply. A refused connection counts against the relay. So do a timeout, "host unreachable"
and "TTL expired" for an IP address. Anything else is a missing route, and a dial that does not reach the proxy is a fault of the host.

Resolving the name on the auditor's host was rejected: the relay's name server would then see when it is audited.

**Cost.** SOCKS5 does not tell a failed lookup from a host that is down. A relay with a host name that answers nothing is therefore only suspended by
jurors with a proxy, and a sentinel with one withholds nothing for that time. The same holds for every unreachable relay behind a proxy that closes
its connection without a reply.

**Test.** `TestFailureOfTheAuditorsProxyDoesNotCount` in internal/auditnode.
