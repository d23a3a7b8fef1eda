# A daemon's first view takes minutes, or does not arrive, on a slow link

Status: fixed

**Found by** an independent test of the fix of [large-responses-fail-on-slow-link](large-responses-fail-on-slow-link.md), on real processes. The stall predates that fix.

**Symptom.** An issuer without a cache, behind a link of 64 kbit/s, had no view of 512 streams after 240 s in two of two runs, while the nodes sent 1.9 MB. The whole view has under 500 kB,
and its first part is smaller than its second. At 96 kbit/s it took 118 s, 227 s and over 240 s, and a larger view of two equal parts 93 s and 97 s.

**Causes.** An abandoned attempt leaves 100 to 150 kB in the node's socket queue. That shares the link with later attempts, and those on the same connection see no byte of their own until it has passed.
By reading, `receiveStream` (client/stream.go) also resets `failureCount` after each part, so a first part that arrives in time keeps the timeout for whole messages in force for the second.

**Fix.** Only a complete update resets the failures. After every node has failed, a timeout restarts whenever 4 KiB have arrived on the node's connection, for whichever call. That exceeds a
hung node's pings. A failed attempt that received as much also closes the connection if no other call uses it, which discards the node's queue. The view then arrived after 72 s and 117 s.

**Partial attempts.** With two equal parts at 64 kbit/s, counting the connection's bytes alone took 129 s, and closing it too 81 s and 89 s. At 40 kbit/s [none sufficed](large-watch-part-times-out.md).

**Wrong first version.** It granted a whole second timeout for data from before a pause. `TestIdleTimeoutCountsFromTheLastData` covers that.

**Cost.** After every node has failed, a hung call waits while other large responses arrive from its node. A failed watch can cost one more handshake.

**Test.** `TestWatchStartsOnALinkThatIsSlowerThanItsTimeout`, `TestQueryCompletesBehindTheResponseOfAnAbandonedAttempt` and `TestFailoverClosesTheConnectionOfAnAbandonedResponse` in client each fail without their part of the fix.
