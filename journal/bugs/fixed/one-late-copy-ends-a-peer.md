# One late copy makes a relay leave the peer that covers its publisher's bursts

Status: fixed

**Found by** `TestRelayKeepsAPeerBetweenBurstsThatBlockItsPublisherLink`, which failed about one run in ten on a loaded machine. It is a regression of [the output queue](../../relay-output-queue.md)'s rule for peers.

**Cause.** A relay left a peer at its first late duplicate. One short stall of that peer thus removed the protection from the next burst. The test's clock, which runs 500 times as fast as real time, turned a pause of 5 ms into such a stall.

**Fix.** The peer's copies must arrive late for half a deadline in a row. The test also waits until the peer has sent each heartbeat; it ends with one late copy, after which the peer must still deliver.

**Cost.** A peer whose copies fill a link stays 2.5 s longer at the default deadline.
