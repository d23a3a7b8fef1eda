# A standby's confirmed messages vanish without a gap when its relays restart

Status: fixed

Found by the design of sequence numbers, and reproduced by an independent check of clients' histories.

**How it showed:** A standby had 100 lines confirmed by three relays during a partition. They restarted, and confirmed the
first publisher again. Subscribers saw neither the lines nor a gap.

**Cause:** A relay kept its highest run only in memory.

**Fix:** It writes each stream's highest run and `RunEnd` to `runs.json` before it acknowledges them. All streams share one
write.

**Rejected or wrong:** Reloading a claim as the log's latest frame: it understates the head, so a new subscriber would start
in the past. Only a `RunEnd` is reloaded that way.

**Cost:** One sync at the start and at the end of a run, and none for a batch. The data directory is no longer only a cache:
if a majority loses it, subscribers report a [possible gap](old-disk-image-hides-run.md).

**Test:** `TestRestartedRelayConfirmsNoSupersededRun` in internal/relay; `TestEveryConfirmedMessageIsDeliveredOrInAGap` in
test/datapath.
