# A relay that missed a takeover can give a later subscription a possible gap

Status: fixed

**Found by** the design of the fix for [subscription-after-takeover-gets-late-gap](subscription-after-takeover-gets-late-gap.md).

**Promise.** A subscriber that keeps up has no gap while one reachable relay is honest.

**Symptom.** A relay is cut off, paused or over a second slow while a standby takes over, and takes a further batch of the first publisher. That batch is dated after
a subscription's start, because it was published then or because the publisher's clock is ahead. At the next move, restart or closure the subscription gets a possible gap
from 0, although it has lost nothing. A relay that lies can show such a batch too, and so can any relay if the standby has no message or is of the second release.

**No fix is possible** for a batch that follows the start. Take five relays, of which X and Y miss the claim and take the batch. L, V and W elect the standby, and the
first publisher then crashes.

1. In a first history L is honest, and the batch is unconfirmed. No gap is due.
2. In a second L acknowledges the batch too, so it is confirmed, and a gap is due.

Only L and the crashed publisher know the difference. A batch that precedes the start has the same bytes if the publisher's clock is ahead.

An independent check, by reading, upheld the argument for a relay that missed the claim, but it does not cover a standby without a message, whose claim every relay
acknowledged. A relay could mark that branch as preceding the standby's run, so that a subscription which started in that run ignores it; that has not been tried. Dropping the branch at once
would be silent for a subscriber of a third publisher on another route. Nor was it tried to let the standby name the last batch that the claim's answers show, which can give other subscriptions two gaps.

**Fix.** [The ledger orders the runs](../../registered-runs.md). Relays keep no branches, so no gap comes late. A subscription gets one at its start while the earlier publisher has recorded no end. `TestTakeoverOverlapsUntilThePredecessorEndsItsRun` tests it.
