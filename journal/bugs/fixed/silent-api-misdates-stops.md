# A stop is sometimes paid wrongly while one ledger node's API drops packets

Status: fixed

**Found by.** An independent test of the ledger and presence. With `T` = 24 s and a grace of 6 s, a follower's API port dropped packets for 7.8 s. Relays were paused during that time, for 8.5 s to 11 s.

**Symptom.** In most runs some relay's unpaid time exceeds its stop, by up to 2.4 s. None of 27 stops did without the dropped packets.

**Cause.** Traced with a logging build. A pause ends the relay's watch, which fails over. If it reaches the silent node, it waits for the attempt timeout of 3 s.
The view lags by over a grace, so `proveLag` withholds the keepalives meanwhile, or delays them with its own query to that node.

The bug is older than commits 7ecd093, 18ec48e and 1f55bab. If the node is still silent at the return, release a889453 and the parent of 7ecd093 exceed the stop by 2.4 s too.
If the silence ends just before the return, that parent exceeded it by over 0.2 s in one of four runs, and later builds in most. A likely reason, not verified: since 18ec48e the copies of
keepalives leave the connection to a silent standby node in TCP's retransmission backoff.

**Fix.** A watch that has no first message after a quarter of a heartbeat interval sends every node a small query. If another node answers and the watched one does not within as long again, the client
moves there (client/watch_probe.go). `proveLag` ends its query when the view has caught up, and a withheld keepalive is then sent at once.

**Rejected options.** Sending the keepalives would make a relay present while it refuses its new streams, which auditors excuse only during an absence. A shorter timeout, or a second
watch in parallel, would make busy nodes encode large views again and again.

**Cost.** One query to each node for a watch that is slow to start.

**Test.** `TestReturningRelayIsPresentWhileItsWatchWaitsForASilentNode` in internal/view. Its attempt on the silent node now never times out, in place of a limit on the delay.

**Second symptom.** With the leader's clock 60 s ahead as well, three of the finder's four runs paid stops in full, 14 of 15 at most. The likely cause is fixed:
[such a leader sealed too few rounds](fast-leader-lengthens-rounds.md), and `hasGracePassed` counts rounds. That link is not confirmed. Five later runs without the fix, with stops of
7.6 s or 8.5 s, had the long rounds but paid no stop in full. Six runs with the fix paid none either.
