# One publisher's crash delays the failover of a watchlist's other streams

Status: open

Known issue (Congestion): On a link that a download keeps full, the crash of one publisher can double or triple the time in which a watchlist's other streams leave a stalled relay.

**Found by** the [tester of the congestion fixes](../testing/tester-congestion-fixes.md). The [recovery budget](../recovery-budget.md) causes it. It breaks D32 and D33.

**Symptom.** A watchlist has 150 live streams and 450 whose publisher crashes. Ten seconds later one relay of five is cut off from the live publisher and from its peers.
The live streams were up to 11.7, 12.7 and 18.3 s late, against 6.1 and 6.5 s at 77964582. A watchlist of the live streams alone took 3.9 s in both versions. Without the crash both took 4 s. No message was lost.

**Cause.** The first backup of each stalled stream may take the whole budget (`admitLiveBackup` in subscribercore/suspicion.go), although those backups deliver nothing. Behind a standing queue no handshake is
refunded, and a relay that still answers pings is not exempt. So the live streams compete with the crashed ones for the refill, for up to a tenth of the retention time.

**Tried.** Nothing yet. Removing the budget would bring back a [congestion that never ends](fixed/watchlist-stays-congested.md). Once a backup delivers a stream that its primary has declared stalled,
that relay's other stalls could count as evidence, which needs no budget.

**Test.** `limits/empty-budget-delays-failover` in test/reproductions, an expected failure.
