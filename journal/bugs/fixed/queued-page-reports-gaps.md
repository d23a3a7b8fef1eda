# A page's watchlist at the last values reports possible gaps on healthy relays

Status: fixed

**Found by.** A tester of the subscriber's fixes, in Chromium.

**Symptom.** With 100 ms for each handshake, 41 of 60 idle streams began with a possible gap.

**Cause.** The 2 s for a majority's head proofs ran while those dials waited behind the page's other handshakes.

**Fix.** That time, and the page's timeout for opening, start anew whenever the queue advances toward one of the dials.

**Cost.** Such a page opens only once it has the majority, which takes three handshakes for each stream of five relays.

**Test.** The scenario `latest_waits_for_its_queued_dials` in internal/stream/subscribercore, whose vector the browser core replays.
