# A relay at an address to which nobody has a route is never accused, and is paid in full

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that forwards nothing does not keep collecting its share. One that a sentinel cannot reach loses pay.

**Symptom.** A relay on a dual-stack host registered its IPv6 address, and every other host had only IPv4. No publisher or subscriber ever
reached it. After six epochs it had 128 complaints, no sample, no case and all of its pay. It repeated in three of three runs. Where the
others had a route and were refused, it lost pay from the first epoch on.

**Cause.** The relay reaches itself, so it sends keepalives. `isLocalDialError` (internal/auditnode/host_faults.go) ends every sample and
handshake without a result when the auditor has no route. [ipv6-relay-ejected](ipv6-relay-ejected.md) accepts that such an auditor does not audit
the relay, but nothing then takes its streams or its pay, and nothing warns the sponsor. A dropper can choose such an address.

**Test.** [unroutable-relay-is-paid.sh](../../test/reproductions/core/unroutable-relay-is-paid.sh)
