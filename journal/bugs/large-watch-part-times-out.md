# A large view does not arrive on a link of 40 kbit/s

Status: open

**Found by** the reproduction of [view-stalls-on-slow-link](view-stalls-on-slow-link.md) at a lower rate, on real processes.

**Symptom.** An issuer without a cache had no view of 512 streams, in two parts of 240 kB, after 240 s. At 64 kbit/s it arrives after about 80 s.

**Cause** (read). `sendMessage` (internal/ledger/node/server.go) ends a stream whose reader does not take one message in 30 s, and a watch cannot resume within an update.
For the largest part, of 512 KiB, that needs up to 140 kbit/s.

**Failed attempts.** The three changes of the client in that bug's fix.

**Not built.** A deadline for each piece of a message would let a slow reader hold a part in the node's memory for far longer. Smaller parts were not tried.

**Test.** test/reproductions/tools/large-watch-part-times-out.sh.
