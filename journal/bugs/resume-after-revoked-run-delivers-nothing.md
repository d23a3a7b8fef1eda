# A consumer that resumes after a revoked run gets a gap and no messages until the next run

Status: open

Known issue (Lost messages): If most relays miss a replacement of the publisher key, a consumer that resumes after a message of the replaced key gets a gap and nothing else until the next run. The gap comes only with that run if the publisher has stopped.

**Found by** an independent test of the clients. It is what the fix of [resume-after-revoked-run-skips-messages](fixed/resume-after-revoked-run-skips-messages.md) leaves.

**Promise.** A gap is the last resort: messages that the relays retain are delivered. Messages of a replaced key are followed by a `GapError` with `IsRewind`.

**Symptom.** The subscription reports a possible gap, and delivers nothing of the current key's run, whose sequence numbers are lower. A new subscription without `--after` gets it.

**Cause.** A resumed subscription has only a sequence number, and cannot tell a revoked run from one that its relays have missed.

**Rejected on paper.** A rewind without evidence would let one outdated relay replay a superseded run. The evidence would be the revoked run's last frame, which only the relays that
followed it have, and which they and the subscriber's verifier discard.

**Test.** `TestResumeAfterARevokedRunDeliversTheRunThatGoesOn`, an expected failure.
