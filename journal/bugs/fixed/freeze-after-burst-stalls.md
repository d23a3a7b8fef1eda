# A relay that freezes in a short pause of a busy stream stalls its subscribers for half a minute

Status: fixed

**Found by** `bench-failover`, in which some subscribers stalled for 32 s after a freeze in 6 of 8 runs, two of them with the second release.

**Cause.** A link pings once after a batch, and never after a heartbeat. The heartbeat that ends a burst comes after only 250 ms, so a stream of
about ten messages a second often passed for idle, and the freeze showed only when the next regular heartbeat was overdue.

**Fix.** That heartbeat leaves the ping due, and a link pings again whenever the silence has doubled, until the next regular heartbeat.

**Failed attempts.** With only the first change, under 1% of the affected subscribers still stalled for 31 s in two of five runs. Their relay froze
after it had answered the one ping. The benchmark's slowest streams have four messages a second, and spend up to 2% of the time in such pauses.
`bench-failover --faults freeze --runs 8 --subscribers 500 --rate 6000 --library-cores 2` makes them more frequent. Without the repeated pings, five of
its eight runs had a stall of over 30 s. With them the longest was 2.4 s.

**Cost.** Up to five pings in the pause after a burst, with the default epoch; auditors send them too. Poisson arrivals cause a second ping for one
batch in 3,000. A stream that has only heartbeats causes none.

**Limit.** A freeze in a pause is noticed after at most as long again as the pause has lasted. After a regular heartbeat the stream counts as idle; see
[concealed-first-batch-stalls](../concealed-first-batch-stalls.md).

**Test.** `freeze_in_a_short_pause_after_a_burst` and `freeze_after_an_answered_ping` of `TestSearchScenarios` in internal/subscribercore, whose vectors the
browser core replays.
