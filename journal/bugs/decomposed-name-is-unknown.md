# A gateway's GETs and requests for last values take a name only in its stream's Unicode form

Status: open

Known issue (Stalls and wrong reports): A gateway's GETs and requests for last values report an unknown stream for a name with decomposed accents, which a POST accepts.

**Found by.** A reading of the gateway, and then a tester of its fixes on real processes.

**Promise.** A name in another Unicode form selects the composed name, unless a stream has exactly that form.

**Symptom.** With `u` and U+0308 for the `ü` of `Zürich`, a POST is confirmed. A GET has the status 404, or an `error` event if a wildcard admits the name, and a request for last values
ends with `Streamjury-Error`. No message is lost. The composed name works.

**Cause.** Only `sender.findStream` tries the composed form. The API can create a stream in any form, so the exact name must be tried first. A publisher knows its streams, but a
subscribing gateway with a wildcard learns of one only by subscribing.

**Tried.** Nothing was built. Composing every name would make a stream with a decomposed name unreachable. A fix needs a second attempt in the watchlist, and a rule for which
form the events and the cursors have.

**Test.** `TestInputHistory/UnicodeForm` in test/gateway, an expected failure for each kind of request.
