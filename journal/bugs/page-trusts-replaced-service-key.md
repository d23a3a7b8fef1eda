# A page that pins the URL's key trusts every replaced service key

Status: open

**Found by** an independent test of the clients.

**Promise.** With `pinnedKey` set to the key in the stream's URL, whoever terminates the issuer's HTTPS cannot forge messages
(docs/browser-subscriber.md). The remedy for a leaked service key is its replacement (docs/sponsor.md).

**Symptom.** The service key is replaced, and the URL is printed again. `subscribe` refuses an issuer that still has the old key. A new page
accepts its grant, which names the relays and the publisher key, and dials those relays. With the second release's URL the page refuses it.

**Cause.** Since [stream-url-after-key-change](stream-url-after-key-change.md) the URL holds the sponsor key and a serial. A page has no option
for the serial: `createTrust` (web/subscriber/src/driver/trust.ts) starts at 0, so each earlier endorsement is valid at every page load.

**Test.** test/reproductions/clients/page-trusts-replaced-service-key.sh.
