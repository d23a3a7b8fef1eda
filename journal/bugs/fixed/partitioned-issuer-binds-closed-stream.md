# A partitioned issuer binds a subscription to a closed stream

Status: fixed

**Found by.** A tester who checked a record of requests against the promises.

**Symptom.** An issuer lost the ledger silently, and in the same round the stream was closed and created again. A subscription that joined 4 s later got the
closed stream's message and exit code 4, and neither the new stream's messages nor a gap.

**Cause.** [The earlier fix](stale-grant-binds-closed-stream.md) took a closure in the round that a current issuer had to follow the join. An issuer counts as
current for up to 10 s after a partition.

**Fix.** A closure whose round began before the join may precede it, so the subscription continues on the open stream after a possible gap. The exception is a
current first grant that precedes `Grant.closure_seen_at_ms`, which an issuer states only if it saw the closure within a second of that round.

**Cost.** A subscription that joins in the round of a closure, and learns of it from an issuer that saw it late or is of an earlier release, continues where it
could have ended. The loss remains possible only if the answering issuer is cut off from before the closure until after the join, and sees the closure within a
second of its round all the same.

**Wrong guesses.** See [positions-and-listings](../../positions-and-listings.md).

**Test.** `TestClosureInTheRoundOfTheJoinMayPrecedeIt` in internal/stream/issuerclient, and `TestOnlyAPromptRemovalDatesAClosure` in internal/sponsor/issuer.
