# A late line for a closed stream stalls all other streams for 2 s

Status: fixed

**Found by.** A tester of the manual, with real processes.

**Effect.** Ten such lines delayed a live stream by 20 s.

**Cause.** The command waited for the route of any stream that the ledger had.

**Fix.** It waits only while the stream may be open and have its key, and not without the ledger.

**Cost.** Each such line still takes two queries, about 12 ms on one host.

**Test.** `TestLineWaitsOnlyForTheRouteOfAnOpenStreamOfItsKey` in internal/cli.
