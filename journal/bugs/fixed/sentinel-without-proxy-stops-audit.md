# A sentinel whose proxy is down stops the whole audit, its standby's and the peers' too

Status: fixed

**Found by** an independent test of the promises.

**Promise.** A relay that drops 10% is ejected within three epochs. Further sentinels stand by for failover (docs/sponsor.md), and peers eject a dropper by
themselves (docs/audit.md).

**Symptom.** A sponsor runs two sentinels, and the first one's `audit_proxy` refuses connections. One of 12 relays drops 30% for four epochs, at 490,000
deliveries an epoch. No case opens, and it is paid in full. The sentinel logs no warning. If that sentinel is killed
instead, the standby has the dropper ejected in 10 s (`T` = 20 s).
A firewall that drops the first sentinel's connections to the relays has the same effect. The second release has the fault too.

**Cause** (read). `acceptReport` (internal/auditnode/report_service.go) answers relays and standbys whether or not the sentinel's
samples reach a relay. Its failed dials count against nobody (`isLocalDialError`). So the standby leaves the shard to it, and the peers hand over every report.

**Fix.** After `T/20` in which no relay answered any of its samples, a sentinel dials eight random relays. If all fail it logs a warning, hands its reports to
another sentinel or answers `unavailable`, and repeats the test every `T/20`. That covers a firewall as well as a proxy. The standby then had the dropper ejected in 11 s.

**Cost.** The test shows those relays the audit address. Reports from before it are lost. Without a standby the issuer still holds peers to the budget of a watched
stream, because `hasRunningSentinel` tests only a handshake. In a small network they may then not afford a check.

**Tests.** `TestAuditorNoticesTheFailureAndTheReturnOfItsProxy` and `TestOneSentinelGetsEachReport` in internal/auditnode.
