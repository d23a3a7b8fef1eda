# A publisher that starts without the ledger can blame a restore that preceded it

Status: fixed

**Effect.** A publisher that starts without the ledger within 30 s after a restore fails every `Flush`, and its command exits with an error. Start it again.

**Found by** test/robustness, seed 51006 of `third_upgrade`, in [an independent check](../../fault-check-new-clients.md). The check `lineage` reports it, and does not excuse it.

**Symptom.** A publisher started 12 s after a restore, while a majority of the members was paused. The ledger answered within 3 s. The run went on for two minutes,
and then exited with "the ledger was restored from a backup". The guide permits that only for a restore during its outage. No confirmed message was lost.

**Cause.** A restore raises the stream's generation 30 s ahead of the clock. `registerRun` takes a provisional generation that is not above the ledger's for a run
that a restore interrupted. [A run that yields to an earlier one](provisional-start-yields-to-earlier-run.md) has the same kind of cause.

**Fix.** A provisional run numbers [above all that the ledger can have given out](../../start-order.md).

**Test.** `TestProvisionalRunIsConfirmedDespiteAnEarlierRestore` in internal/stream/publishercore, and the simulation's `ErrWrongCause`.
