# A publisher that starts without the ledger can blame a restore that preceded it

Status: open

Known issue (Stalls and wrong reports): A publisher that starts without the ledger within 30 s after a restore fails every `Flush`, and its command exits with an error. Start it again.

**Found by** test/robustness, seed 51006 of `third_upgrade`, in [an independent check](../fault-check-new-clients.md). The check `lineage` reports it, and does not excuse it.

**Symptom.** A publisher started 12 s after a restore, while a majority of the members was paused. The ledger answered within 3 s. The run went on for two minutes,
and then exited with "the ledger was restored from a backup". The guide permits that only for a restore during its outage. No confirmed message was lost.

**Cause.** A restore raises the stream's generation 30 s ahead of the clock. `registerRun` takes a provisional generation that is not above the ledger's for a run
that a restore interrupted. [A run that yields to an earlier one](provisional-start-yields-to-earlier-run.md) has the same kind of cause.

**Fix to try.** None is known that avoids the possible gap, because the run must number above the restore. Its first messages could be repeated there, or the error could name the true cause.

**Test.** `TestProvisionalRunIsConfirmedDespiteAnEarlierRestore` in internal/stream/publishercore. A start after a minute is confirmed.
