# A subscription that reaches one relay never starts

Status: fixed

**Found by** the random histories of test/datapath, in about one run of two for two seeds: `Subscribe` waited until its context ended, with "the stream has no publisher".

**Cause.** The [fix for a page's queued dials](queued-page-reports-gaps.md) extended the wait for a second answer whenever a dial passed the queue of handshakes. Relays that refuse connections
are redialed more often than that wait ends. In JavaScript the same events extended `openTimeoutMs`. No release had it.

**Fix.** Only the dial of a relay that has neither failed nor answered extends the wait.

**Test.** `TestStartScenarios/redials_do_not_prolong_the_start` in internal/stream/subscribercore, whose vector JavaScript replays.
