# A large page or a backup never completes on a slow link

Status: fixed

**Found by** a reading of the code, and then shown on real processes.

**Symptom.** Behind a link of 32 kbit/s, `stream list --timeout 150s` printed none of 2,000 streams, and `ledger backup --timeout 120s` failed with "stream timed out without a message". All nodes were healthy.

**Cause.** Timeouts covered whole messages. An attempt of a query ended after at most 12 s, whatever `--timeout` allowed, so a page of 2 MB needed 1.4 Mbit/s. A watch had two heartbeats and 1 s for a part
of up to 512 KiB, and a download 30 s for a chunk of 256 KiB.

**Fix.** Once every node has failed, the timeout of a query or a watch applies only [while no data arrives](view-stalls-on-slow-link.md). Until then a slow node is left as before. Keepalives and transactions keep their timeouts.
A chunk has 16 KiB. On that link the list then took 139 s, and the backup of 740 kB 196 s.

**Cost.** Each page first loses one attempt on every node, and `--timeout` must still cover a whole page. A backup of 105 MB over loopback took 0.8 s instead of 0.55 s.

**Limit.** A node [still ends a stream](large-watch-part-times-out.md) whose reader does not take one message in 30 s.

**Test.** `TestQueryCompletesOnALinkThatIsSlowerThanEveryAttempt` and `TestWatchStartsOnALinkThatIsSlowerThanItsTimeout` in client, and `TestFileChunkArrivesWithinTheWriteTimeoutOnASlowLink` in internal/ledger/node.
