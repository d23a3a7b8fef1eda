# A subscription that awaits a payload key never ends when its stream closes

Status: fixed

Found by an independent test of the browser subscriber.

**How it showed:** The service key was replaced, 6 MB were confirmed, and the stream closed before the issuer had the new
key. Both subscribers waited for ever.

**Cause:** The wait for a key timed out only at a later grant, and the full queue had paused the core that would have ended
the subscription.

**Fix:** The issuer's answer that the stream is closed counts toward that timeout too. Batches whose key no issuer
grants become gaps; see [closed-after-service-key-change-loses-messages](closed-after-service-key-change-loses-messages.md).

**Cost:** None.

**Test:** `TestSubscriptionThatAwaitsAKeyEndsWithItsStream` and `TestBrowserThatAwaitsAKeyEndsWithItsStream` in
test/datapath.
