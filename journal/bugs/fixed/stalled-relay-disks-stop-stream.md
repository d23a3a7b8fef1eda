# A relay with a stalled disk never accepts a new publisher

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** Streams keep flowing wherever publisher, relay and subscriber reach one another (DESIGN.md, P7). A relay starts without
its data directory (docs/operator.md, Join).

**Symptom.** The file system of the relays' data directories is frozen, and a publisher starts. With all five relays on it, the
subscriber gets nothing in 45 s (3 of 3 runs). With three, nothing is confirmed, and `publish` exits with 5. With one, a `publish`
takes 6.5 s in place of 0.2 s, and each clean restart gives every subscriber a possible gap. The relay stays ready and logs nothing.
a889453 is not affected.

**Cause.** `newStreamAck` (internal/relay/acknowledgement.go) withholds every acknowledgement until the run file has the stream's run.
`maintainRunFile` (run_file.go) continues after a write that fails, but has no timeout for one that blocks.

**Fix.** After 2 s the relay logs the stall and acknowledges, so the run starts and its messages flow. Until the run is stored, its `gap_end`
covers them, so that relay confirms none.

**Rejected.** Confirming too, as after a failed write. That deletes the file, which a stalled disk cannot do, so after a crash the relay would
vouch for the earlier `RunEnd`, and hide a confirmed run.

**Cost.** While the disks of a majority are stalled, a new publisher's messages are delivered, and `Flush` waits.

**Test.** `TestRelayWithAStalledDiskFollowsARunAndConfirmsItOnceStored` in internal/relay.
