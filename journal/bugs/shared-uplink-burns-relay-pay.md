# A publisher's slow uplink burns the pay of the relay that carries most of its streams

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** A slow publisher accuses nobody, and a relay that forwards every batch at once loses no pay.

**Symptom.** One publisher sent three streams to 14 relays, of which one carried two (`T` = 20 s). The publisher's uplink was limited to 95%
of what it sent, with one queue for all connections. That relay was accused, and lost 125,322 and 100,681 of its pay of 180,000, in two of two
runs. At 85%, four juries in turn found it down. No run ejected it within eight epochs. With a sufficient uplink nobody lost anything.

**Cause.** The publisher has one connection to each relay, and TCP shares a link by connection. The whole shortfall thus falls on the
relay with the most traffic, while the others stay timely. The fix of [slow-publisher-ejects-relays](slow-publisher-ejects-relays.md) needs every
control to be late too. The publisher does not slow down for a minority, and the late relay does not take the batches from its timely peers.

**Test.** [shared-uplink-burns-relay-pay.sh](../../test/reproductions/core/shared-uplink-burns-relay-pay.sh)
