# A client can have the embedded JetStream answer to an output subject

Status: fixed

**Found by.** A reading of nats-server, and then a tester of the gateway's fixes on real processes.

**Symptom.** A client sent a pull request to its own consumer of the replay, with the reply subject `streamjury.out.quotes._.md.AAPL`. Live subscribers then received an old price, with its original headers. `$JS.API.INFO` with that reply subject gave them JSON.

**Cause.** nats-server 2.15.3 checks no permission for a reply or delivery subject, and what it sends itself is exempt from permissions.

**Fix.** Every request to `$JS.>` [passes the gateway](../../jetstream-filter.md), which drops one whose reply or delivery subject is its own.

**Cost.** Requests and acknowledgements take one more hop in the process; deliveries do not. A pull request to a missing consumer times out, where it got status 503.

**Limit.** [A source's acknowledgement](../source-acknowledgement-reaches-output.md) can still be misdirected.

**Test.** `TestOutputHistory/Forgery` in test/gateway, and `gateway/jetstream-reply-forges-output` in test/reproductions.
