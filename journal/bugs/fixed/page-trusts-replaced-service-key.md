# A page that pins the URL's key trusts every replaced service key

Status: fixed

**Found by** an independent test of the clients.

**Promise.** With `pinnedKey` set to the key in the stream's URL, whoever terminates the issuer's HTTPS cannot forge messages
(docs/browser-subscriber.md). The remedy for a leaked service key is its replacement (docs/sponsor.md).

**Symptom.** The service key is replaced, and the URL is printed again. `subscribe` refuses an issuer that still has the old key. A new page
accepts its grant, which names the relays and the publisher key, and dials those relays. With the second release's URL the page refuses it.

**Cause.** Since [stream-url-after-key-change](stream-url-after-key-change.md) the URL holds the sponsor key and a serial. A page has no option
for the serial: `createTrust` (web/subscriber/src/driver/trust.ts) starts at 0, so each earlier endorsement is valid at every page load.

**Fix.** `pinnedKey` takes the URL's whole part between `//` and `@`, and enforces its serial, as the Go subscriber does. The guide says to pass that part.

**What remains.** The sponsor key alone, in a page or a URL, says nothing of a replacement, and still trusts each key that it endorsed. The
reproduction passed only those 64 digits, as the guide then said. It holds once it passes the whole part.

**Cost.** A page's `pinnedKey` must be updated after a replacement, as a URL must.

**Test.** `TestBrowserRefusesAServiceKeyBelowThePinnedSerial` in test/datapath.
