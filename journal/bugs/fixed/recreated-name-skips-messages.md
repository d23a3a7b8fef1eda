# A recreated stream loses its first messages without a gap

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** A name was closed and created again within one ledger round. A watchlist skipped 3 of 5 messages.

**Cause.** Both streams began at the generation of that round, and a cursor belongs to the name.

**Fix.** Under rules 5 a new stream's run log starts at the generation of the name's previous one.

**Cost.** None. Networks on rules 4 keep the bug.

**Test.** `TestRecreatedNameRepeatsNoGeneration` in internal/ledger/state, and the planted bug `recreated-log-is-empty` in internal/sim/streamsim.
