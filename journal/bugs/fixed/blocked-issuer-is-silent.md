# An issuer whose port is blocked gives no signal

Status: fixed

**Found by** a tester who followed the manual as a vendor would, with Prometheus and the shipped rules.

**Symptom.** Packets to the only issuer's port were dropped for 16 minutes. Every `subscribe` failed, and there was no alert or log line.

**Cause.** The daemon probed its registered address, but only to find a second replica. It ignored a failure, because a host need not reach its own public address.

**Fix.** The loss of an address that the daemon has reached is logged, sets `streamjury_sponsor_address_reachable` to 0, and fires `SponsorAddressLost`.

**Not chosen.** Failing `/readyz`: a load balancer that checks it would keep the address closed for good.

**Limits.** The alert follows the fault by up to 6 minutes. A port that was blocked from the start, or only for other hosts, still gives none.

**Tests.** `TestIssuerReportsTheLossOfItsAddress` in internal/daemon/sponsornode, and deploy/prometheus/alerts_test.yml.
