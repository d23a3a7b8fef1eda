# A subscription that starts while every relay is empty reports a needless gap

Status: fixed

**Effect.** A subscription that starts while no relay has a frame, as just after all were replaced or restarted, may report a possible gap from 0 for messages that preceded it.

**Found by** the stream simulation, in 1 of 250,000 histories of the profile `clean` (seed 226740), which `make stream-seeds` therefore reports.

**Cause.** Only a signed frame can fix a start, so without one the subscription starts at 0. The first frame then names an earlier run's last message, which no relay
retains. Nothing tells whether that was published before or after the start. No message is lost without a report.

**Fix.** An empty relay shows the [end that the ledger has recorded](../../recorded-ends.md).

**Test.** `TestStartAtEmptyRelaysReportsNoGapForEarlierMessages` in test/datapath, and the vector `start_at_the_recorded_end_is_no_gap`.
