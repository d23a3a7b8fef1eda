# A consumer that resumes after a revoked run gets a gap and no messages until the next run

Status: fixed

**Found by** an independent test of the clients. It is what the fix of [resume-after-revoked-run-skips-messages](resume-after-revoked-run-skips-messages.md) leaves.

**Promise.** A gap is the last resort: messages that the relays retain are delivered. Messages of a replaced key are followed by a `GapError` with `IsRewind`.

**Symptom.** The subscription reports a possible gap, and delivers nothing of the current key's run, whose sequence numbers are lower. A new subscription without `--after` gets it.

**Cause.** A resumed subscription has only a sequence number, and cannot tell a revoked run from one that its relays have missed.

**Rejected on paper.** A rewind without evidence would let one outdated relay replay a superseded run. The evidence would be the revoked run's last frame, which only the relays that
followed it have, and which they and the subscriber's verifier discard.

**Fix.** [The ledger orders the runs](../../registered-runs.md). Relays state a subscriber's higher cursor, and the running publisher numbers above it within about 5 s. A gap covers its earlier messages. `TestSubscriberAndRelayLeaveAFutureRunOfTheReplacedKey` tests it.
