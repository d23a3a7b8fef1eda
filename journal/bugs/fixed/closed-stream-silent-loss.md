# A closed stream ends early, without confirmed messages or a gap

Status: fixed

Found by an independent test of the data path.

**How it showed:** 40 subscribers were offline while 100 lines were confirmed, one relay restarted and the stream closed. Up
to nine of them printed no line and no gap, although four relays retained everything.

**Cause:** The first relay that closed a feed counted as the final head, even with an empty log, and failures from before the
closure counted as answers.

**Fix:** The rule for an end in [delivery-evidence](../../delivery-evidence.md): every relay is asked after the closure, and a
majority must prove the head.

**Cost:** One dial to each relay at a closure.

**Test:** `closed_stream_with_restarted_primary` of `TestEndScenarios` in internal/subscribercore, whose vector the browser
core replays.
