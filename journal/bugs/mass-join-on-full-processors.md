# Joins that arrive at once take longer than the same joins spread over 100 s

Status: open

Known issue (Congestion): On full processors, joins that arrive at once can take longer than the same joins spread over 100 s.

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** high at scale. It is the congestion of `relay_links_stay_congested`, with processors in place of a link.
- **Promise:** the brief's "streams keep flowing"; K3 and K64 are related.
- **Trigger:** the simulator starts 15,000 subscriptions to 500 quiet streams at once. Its 80 relays and all other processes share four processors, of which the joined network needs 2.8.
- **Expected:** they have joined no later than when they arrive slowly.
- **Got:** 11,356 and 14,104 had joined after 131 s, with 120,000 and 128,000 dials. On three processors even the slow arrival stalled, at about 2,000 subscriptions.
- **Runs:** 3 of 3. **Control** (`arrival_s = 100`): all have joined after 110 s, with 28,000 dials; 3 of 3.
- **Note:** the outcome depends on the processors' speed. Pacing the simulator's joins is no fix.

**Cause.** A dial that waited in its client's queue of handshakes timed out after 5 s, and joined the end of that queue again, with backups beside it. A trace counted 320,000 dials for 15,000 joins,
of which 31,000 reached a relay. The first guess, late heartbeats, explains at most the 29,000 of subscriptions that had started. The [recovery budget](../recovery-budget.md) alone changed nothing, because it left queued dials out.

**Tried, and kept.** A queued dial of a feed keeps its turn. Its backups, and the timeouts of dials that have left the queue, need the budget. All then joined in 60 s, in two runs, with 61,000 and 66,000 connections.
Relays' feeds from their peers made 35,000 of the former, and subscribers 24,000. Between the runs before and after, relays also began to give peers' feeds only a share of a full uplink.

**Still failing.** At 93594e18, beside seven other scripts, 11,707 had joined after 131 s, with 137,000 dials. Every earlier run shared its four processors with other work: the machine's load was 150 to 180 before the fix, and 110 to 130 after it. At a load of 180 to 310 even the control failed, in three of three runs
with 126,000 to 143,000 connections. So both runs need repeating on idle processors, and a network far beyond its processors still makes that many connections.

**Cost.** None is known. A relay that accepts no handshake still ends the wait.

**Test.** `TestSearchScenarios/join_keeps_its_turn_in_the_queue_of_dials` in internal/stream/subscribercore, and `limits/mass-join-on-full-processors` in test/reproductions, an expected failure.
