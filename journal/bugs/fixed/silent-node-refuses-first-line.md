# With one ledger node paused, publish refuses the first line of a new stream

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** 6 of 12 new streams lost their first line, with an error.

**Cause.** The query took the whole wait, and its timeout counted as an absent stream.

**Fix.** The command polls for the route during the query, which can only end the wait early.

**Cost.** None.

**Wrong guess.** Omitting all waits for 30 s after a failed query would have refused more first lines.

**Test.** `TestLineWaitsOnlyForTheRouteOfAnOpenStreamOfItsKey` in internal/cli.
