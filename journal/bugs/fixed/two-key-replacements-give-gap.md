# Two replacements of the publisher key between two runs give a needless possible gap

Status: fixed

**Found by** an independent test of the clients, on real processes.

**Promise.** After `Close` the next publisher continues without a gap, if every relay answers and none has left or restarted.

**Symptom.** A publisher closes, the key is replaced twice, and a publisher starts with the last key. A subscriber that has every message gets a possible gap, as with the second release.
So does one that began after both replacements, which got none with the second release. One replacement gives no gap.

**Cause** (read). The route no longer verifies the last run's frames, so each relay discards its log (`canContinue` in internal/stream/relay/publisher_key.go), and is no witness for the next publisher.

**Fix.** [The ledger orders the runs](../../registered-runs.md). The ledger has the predecessor's end, and the route has the former keys. `TestPublisherStartsAfterTwoKeyReplacementsInARow` tests it.
