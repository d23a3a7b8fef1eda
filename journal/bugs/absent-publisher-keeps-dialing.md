# A subscription without a publisher dials for ever, and holds two connections

Status: open

Known issue (Congestion): A subscription without a publisher dials relays for ever.

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** medium at scale, in plain use: a market closes, and its subscribers stay.
- **Promise:** none names it. K62 has the search after a publisher's loss, and not that it never ends, nor that a clean close starts it.
- **Trigger:** a watchlist follows 100 streams of 12 relays, with epochs of 60 s. Their publisher closes cleanly. A kill, and a stream that never had a publisher, give the same.
- **Expected:** the dials end, or become rare, and the next publisher's messages still arrive.
- **Got:** 672 and 674 dials in 120 s, long after every relay was tried, on 209 descriptors. Computed for 600 s epochs and 2 million subscriptions to such streams: 40,000 handshakes a second.
- **Cause:** `getRotationDelay` (subscribercore/feeds.go) stops growing at the retention time over twice the relay count, so that a relay which alone has the messages is found in time. A signed end of the run does not stop the rotation.
- **Runs:** 2 of 2. **Control** (the publisher stays): 71 dials, on 109 descriptors.
- **Trap:** a primary may hide the next run, so something must still ask other relays, or the ledger's record of runs.

**Tried.** The search now takes its dials from the client's [recovery budget](../recovery-budget.md), which spreads a watchlist's first round. The later pace stays, because no rule of the client can lower it enough:
if one relay alone has the next run, each of the 11 others must be asked within the retention time of 300 s. That is 440 dials in the script's 120 s, where it allows 200.

**Proposed, untested.** The route's `run_status` states that the last run has ended, and a subscription whose current grant says so searches rarely. A run confirms nothing before the ledger has it, so no confirmed message is
at stake. Each start and end of a run would then change the route, and a page's grant would have to sign the status.

**Test.** `limits/absent-publisher-keeps-dialing` in test/reproductions, an expected failure.
