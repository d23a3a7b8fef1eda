# A publisher's slow uplink burns the pay of the relay that carries most of its streams

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A slow publisher accuses nobody, and a relay that forwards every batch at once loses no pay.

**Symptom.** One publisher sent three streams to 14 relays, of which one carried two (`T` = 20 s). The publisher's uplink was limited to 95%
of what it sent, with one queue for all connections. That relay was accused, and lost 125,322 and 100,681 of its pay of 180,000, in two of two
runs. At 85%, four juries in turn found it down. No run ejected it within eight epochs. With a sufficient uplink nobody lost anything.

**Cause.** The publisher has one connection to each relay, and TCP shares a link by connection. The whole shortfall thus falls on the
relay with the most traffic, while the others stay timely. The fix of [slow-publisher-ejects-relays](slow-publisher-ejects-relays.md) needs every
control to be late too. The publisher does not slow down for a minority, and the late relay does not take the batches from its timely peers.

**Fix.** A relay whose publisher link delivers a frame after half of the deadline follows a peer as well, and takes the first copy of each
frame. It keeps the peer that has frames first, and tries the others in turn while frames are still late. A relay is blamed only for what
another one had in time, and it now has that too. The publisher skips what the relay has acknowledged, which relieves its uplink.
With the uplink at 95%, 85% and 60%, no relay then had a case or lost pay in eight epochs, in one run each.

**Rejected.** Slowing the publisher for a minority would let one relay slow the stream. Following three peers, as a relay without a publisher
does, would quarter the throughput of a relay whose own link is the slow one, and could still miss the only timely peer.

**Cost.** While its publisher link is late, a relay receives the stream twice, and three times during a trial, also when its own link is the
cause. It starts no trial while the link carries the declared rate. Frames are late until it has found a timely peer, which takes 2 s and
one frame for each peer that it tries.

**Tests.** `TestRelayTakesFramesFromTheOneTimelyPeerWhileItsPublisherLinkIsLate` and `TestLinkThatWorksAtTheDeclaredRateNeedsNoPeer` in internal/relay.
