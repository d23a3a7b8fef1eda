# A closed stream ends without its last confirmed messages, and without a gap

Status: fixed

Found by an independent check of clients' histories.

**How it showed:** A partition isolated a subscriber with its primary. Four relays confirmed 100 more lines, the stream
closed, and they restarted. The subscriber ended with 110 of 210 lines and no gap.

**Cause:** One relay's last head counted as the stream's.

**Fix:** The rule for an end in [delivery-evidence](../../delivery-evidence.md).

**Rejected or wrong:** Trusting one signed `RunEnd`: another run may follow it.

**Cost:** An uncertain gap when a majority of the relays is unreachable for 10 s after a closure.

**Test:** `closed_stream_with_only_a_minority` of `TestEndScenarios` in internal/subscribercore.
