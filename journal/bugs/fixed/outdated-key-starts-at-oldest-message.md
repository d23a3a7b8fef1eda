# A subscription whose grant has a replaced publisher key starts at the oldest message

Status: fixed

**Found by** an independent test of the clients, on real processes.

**Promise.** `--latest` starts with the latest retained message (docs/subscriber.md, Receive), and a subscription without an option starts at the next one.

**Symptom.** An issuer loses the ledger. The publisher key is replaced, and lines are confirmed under the new one. A subscriber starts, and the issuer reaches the ledger again.
`subscribe --latest --count 1` prints the oldest retained line and exits with 0. Without `--latest` the whole history arrives as if it were new, with no gap.

Pages do the same. So do all subscribers of a stream whose home issuer has not yet noticed its loss of the ledger, beside a current issuer.
An issuer that was only stopped during the replacement, and started from its cache, gave this to 1 of 78 waiting subscribers. The second release has the bug too.

**Cause.** Each relay's head proof is invalid under the grant's key. `emitAck` (internal/relaylink) and `decodeAck` (web/subscriber) pass it on as an absent
one, so `considerStart` (internal/subscribercore/start.go) takes the stream to be empty, and fixes the start at 0. The next grant does not move that start.

**Fix.** Both subscribers fix no start while most answers have an invalid proof and nothing valid has arrived. A new publisher key discards those answers, and the relays are asked again.
Waiting after any one invalid proof was rejected on paper: one relay could then block every subscription of an empty stream.

**Cost.** `Subscribe` now waits for the issuer in that state, and fails when its context ends. It used to return a subscription that could read nothing.

**Not covered** (read). If relays have missed the new key too, their valid proof starts the subscription at the earlier key's last message.

**Test.** `TestOutdatedKeyScenarios`, whose vectors the browser subscriber replays, and `TestMinorityOfInvalidProofsDelaysNoStart`. The finder's script on real processes now passes.
