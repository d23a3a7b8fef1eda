# A relay with an outdated run file vouches for an earlier end

Status: open

**Found by** reading the run file's code, in an independent test of the clients.

**Symptom.** A relay is rolled back to the second release, confirms a run, and is upgraded again; or it starts from an old image of its disk. It
then shows the `RunEnd` before that run as a witness. If every relay that confirmed the run does so or lies, and the next publisher lacks that run's
state directory, a subscriber that missed the run reports no gap.

**Cause.** The second release neither updates nor deletes `runs.json`, and nothing in the file shows that it is outdated.

**No fix was built.** The second release writes no file at every start that could date it. Trusting the file only after a clean stop would not
help, because a rollback follows one. An age limit would give a false gap after each longer outage, and miss a short rollback.

**Upgrade.** Delete `runs.json` from a relay's data directory when you roll it back or restore its disk.

**Test.** `TestRelayWithAnOutdatedRunFileIsNoWitness` in internal/relay is an expected failure.
