# One unreachable stream stops a wildcard from finding others

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** A wildcard listed a stream whose relays were out of reach. A healthy stream was then open for 12 s, and neither client ever named it.

**Cause.** The listing loop waited for the first attempt at each new stream. In JavaScript it also waited until the application had taken its error.

**Fix.** The loop waits for neither. Only `Watch` awaits the first attempts.

**Cost.** None. While 128 attempts are pending, or 64 in JavaScript, a further stream is known but waits for its turn; if it closes meanwhile, that is an error
event.

**Test.** `TestListingWaitsForNoSubscription` in test/datapath, web/subscriber/test/watchlist.test.ts, and the probe `watchlists` of test/robustness.
