# A subscription that awaits a payload key never ends when its stream closes

Status: fixed

Found by an independent test of the browser subscriber.

**How it showed:** The service key was replaced, 6 MB were confirmed, and the stream closed before the issuer had the new
key. Both subscribers waited for ever.

**Cause:** The wait for a key timed out only at a later grant, and the full queue had paused the core that would have ended
the subscription.

**Fix:** The issuer's answer that the stream is closed counts toward that timeout too. The unreadable batches become gaps.

**Cost:** None.

**Test:** `TestSubscriptionThatAwaitsAKeyEndsWithItsStream` and `TestBrowserThatAwaitsAKeyEndsWithItsStream` in
test/datapath.
