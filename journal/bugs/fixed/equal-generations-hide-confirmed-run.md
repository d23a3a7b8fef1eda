# Two publishers in a partition use the same sequence numbers, and a subscriber misses confirmed messages with no gap for them

Status: fixed

Found by an independent check of the promises.

**Promise.** A confirmed message reaches every connected subscriber, or that subscriber is told of the gap.

**How it showed.** First in a random load with partitions, where a subscriber missed all 15 lines of a `publish` that exited with 0. In the
script, a partition leaves one of five relays, a subscriber and a publisher on the minority side. A second publisher starts on the
majority side within the same sixteenth of a second as the first claims its generation, and confirms 3 lines. Both runs have the same sequence
numbers, so two subscribers receive different payloads under one number. The minority's subscriber receives 5 unconfirmed lines and never the
confirmed ones. Its two uncertain gaps end before the shared numbers and start after them, so neither covers the loss. No relay lies or
restarts. It repeated in three of three runs. With the starts 1 s further apart, a gap covers the confirmed lines.

**Cause.** A run may start on one relay (`advanceElection`, internal/publishercore/election.go), and takes its generation from the clock
(`claimRun`), so two sides of a partition can choose the same one. The run ID in each frame exposes that only if a later frame continues
the other run. The next publisher takes the highest head as its predecessor, which is the minority's here, and the subscriber discards
frames at or below its head as stale (`insertBatch`, internal/subscribercore/order.go). The gap that `checkContinuity` reports before an uncertain
run ends at that run's first number.

**Fix:** A run without a majority has a minority ID. A subscriber that enters it reports a possible gap through the end of
its generation. Separate generations for such runs would not do: two of them can tie as well, and one is confirmed later.

**Cost:** That gap also covers messages that are then delivered.

**Test:** `minority_run_shares_its_generation` of `TestStartScenarios` in internal/subscribercore.
