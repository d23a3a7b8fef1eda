# Subscribers get a possible gap although nothing was lost

Status: open

Known issue (Stalls and wrong reports): A publisher that starts during a ledger outage gives a possible gap, and confirms nothing until the ledger returns. A reused stream name also begins with a possible gap.

**Found by** the [review of loosened checks](../loosened-checks.md). The history checker's `gaps` has permitted the first since wire 3.

**Promise.** P9: a subscriber that keeps up has no gap while one reachable relay is honest. In the third release a majority of relays confirmed such a start.

**Cause.** Only the ledger orders runs, so a publisher without it cannot show that no other run has confirmed messages. A running one stops confirming after `max_offline` for the same reason.
Likewise, a wildcard does not know whether another stream of a reused name opened and closed between two of its listings.

**Not fixed.** The stream simulation has a counterexample, with a silent loss, for each [alternative that was tried](../registered-runs.md#the-earlier-models-counterexamples). That is no proof that none exists.
A gap that is only possible could at least be withdrawn once the ledger is back.

**Test.** `TestCleanRestartWithoutTheLedgerGivesNoGap` in internal/stream/publishercore, an expected failure. The reused name has none.
