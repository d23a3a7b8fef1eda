# Relays that miss a lower relay count prove a wrong end

Status: fixed

**Found by** an independent test of the delivery.

**Promise.** A confirmed message reaches a subscriber, or lies in a reported gap.

**Symptom.** A stream goes from 7 to 5 relays while they and the publisher are cut off from the ledger. Three of the last five are then partitioned from the other
four, with which the publisher confirms a line. The stream closes. A Go or browser subscriber that reaches only the three ends without that line and without a gap.
It reports a possible gap if the three have seen the last route.

**Cause.** `isHeadFinalLocked` (internal/relay/routes.go) takes the majority from the last route that the relay has seen. Any two sets of four among seven relays
intersect, so it does not set `head_uncertain`. The subscriber's `isEndProven` counts a majority of the last route, which is three, and those need not intersect the four.

The relay answers in this way when it reads the closure from the ledger, and also after [an issuer's notice](closure-before-ledger-outage-gives-gap.md).
Before that notice existed, relays that stayed cut off from the ledger caused a possible gap.

**Fix.** The last answer states `max_relay_count`. Both subscribers count it only if a majority of the last route must intersect a majority of that many relays, which is the relay's own rule.
Setting `head_uncertain` until the relay has seen the last route was rejected on paper: each relay would have to query the ledger at every closure.

**Cost.** A closure after such a fall gives a possible gap even if nothing was lost, as it already did when the relays saw the fall. A relay of the second release states no count.

**Not covered** (read). Relays that miss both a rise and the later fall of the count. That run was confirmed on a route that they never knew, as in
[lasting-partition-hides-second-run](lasting-partition-hides-second-run.md).

**Test.** The scenarios `closed_stream_whose_relays_missed_a_lower_count` and `closed_stream_whose_majorities_still_intersect`, in both subscribers.
