# Joins that arrive at once take longer than the same joins spread over 100 s

Status: open

Known issue (Congestion): On full processors, joins that arrive at once take longer than the same joins spread over 100 s.

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** high at scale. It is the congestion of `relay_links_stay_congested`, with processors in place of a link.
- **Promise:** the brief's "streams keep flowing"; K3 and K64 are related.
- **Trigger:** the simulator starts 15,000 subscriptions to 500 quiet streams at once. Its 80 relays and all other processes share four processors, of which the joined network needs 2.8.
- **Expected:** they have joined no later than when they arrive slowly.
- **Got:** 11,356 and 14,104 had joined after 131 s, with 120,000 and 128,000 dials. On three processors even the slow arrival stalled, at about 2,000 subscriptions.
- **Cause (from the logs of a larger run):** heartbeats come late, so live subscriptions report "nothing valid arrives" or lateness, and dial backups. Those handshakes take the processors, and keep the heartbeats late. The simulator runs relays at a lower priority than subscribers, which adds to it.
- **Runs:** 3 of 3. **Control** (`arrival_s = 100`): all have joined after 110 s, with 28,000 dials; 3 of 3.
- **Note:** the outcome depends on the processors' speed. Pacing the simulator's joins is no fix.

**Tried.** Nothing yet.

**Test.** `limits/mass-join-on-full-processors` in test/reproductions, an expected failure.
