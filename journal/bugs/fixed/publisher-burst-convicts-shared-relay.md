# A burst on a publisher's slow uplink burns the pay of a relay that carries two of its streams

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A slow publisher accuses nobody, and a relay that forwards every batch at once loses no pay.

**Symptom.** One publisher sent a steady stream, and 480 kB at intervals on another, over an uplink with room for both (`T` = 20 s). One of nine relays
carried both. With a deadline of 1 s it was accused twice and lost 12% of six epochs' pay. With 500 ms a jury found it down, and it lost 14%.
With the default of 5 s and a slower uplink it lost 0.6%. With 1 s and one publisher for each stream, on the same uplink, nobody lost anything.

**Cause.** By reading: the streams share one connection to that relay, so the steady stream's frames wait behind the burst in the socket's buffer, while its
other relays are timely. The fix of [shared-uplink-burns-relay-pay](shared-uplink-burns-relay-pay.md) follows a peer only after a late frame has arrived, and
stops one silence timeout after the last (`isPublisherLateLocked` in internal/relay/late_link.go). The start of each burst is therefore late again.

**Fix.** A late frame of one stream makes each other stream of that link follow a peer, unless it has had a frame since. A stream keeps its peer
for an epoch after its own last late frame. A late frame also starts a trial if the link has caught up before the next check. With a deadline of
1 s no relay then lost pay in six epochs, in two of two runs. With 500 ms one still lost 9 of 60,000 in one run.

**Failed attempt.** Without the first of those changes the relay still lost 0.5% in one run. In another, a log showed that the first burst's own frames were late
3 s before the steady stream's first late frame arrived.

**Cost.** After a late frame, a resent one included, a relay receives the stream twice for an epoch instead of a silence timeout. The link's other
streams may do so for a silence timeout. A relay dials up to 250 ms after half of the deadline, so with a deadline near 500 ms the start of a first burst
can still be late. The publisher still queues all streams in one socket.

**Tests.** `TestRelayKeepsAPeerBetweenBurstsThatBlockItsPublisherLink` and `TestLateFrameOfOneStreamMakesAnotherStreamOfTheLinkFollowAPeer` in internal/relay.
