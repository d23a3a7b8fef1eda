# A daemon whose clock is over two minutes slow gets no transaction applied

Status: fixed

**Found in** a publisher's log of a robustness run, whose clock was an hour slow: `cannot report the relays' service during a ledger outage ... expired`. No check noticed,
because `unpaid_ms` leaves an outage out.

**Cause.** Daemons follow the ledger's time, but their client dated each transaction's expiry by the host's clock. Only a publisher's runs had their own date. So relays lost the pay for
an outage, and rates, audiences, claims, flags and votes were rejected too.

**Fix.** A publisher dates all of its transactions by the network's time. Relays and sponsor daemons give their view's clock to `client.Config.GetNetworkTime`. `Now` stays the host's clock,
because the ledger asks the relays for that as a second source of time.

**Tests.** `TestPublisherWithASlowClockReportsItsRate` in publisher, and `TestDaemonWithASlowClockGetsItsTransactionsApplied` in internal/daemon/sponsornode. Both fail without the fix. The relay's line has no test.
