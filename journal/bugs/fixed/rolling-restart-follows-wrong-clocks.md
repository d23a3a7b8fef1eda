# A rolling restart passes a wrong step of all clocks on to the ledger

Status: fixed

**Found by.** An independent check of [all-clocks-start-ahead](all-clocks-start-ahead.md), by reading. A test then showed it.

**Symptom.** All clocks stepped a day ahead, which the running nodes limited. After a restart of one node at a time, as in an upgrade,
rounds stopped while the last node disputed the step, and its restart would have moved the ledger's time for good.

**Cause.** A node trusted the first reading of its clock, although its peers showed that there had been no outage.

**Fix.** In its first minute, a node whose clock is over two minutes ahead of those of a majority of the voters starts its limit from
theirs. That majority already determines the ledger's time, so the rule only preserves what it has.

**Rejected options.** Taking the time of a new seal: a seal from before an outage can be committed after it, and every node would
then follow the outage at a tenth of real time. Applying the rule at any time: reports that were queued during a long pause have
the same effect.

**Cost.** The same restart was the documented way to accept a correct step, and the nodes cannot distinguish the two. That now
needs `--trust-clock`. Without it the ledger's time lags until the limit catches up, which a further restart corrects; a wrong step
cannot be undone.

**Upgrade.** After a correct forward step of all ledger hosts' clocks, restart the nodes one by one with `--trust-clock`.

**Test.** `TestRollingRestartFollowsAStepOfAllClocksOnlyIfTheyAreTrusted` in internal/ledger/node, and
`TestStartingNodeLimitsItsClockToThatOfARunningMajority` in internal/ledger/member.
