# A short ledger outage at the activation of rules 4 is listed as the relays' unpaid time

Status: open

Known issue (Honest relays): If the whole ledger is down for less than a grace across the upgrade's change of rules, relays that never stopped are listed as unpaid for up to about a slot.

**Found by.** The history checker's `unpaid_time`, with seed 910134 and `--faults 130` for five networks, and with seed 910144 in a full run; see [fault-check-fast-paths](../fault-check-fast-paths.md).

**Symptom.** All nodes were killed just after `activate-rules`, and the next seal came 3.6 s after the last one, across the epoch's end. Five of 14 relays had a `carried_unpaid_ms` of 943, with slots of 1 s.
In the second run a pause delayed that seal by 3.8 s, and three relays had an `unpaid_ms` of 1,000 in the next epoch.
In the state machine, with 600 s epochs, an outage of 34 s leaves 10 s unpaid. Outages of 30 s and 40 s leave none. Rules 3 alone pay that time. Rules 4 alone list it as unobserved, and pay it on a publisher's report.

**Cause.** By reading: `SealRound` judges a late seal once, under the rules that it starts with. Rules 3 see no outage within the grace, so the conversion lists no gap. Rules 4 then find a slot
without a sighting, and no publisher is asked for it.

**Possible fix.** Let the seal that activates rules 4 judge its whole delay by them too. It was not tried.

**Test.** `TestLedgerOutageAtTheActivationIsNoRelaysUnpaidTime` in internal/ledger/state, an expected failure.
