# A wildcard publisher yields to the replaced key's run

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** Streams that were moved to a running wildcard's key had no publisher.

**Cause.** The wildcard counts as started at `Open`, and yielded to any later run without an end.

**Fix.** Only a run of the current key supersedes.

**Cost.** None.

**Test.** The planted bug `replaced-key-supersedes` and the profile `successions` in internal/sim/streamsim.
