# One lapsed customer fires IssuerDeniesTokens

Status: fixed

**Found by** a tester who followed the manual as a vendor would, with Prometheus and the shipped rules.

**Symptom.** A gateway with 452 streams and an expired token made 44 requests a second. The alert said that 97% were denied, and sent the sponsor to its secret and clocks.

**Cause.** The counter counted requests, and a denied client repeats its request while an admitted one does not.

**Fix.** An issuer counts a token once in 5 minutes, and the alert compares that with the tickets that were issued. Its least count applies to one issuer, since a client asks each.

**Cost.** A table of 4,096 hashes. A wrong secret alerts only from 20 different tokens on. The client's rate of retries is unchanged.

**Tests.** `TestRetriesOfOneDeniedTokenCountOnce` in internal/daemon/sponsornode, and deploy/prometheus/alerts_test.yml.
