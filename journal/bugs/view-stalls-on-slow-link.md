# A daemon's first view takes minutes, or does not arrive, on a slow link

Status: open

**Found by** an independent test of the fix of [large-responses-fail-on-slow-link](large-responses-fail-on-slow-link.md), on real processes. The stall predates that fix.

**Symptom.** An issuer without a cache, behind a link of 64 kbit/s, had no view of 512 streams after 240 s in two of two runs, while the nodes sent 1.9 MB. The whole view has under 500 kB,
and its first part is smaller than its second. At 96 kbit/s it took 118 s, 227 s and over 240 s, and a larger view of two equal parts 93 s and 97 s.

**Causes.** An abandoned attempt leaves 100 to 150 kB in the node's socket queue. That shares the link with later attempts, and those on the same connection see no byte of their own until it has passed.
By reading, `receiveStream` (client/stream.go) also resets `failureCount` after each part, so a first part that arrives in time keeps the timeout for whole messages in force for the second.

**Test.** test/reproductions/tools/view-stalls-on-slow-link.sh.
