# The first line for a recreated stream ends a wildcard's publisher

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** The line got "unknown stream", before the route had arrived.

**Cause.** The command waited once for each name.

**Fix.** It waits for every line, but for 30 s after a wait for that name has timed out.

**Cost.** None.

**Test.** `TestLineWaitsOnlyForTheRouteOfAnOpenStreamOfItsKey` in internal/cli.
