# A sentinel whose proxy is down stops the whole audit, its standby's and the peers' too

Status: open

**Found by** an independent test of the promises.

**Promise.** A relay that drops 10% is ejected within three epochs. Further sentinels stand by for failover (docs/sponsor.md), and peers eject a dropper by
themselves (docs/audit.md).

**Symptom.** A sponsor runs two sentinels, and the first one's `audit_proxy` refuses connections. One of 12 relays drops 30% for four epochs, at 490,000
deliveries an epoch. No case opens, and it is paid in full. The sentinel logs no warning. If that sentinel is killed
instead, the standby has the dropper ejected in 10 s (`T` = 20 s).
A firewall that drops the first sentinel's connections to the relays has the same effect. The second release has the fault too.

**Cause** (read). `acceptReport` (internal/auditnode/report_service.go) answers relays and standbys whether or not the sentinel's
samples reach a relay. Its failed dials count against nobody (`isLocalDialError`). So the standby leaves the shard to it, and the peers hand over every report.

**Possible fix** (not tried). Answer `unavailable`, and log a warning, while the latest dials to all relays have failed. `hasRunningSentinel` (internal/issuer)
tests only a handshake, so it would still hold peers to the small budget.

**Test.** test/reproductions/core/sentinel-without-proxy-stops-audit.sh.
