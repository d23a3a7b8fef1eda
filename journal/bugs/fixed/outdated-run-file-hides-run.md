# A relay that was rolled back and upgraded again vouches for an earlier end

Status: fixed

**Found by** reading the run file's code, in an independent test of the clients.

**Symptom.** A relay is rolled back to the second release, confirms a run, and is upgraded again. It then showed the `RunEnd` before that run as a
witness, so a subscriber that missed the run could report no gap.

**Cause.** The second release neither updates nor deletes `runs.json`, and nothing in the file shows that it is outdated.

**Fix.** The view cache is now `ledger-view-2`. An earlier release finds no `ledger-view`, and writes one when it gets its routes. A relay that finds
that file deletes `runs.json`, and then renames the cache. The earlier release does not wait for that write, so it leaves no mark if its disk fails, or if it
crashes within the write and has already confirmed a run. An [old disk image](old-disk-image-hides-run.md) needs another check.

**Wrong guess.** A mark inside `ledger-view` that the second release drops. That release rewrites a valid cache only when a record changes, so it
can confirm any number of runs and keep the mark.

**Cost.** A relay that is rolled back has no cache, and serves only once it has reached the ledger.

**Upgrade.** Do not roll a relay back during a ledger outage.

**Test.** `TestRunFileSurvivesARestartButNoRollback` in internal/relaynode.
