# One proxy's 403 page stops a browser's failover, and is reported as a refused token

Status: fixed

**Found by** an independent test of access control and the browser subscriber.

**How it showed.** The first issuer's proxy answered 403 with HTML, and `Subscription.open` threw `denied` although the
second issuer was healthy.

**Cause.** Connect derives a code from the HTTP status of any error page.

**Fix.** An error response is an issuer's only if its body is JSON with a Connect code. Any other counts as `unavailable`,
for receipts too.

**Cost.** None.

**Test.** "a proxy's error page is no refusal" in web/subscriber/test/issuer.test.ts.
