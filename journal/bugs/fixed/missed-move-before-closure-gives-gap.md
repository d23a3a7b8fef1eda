# A move that the issuer misses just before a closure gives a needless possible gap

Status: fixed

**Found by** CI. `TestShortRunKeepsEveryPromise` failed once in about fifteen runs: all three subscribers of a closed stream had every message, and a possible gap at the end.
`stream close` had waited 10 s through faults of the ledger. CI keeps no history. Reading showed one fault of the product and three of the check, each of which can cause it.
One of 56 later runs had the same times and gaps: the first round after the outage replaced three of the five relays, and the closure followed within 0.3 s. The check had seen that move, and permitted the
gap. So the failure was most likely the first fault of the check below, and the gap itself is [another bug](relay-count-change-gives-needless-gap.md).

**Promise.** A closure reports no gap if a majority of the last relays can prove the end.

**Cause in the product.** The first round after an outage replaces absent relays, and the waiting closure follows at once. An issuer whose view skips from the earlier route to the closure marked its last grant
`stale`, although rules 3 record the last relays.

**Fix.** The issuer takes the relays from `Stream.last_route`. A missed service key, or two missed publisher keys, still make the grant stale, because the relays may know other keys than the grant has.

**Causes in the check.** It permits the gap only if the evidence for the end was missing, and misjudged that in three ways.

1. Its poll of the routes misses the same move. One run recorded relays 12, 2, 11, 1, 6 while the subscribers were given 12, 9, 11, 1, 6. It now reads `last_route` at the closure.
2. It looked for changes from 5 s before the closure. A relay's evidence is the publisher's last frame, which a blocked `stream close` leaves much earlier. It now looks from 5 s before the publisher's end.
3. It counted a relay as intact that had joined just before an outage of the ledger, so that the publisher never dialed it. It now uses the rule that it has for gaps within a run.

**Failed attempt.** The check used to permit the gap after any move in its period. With the longer period and the better poll, that would have passed the fault of the product, as an independent
check showed with planted histories. It now permits the gap only if half of the last relays were down or new, which is stricter than before for a move of a minority. The test's faults, timing and seed are unchanged.

**Wrong guess.** That a closure during an outage would show the stale grant at once. It appeared in none of 27 runs on an overloaded machine, where three others had a majority of new relays.

**Result.** In 78 runs with the stricter check it reported no gap. Two of them failed otherwise, at a load average above 400 on 32 cores: a node lost its majority during the probe of the watch reserve,
and no transaction happened to go to a minority. The tests of internal/relaynode also time out on such a machine.

**Cost.** None.

**Test.** `TestMoveThatTheIssuerMissedBeforeAClosureIsNoGap`, `TestLastRouteIsFinalUnlessAKeyWasMissed` and `TestGapAtAClosureNeedsACause`. `TestRestartedIssuerGrantsTheLastKeysOfAClosedStream`, `TestLastGrantLeadsToTheRemainingMessages` and its browser counterpart used to require the needless gap.
