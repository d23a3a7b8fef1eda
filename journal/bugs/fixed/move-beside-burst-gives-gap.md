# A move reports a gap on an idle stream whose publisher has a burst on another

Status: fixed

**Found by** an independent test of the publishers and subscribers.

**Promise.** A subscriber that keeps up has no gap while one reachable relay is honest. A move causes no gap while half of the previous relays
answer the publisher.

**Symptom.** One publisher with an uplink of 4 Mbit/s has two streams on the same five healthy relays. One relay starts maintenance while 4 MB of
one stream are in transit. The subscribers of the other, idle stream report a possible gap. No message is lost. The second release reports no gap.
At 1.5 Mbit/s the busy stream had the gap too, in one run: 5 s passed without a confirmation.

**Cause.** The idle stream's `Attach` waits behind the other stream's batches on the shared connections. The fix for
[move-during-burst-gives-gap](move-during-burst-gives-gap.md) restarts the timeout only when the stream itself has a message confirmed.

**Fix.** The publisher keeps waiting while the relays that have answered, or are connected and have not refused the stream, would suffice. The
liveness check closes a connection that is silent for 5 s, so a partition still ends the wait.

**Rejected option.** Counting the other streams' confirmations. A relay that also follows a peer acknowledges queued batches with an unchanged head.

**Cost.** A majority that keeps its connections alive and withholds its proofs delays a move for a minute instead of 5 s. A backlog that takes
longer than that still gives the gap. A partition that starts with the move delays it up to 2 s more.

**Test.** `TestMoveHasNoGapWhileTheRequestForProofsWaitsBehindAnotherStream` and `TestMoveContinuesWithoutTheProofsOfAMajority` in
internal/publishercore.
