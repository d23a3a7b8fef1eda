# A relay that freezes in a short pause of a busy stream stalls its subscribers for half a minute

Status: fixed

**Found by** `bench-failover`, in which some subscribers stalled for 32 s after a freeze in 6 of 8 runs, two of them with the second release.

**Cause.** A link pings once after a batch, and never after a heartbeat. The heartbeat that ends a burst comes after only 250 ms, so a stream of
about ten messages a second often passed for idle, and the freeze showed only when the next regular heartbeat was overdue.

**Fix.** That heartbeat leaves the ping due.

**Cost.** One ping after each burst that a second of silence follows.

**Limit.** A freeze that starts after that ping is answered still counts as one on an idle stream; see
[concealed-first-batch-stalls](concealed-first-batch-stalls.md).

**Test.** `freeze_in_a_short_pause_after_a_burst` of `TestSearchScenarios` in internal/subscribercore, whose vector the browser core replays.
