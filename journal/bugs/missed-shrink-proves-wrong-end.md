# Relays that miss a lower relay count prove a wrong end

Status: open

**Found by** an independent test of the delivery.

**Promise.** A confirmed message reaches a subscriber, or lies in a reported gap.

**Symptom.** A stream goes from 7 to 5 relays while they and the publisher are cut off from the ledger. Three of the last five are then partitioned from the other
four, with which the publisher confirms a line. The stream closes. A Go or browser subscriber that reaches only the three ends without that line and without a gap.
It reports a possible gap if the three have seen the last route.

**Cause.** `isHeadFinalLocked` (internal/relay/routes.go) takes the majority from the last route that the relay has seen. Any two sets of four among seven relays
intersect, so it does not set `head_uncertain`. The subscriber's `isEndProven` counts a majority of the last route, which is three, and those need not intersect the four.

The relay answers in this way when it reads the closure from the ledger, and also after [an issuer's notice](closure-before-ledger-outage-gives-gap.md).
Before that notice existed, relays that stayed cut off from the ledger caused a possible gap.

**Options, not tried.** The relay could state `maxRelayCount` in its last answer, for the subscriber to compare with the last route. Or it could set `head_uncertain`
until the notice or `Stream.last_route` has shown it the last relay count.

**Test.** test/reproductions/clients/missed-shrink-proves-wrong-end.sh.
