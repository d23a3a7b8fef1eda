# A burst on a publisher's slow uplink burns the pay of a relay that carries two of its streams

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** A slow publisher accuses nobody, and a relay that forwards every batch at once loses no pay.

**Symptom.** One publisher sent a steady stream, and 480 kB at intervals on another, over an uplink with room for both (`T` = 20 s). One of nine relays
carried both. With a deadline of 1 s it was accused twice and lost 12% of six epochs' pay. With 500 ms a jury found it down, and it lost 14%.
With the default of 5 s and a slower uplink it lost 0.6%. With 1 s and one publisher for each stream, on the same uplink, nobody lost anything.

**Cause.** By reading: the streams share one connection to that relay, so the steady stream's frames wait behind the burst in the socket's buffer, while its
other relays are timely. The fix of [shared-uplink-burns-relay-pay](shared-uplink-burns-relay-pay.md) follows a peer only after a late frame has arrived, and
stops one silence timeout after the last (`isPublisherLateLocked` in internal/relay/late_link.go). The start of each burst is therefore late again.

**Test.** test/reproductions/core/publisher-burst-convicts-shared-relay.sh.
