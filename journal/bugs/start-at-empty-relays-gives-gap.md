# A subscription that starts while every relay is empty reports a needless gap

Status: open

Known issue (Stalls and wrong reports): A subscription that starts while no relay has a frame, as just after all were replaced or restarted, may report a possible gap from 0 for messages that preceded it.

**Found by** the stream simulation, in 1 of 250,000 histories of the profile `clean` (seed 226740), which `make stream-seeds` therefore reports.

**Cause.** Only a signed frame can fix a start, so without one the subscription starts at 0. The first frame then names an earlier run's last message, which no relay
retains. Nothing tells whether that was published before or after the start. No message is lost without a report.

**Options,** on paper.

| Option | Why not |
|---|---|
| Compare the frame's time with the start | A publisher's clock that is behind would turn a needless gap into a silent loss. |
| Wait for a frame | `Subscribe` would hang on a stream without a publisher. |
| The grant states the last run's end | Issuers would have to follow every run log, and a stale one would bring the gap back. |

**Test.** `TestStartAtEmptyRelaysReportsNoGapForEarlierMessages` in internal/stream/subscribercore is an expected failure.
