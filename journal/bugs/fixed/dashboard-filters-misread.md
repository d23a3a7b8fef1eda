# The dashboard misreads two filters, a search and a sort order

Status: fixed

Found by: independent test of the dashboard.

**How it showed.** `?unhealthy=false` listed only unhealthy streams. `/cases?verdict=ejected` said that there were no cases.
Search missed a name typed with a combining accent or a final sigma. Sorting by runway put closed streams first.

**Cause.** Any value counted as true; a verdict was ignored without `status=closed`; search compared lower case, without case
folding or normalization; a closed stream has a runway of 0.

**Fix.** The value is parsed; a verdict selects closed cases; search folds and normalizes both sides; closed streams come last in
both directions.

**Rejected and failed attempts.** With the verdict fix alone, the link to open cases kept the verdict and so showed closed ones.
Filter links drop it.

**Cost.** Not measured: a search folds each name.

**Test.** [`TestPages`](../../../internal/cli/dashboard/dashboard_test.go),
[`TestStreamsAreSortedPagedAndFoundAsUsersExpect`](../../../internal/ledger/node/lists_test.go).
