# Idle tickets get an honest relay ejected whose allowed loss is on small streams

Status: open

**Found by.** A review that devised adversaries from the documentation; see
[unlisted-adversaries](../unlisted-adversaries.md).

**Symptom.** Three in ten of 100 relays lose 1% of their real deliveries, all on streams with ten subscribers. Billed
accounts take tickets at every position of the honest relays, and never subscribe. In four seeds, 5 to 11 honest relays
were ejected with half as many such accounts as real ones, 0 to 3 with 15%, and none without them.

**Cause.** The audit weighs a stream by its tickets, so the lossy streams become far more than 1% of the weight.

**Not fixed.** [free-accounts](../free-accounts.md) shows that no weighting prevents this: to everyone but the relay,
idle tickets look like subscribers that it fails, for which it must be ejected. A relay that loses at most 1% on each
stream is safe.

**Test.** `TestOpenBugs/idle-tickets-eject-honest-relay` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.
