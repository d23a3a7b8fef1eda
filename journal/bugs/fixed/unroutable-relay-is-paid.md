# A relay at an address to which nobody has a route is never accused, and is paid in full

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that forwards nothing does not keep collecting its share. One that a sentinel cannot reach loses pay.

**Symptom.** A relay on a dual-stack host registered its IPv6 address, and every other host had only IPv4. No publisher or subscriber ever
reached it. After six epochs it had 128 complaints, no sample, no case and all of its pay. It repeated in three of three runs. Where the
others had a route and were refused, it lost pay from the first epoch on.

**Cause.** The relay reaches itself, so it sends keepalives. `isLocalDialError` (internal/auditnode/host_faults.go) ends every sample and
handshake without a result when the auditor has no route. [ipv6-relay-ejected](ipv6-relay-ejected.md) accepts that such an auditor does not audit
the relay, but nothing then takes its streams or its pay, and nothing warns the sponsor. A dropper can choose such an address.

**Fix.** One auditor cannot tell whether it or the relay is in the wrong network, but a jury can. A sentinel without a route accuses the
relay, and withholds nothing. A juror without one votes that the relay is unreachable in a shared outage, which never ejects. So the relay is
suspended, and unpaid for the proved time, exactly when most seats cannot reach it. The script of the find saw it suspended.

**Rejected by argument.** Counting the failure once subscribers complain would let liars take all pay of an honest relay that only the
sentinel cannot reach.

**Cost.** Such a relay gets a jury about once an epoch, from the panels' budget. Peers do not flag it, so without a sentinel it stays.

**Upgrade.** A relay needs an address to which most relays have a route.

**Test.** `TestRelayWithoutARouteIsAccusedButNeverEjected` in internal/audit, and `TestMissingRouteIsComparedWithAControl` in
internal/auditnode.
