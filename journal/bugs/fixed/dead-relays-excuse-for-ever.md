# Long-dead relays blocked every ejection for downtime

Status: fixed

**Found by.** An independent test of verdicts and pay. Stake that returns was found by reading the rules.

**Symptom.** Two of 12 relays, with 2% of the stake, were killed. Over four epochs later a third refused every connection for 4.5
epochs and stayed. Likewise, over 15% of the stake could excuse every relay without limit by sending one keepalive in every three epochs.

**Cause.** Jurors leave only *long absent* relays out of their controls, and the ledger listed only those of an outage of over 15% of stake. Any
keepalive restarted the three epochs.

**Fix.** Rules 3 list every relay that has been absent for three epochs. A relay's three epochs of excusing others run from the start of
its series of shared outages, which only three epochs without one end.

**Cost.** In a partition that recurs within three epochs, only the relays of its first occurrence stay excused by their stake. The jurors' controls
still excuse others.

**Test.** `TestDeadRelayIsNoControlRelay`, `TestReturningStakeDoesNotRenewItsExcuseOfOthers`.
