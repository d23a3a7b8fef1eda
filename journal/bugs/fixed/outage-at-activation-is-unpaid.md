# A short ledger outage at the activation of rules 4 is listed as the relays' unpaid time

Status: fixed

**Found by.** The history checker's `unpaid_time`, with seed 910134 and `--faults 130` for five networks, and with seed 910144 in a full run; see [fault-check-fast-paths](../../fault-check-fast-paths.md).

**Symptom.** All nodes were killed just after `activate-rules`, and the next seal came 3.6 s after the last one, across the epoch's end. Five of 14 relays had a `carried_unpaid_ms` of 943, with slots of 1 s.
In the second run a pause delayed that seal by 3.8 s, and three relays had an `unpaid_ms` of 1,000 in the next epoch.
In the state machine, with 600 s epochs, an outage of 34 s leaves 10 s unpaid. Outages of 30 s and 40 s leave none. Rules 3 alone pay that time. Rules 4 alone list it as unobserved, and pay it on a publisher's report.

**Cause.** Rules 3 excuse the keepalives that a delay under a grace has lost, and pay that time at the relay's next keepalive. Rules 4 excuse none: they list an outage, which publishers report.
The conversion dropped the excuse and listed no outage. It also never settled the undecided time of a relay without a position.

**Fix.** The conversion lists an excused delay that a present relay has not yet answered as an outage of rules 4, from that relay's due keepalive.

**Wrong guess.** That the activating seal need only judge its own delay again. A delay that ends just before that seal leaves the same excuse.

**Test.** `TestLedgerOutageAtTheActivationIsNoRelaysUnpaidTime` in internal/ledger/state varies the outage's start and length, and the relays' delay in reconnecting.
On a finer grid of 552 cases, the earlier code listed unpaid time or paid too little in over 60, and the fix does in none.

**Rules 5.** The conversion that ends at rules 4 is released, so the fix applies to an activation of rules 5 from rules 3 or earlier.
