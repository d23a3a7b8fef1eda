# One issuer without a closed stream's last route ends the exchange

Status: fixed

**Found by** an independent review of the clients.

**Symptom.** A stream moves and closes while a subscriber is away, and its issuer restarts on an empty directory. The subscriber reports a
gap for messages that the new relays retain, although the other issuer knows those relays.

**Cause.** The first issuer that confirmed the closure was final. It is for the closure, but not for the route.

**Fix.** After a refusal with no grant or a stale one, both subscribers ask all other issuers at once, and take the latest route.

**Cost.** One request to each other issuer at such a closure. One that is silent delays the end by up to 5 s, unless another has the last route.

**Test.** `TestLastGrantLeadsToTheRemainingMessages` and `TestBrowserFollowsTheLastGrantToTheRemainingMessages` in test/datapath.
