# A publisher that loses a simultaneous start leaves an hour of gaps

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** After four simultaneous starts, new subscriptions had a gap for `max_offline`.

**Cause.** A registered run that had signed nothing submitted no end.

**Fix.** It submits an end that is uncertain above its generation, which the ledger records as stopped.

**Cost.** One transaction.

**Wrong guess.** An empty, certain end would deny the earlier runs' messages.

**Test.** `TestRunThatIsSupersededBeforeItSignsRecordsThatItHasStopped` in internal/stream/publishercore, and the planted bug `unsigned-run-stays-open` in internal/sim/streamsim.
