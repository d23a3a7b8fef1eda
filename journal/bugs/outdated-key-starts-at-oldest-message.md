# A subscription whose grant has a replaced publisher key starts at the oldest message

Status: open

**Found by** an independent test of the clients, on real processes.

**Promise.** `--latest` starts with the latest retained message (docs/subscriber.md, Receive), and a subscription without an option starts at the next one.

**Symptom.** An issuer loses the ledger. The publisher key is replaced, and lines are confirmed under the new one. A subscriber starts, and the issuer reaches the ledger again.
`subscribe --latest --count 1` prints the oldest retained line and exits with 0. Without `--latest` the whole history arrives as if it were new, with no gap.

Pages do the same. So do all subscribers of a stream whose home issuer has not yet noticed its loss of the ledger, beside a current issuer.
An issuer that was only stopped during the replacement, and started from its cache, gave this to 1 of 78 waiting subscribers. The second release has the bug too.

**Cause.** Each relay's head proof is invalid under the grant's key. `emitAck` (internal/relaylink) and `decodeAck` (web/subscriber) pass it on as an absent
one, so `considerStart` (internal/subscribercore/start.go) takes the stream to be empty, and fixes the start at 0. The next grant does not move that start.

**Test.** test/reproductions/clients/outdated-key-starts-at-oldest-message.sh.
