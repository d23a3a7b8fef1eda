# A gateway's GETs and requests for last values take a name only in its stream's Unicode form

Status: fixed

**Found by.** A reading of the gateway, and then a tester of its fixes on real processes.

**Symptom.** With `u` and U+0308 for the `ü` of `Zürich`, a POST was confirmed. A GET had the status 404, or an `error` event if a wildcard admitted the name, and a request for last values ended with `Streamjury-Error`.

**Cause.** Only the publishing side tried the composed form. The API can create a stream in any form, so the exact name must be tried first.

**Fix.** `resolveStreamName` selects the form that the watchlist admits. If it admits both, a subscription to the exact name decides. A wildcard is composed, as in the commands. Events and cursors have the stream's own name.

**Cost.** Under a wildcard, each request with a decomposed name first asks the issuer.

**Test.** `TestInputHistory/UnicodeForm` in test/gateway, and `gateway/decomposed-name-is-unknown` in test/reproductions.
