# Confirmed messages are unreadable after a service key change on an empty issuer

Status: fixed

**Found by** the history checker, and reproduced by an independent test of clients' histories.

**How it showed.** 100 lines were confirmed, the service key was replaced, and the issuer started on an empty directory. A
subscriber that resumed got none of them, and a gap that said `cannot decrypt`.

**Cause.** Only `payload-secrets.json` held the secret of the old service key.

**Fix.** The publisher key derives the same secret, and the route names the previous service key. For the retention time
after a replacement, each publisher sends that secret to every issuer (`RestorePayloadSecret`), every 3 s, because an issuer
can start at any time. An issuer also asks the others for the secrets that it lacks (`GetPayloadSecrets`), which covers a
publisher that has finished. What remains is inherent: with all directories, the old key and the publisher gone, nobody holds
a key that decrypts. A subscriber's 15 s wait for a key restarts at each failed request; otherwise the first grant after a long
outage of the issuers ended it before the secret had arrived.

**Wrong guesses and rejected options.** A `previous_service_key` setting loses the messages whenever it is forgotten.
Only fetching from another issuer does nothing for a sponsor with one.

**Cost.** Two new calls. A publisher now dials the issuers, but only in that window, and publishes whether or not they answer;
its `Close` can then wait 5 s for an issuer that hangs. Older issuers answer `unimplemented`.

**Test.** `TestRetainedMessagesStayReadableWhenIssuersOfANewServiceKeyStartEmpty` and
`TestRetainedMessagesStayReadableWithoutAPublisherWhenOneIssuerKeepsItsDirectory` in test/datapath.
