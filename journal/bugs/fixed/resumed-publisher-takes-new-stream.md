# A replaced publisher that resumes takes the newer streams from its standby

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** A stream belongs to the publisher that started last (docs/publisher.md, Restarts and standbys).

**Symptom.** A program calls `publisher.Open` without `StreamNames`, and is then paused or cut off. A standby starts 10 s later. The sponsor creates a stream,
on which the standby has a message confirmed. When the first program resumes, it gets `ErrSuperseded` for the old stream, but takes over the new one without
a call of `Publish`. The standby gets `ErrSuperseded` for that one. If each program exits on that error, no publisher remains. A pause and a partition both
show it, and the second release has it too. If the stream exists before the pause, the standby keeps it.

**Cause.** After the ledger's first answer, `applyRoutes` (publisher/routes.go) dates a new stream by the time at which the publisher learns of it, and not by `Open`.
The publisher that learns last therefore counts as the one that started last.

**Fix.** Every stream is dated by `Open`, unless `FindStream` selects it later.

**Failed attempt.** The first fix also dated a stream by `Open` when it returned to the key. One that `FindStream` had selected later then yielded to its own run,
as an independent test of the delivery noticed. A stream now keeps its first date (`TestStreamThatReturnsToItsKeyKeepsItsStartTime`).

**Cost.** None. If both publishers claim a new stream at once, and the earlier one opened over 68 minutes before, either may still win.

**Test.** `TestNewStreamOfAPublisherOfAllStreamsIsDatedByOpen` in publisher.
