# Empty relays show the end that the ledger has recorded

## Problem

Only a signed frame tells a subscriber where a stream is. When every relay had restarted or been replaced, none had one. A new subscription then
[started at 0 and reported a needless gap](bugs/fixed/start-at-empty-relays-gives-gap.md), and [lost last values were no gap](bugs/fixed/lost-last-values-are-no-gap.md).
The ledger had the last run's end, but without a signature.

## Design

The publisher records the head proof of its `RunEnd` with the end. A relay reads the logs of its new streams once, and passes the proof on in `SubscribeAck.recorded_end`
while it has no later frame. The subscriber verifies it, starts there unless a relay has a later one, and repairs or reports what precedes it.
Any relay could already show any signed frame, so safety does not change.

A relay that hears no publisher refuses new subscriptions during its first query, for about 1 s at most. Publishers, peers and subscriptions that reconnect do not wait.

## Options

| Option | Why not |
|---|---|
| Compare the first frame's time with the start | A publisher's clock that is behind would turn a needless gap into a silent loss. |
| Wait for a frame | `Subscribe` would hang on a stream without a publisher. |
| The issuer reads the log for the subscriber | A new request and a signed field in both clients, and ledger queries that grow with joins. |
| The relay appends the end to its log | The publisher would resend its whole history before the live batches, and the relay would fetch everything since that end. |
| The relay shows it as its head proof | The first design; a review by a model found the flaw. The next live batch would look like an omission, which counts against an honest relay. |

## The simulation

The needless gap showed in 1 of 250,000 clean histories. A subscription now also starts within half a second of each move, which shows it within 2,000 histories without the recorded end.
With it, 64 of 40,000 still failed: the model's relays answered for a stream that they had never had, and a relay that *returned* to a stream showed an old frame and no recorded end.
The last 6 of 20,000 were starts at the latest message, just as every relay was replaced. That message is then really lost, so the checker allows that gap if no relay of the route has the message.

## Costs and limits

- 167 bytes in each end's transaction, and in the state for each stream. An update of the runs is now free with two fee units for each change, and one more.
- The subscriber is no better off if all relays are empty and the ledger is down, or if neither of the last two runs closed.
