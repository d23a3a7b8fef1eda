# Relays with a full history never slow the publisher, so a slow reader loses messages

Status: fixed

Found by an independent test of the clients.

**Promise:** the relay keeps a slow reader's backlog, and asks for backpressure when the lag nears half of what the stream can retain
(docs/subscriber.md, What to expect; docs/protocol.md, Relay behavior).

**How it showed:** relays with the default `history_mib` carry 1,100 quiet streams that have sent 260 kB each, which is 220 bytes/s over
the retention time. On another stream, 40 MB are published at 9 MB/s, and a subscriber reads 4 MB/s. `publish` is not slowed at all, and
the subscriber gets 2,163 to 2,402 of 4,000 confirmed lines. 3 of 3 runs. With 20 kB on each quiet stream it gets all.

**Cause:** every stream keeps `minHistoryBytes` of old batches, so 1,024 streams use the whole default history (288 MB were measured,
against a limit of 268 MB). `getHistoryLimits` (internal/relay/stream.go) then lets a stream retain 256 KiB, also of unread batches.
`getLagLimits` never starts backpressure below `backpressureFactor` times that, 512 KiB. So the reader is closed as too slow before its
lag can reach the threshold. A small `history_mib` needs fewer streams.

**Fix:** the batches that a feed has not read share a quarter of `history_mib`, whatever the other streams take (internal/relay/retention.go).
The lag that starts backpressure is never above half of what the stream can retain.

**Rejected:** a lower minimum for each stream, which the docs promise; and a reserve that recent batches may use too, because the quiet
streams' batches are recent for a minute, and would take it.

**Cost:** when the streams' minimums alone fill `history_mib`, a relay may exceed it by another quarter.

**Test:** `TestSlowReaderLosesNothingWhileOtherStreamsFillTheHistory` in internal/relay.
