# A wildcard that resumes from plain cursors forgets a closed name

Status: open

Known issue (Lost messages): A wildcard that resumes from `GetCursors`, from JavaScript's `cursors` or in a gateway starts a reused name without a possible gap, if it had seen the name's earlier stream close. A stream that had the name in between is then missed unreported.

**Found by** a tester who checked a record of requests against the promises. A Go watchlist restarted 0.6 s after a closure, and 84 confirmed messages of a stream that its cut-off issuers had never listed were in no gap.

**Cause.** The cursors omit closed streams. [A cursor file](fixed/resumed-watchlist-forgets-closed-name.md) that `SaveWatchlist` writes keeps them beside the cursors.

**Options, none built.** Under its own name, a closed stream's cursor makes every resumption report that stream as missed. Under a reserved key it changes what programs store, and the gateway's replay index takes a missing cursor for a closure.
A gap at the start of every successor needs no state, but the ledger forgets a predecessor after 30 minutes.

**Test.** `TestCursorsKeepAClosedName` in test/datapath, an expected failure.
