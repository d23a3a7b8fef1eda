# A primary that conceals a stream from its first batch stalls the subscriber until a heartbeat is due

Status: open

**Found by** the first version of the browser subscriber's benchmark, whose p99 was 10.2 s in place of 0.7 s.

**Cause.** A subscription expects a frame within a second only after it has seen a burst. A primary that withholds the burst's start, and answers
pings, gives it the same input as an idle stream does, until the next heartbeat is overdue. No message is lost.

**No fix is possible** with one feed. A shorter heartbeat interval, or asking a second relay each second, would cost every idle subscription
that traffic, which `LiveBackup` offers to those that want it. The declared rate is no evidence, because a stream may stay below it.

**Test.** `TestPrimaryThatConcealsABusyStreamFromItsFirstBatchIsLeftInTime` in internal/subscribercore requires the documented bound, and has
the second as an expected failure.
