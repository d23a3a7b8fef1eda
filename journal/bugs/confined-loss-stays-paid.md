# A relay that serves every auditor is paid for deliveries that it drops

Status: open

**Found by.** A review that devised adversaries from the documentation; see
[unlisted-adversaries](../unlisted-adversaries.md).

**Symptom.** Five relays serve every auditor, and are silent for a tenth of their deliveries, on their busiest streams.
Every account is billed. Together they keep 8% to 13% more than the pay for what they delivered, in four seeds. Periodic
lateness and two silences an epoch also leave too much.

**Cause.** An account withholds at most its limit, and a tenth of a relay's deliveries can be those of very few
accounts. A silence that ends before the subscriber suspects it is not claimed at all.

**Not fixed.** [receipt-rights](../receipt-rights.md) lists five changes and their small gains. Two related cases have
no test: the loss of a hanging relay is unclaimed beyond 16 queued dials, and a relay whose streams are all idle is
never sampled, so it stays paid while it is unreachable and sends keepalives.

**Test.** `TestOpenBugs/confined-loss-stays-paid` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.
