# An unvisited dashboard never learns a change of members

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After the three members were replaced, every page answered 503 until a restart.

**Cause.** The dashboard queried the ledger only for a page, and an idle client runs nothing.

**Fix.** The dashboard requests the members every 5 s.

**Cost.** One query every 5 s.

**Test.** `TestUnvisitedDashboardLearnsTheLedgerMembers` in internal/dashboard.
