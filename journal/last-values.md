# Last values

## Problem

After publishing AAPL, MSFT and IBM, `subscribe --latest --subject eq.AAPL` printed nothing. A score of 0-0 with its publisher running was gone
after the retention time, without a warning. Relays store nothing on disk, cannot read subjects, and may lie; payload keys change each hour.

## Options

| Option | Verdict |
|---|---|
| A table at each relay | Subjects are encrypted, and a relay could serve a replaced value. |
| A table at the issuers | New durable state, and up to 1 MiB more for each join at the place that is already the bottleneck. |
| Each join replays the whole history, and the publisher refreshes values by a timer | 8 MiB or more for each join. A timer also makes a quiet stream emit messages, so a cursor at its last real message gets a false gap. |
| The publisher keeps the table in its state directory | After a crash it would sign a replaced value as the last one, and a standby has no such file. |
| **A suffix of the stream, with a signed pointer in every frame** (chosen) | 8 bytes a frame. Relays, repairs and audits see ordinary messages. It is the cleaning of a log-structured store: busy subjects are never repeated. |

None but the last was built. [The protocol](../docs/protocol.md#last-values) has its rules.

## What the reviews changed

| First design | Fault | Now |
|---|---|---|
| A subscriber may ask for the key of any old hour | A relay records a year of ciphertext, and buys a token for one minute. | The issuer asks the relays where the stream ends, and grants two hours. |
| The subscriber shows a head proof instead | A crashed publisher has no end on the ledger, so any old heartbeat would pass. | As above |
| The issuer takes the first majority to answer | Three colluders of five answer first, with a frame of any hour. | It waits for every relay. |
| An error in the middle of the suffix returns the values so far | They may be replaced, and the cursor skipped their successors. | It returns none. |
| A successor repeats all values at once | A job that publishes one message sends 1 MiB to every subscriber. | It repeats as many bytes as it publishes. |
| A gap inside the suffix discards the values before it | Every crash puts an uncertain gap there. | Nothing is discarded. |
| A successor publishes while it fetches the values | A job that exits at once never merges them, and deletions need tombstones. | `Publish` waits for the fetch. |
| It takes whatever one relay sends | The relay omits an update, and the successor signs the old value for ever. | Only batches that lead up to *previous* without an omission count. |
| Only a marked message updates a value, as in MQTT | One forgotten flag leaves a wrong last value. | The subject stays marked. |

The review also asked that a successor wait until a majority says that it lacks the values. It waits 10 s once any relay has answered, because
a stream must flow wherever publisher, relay and subscriber reach each other.

## Wrong guesses

- A start at the latest used the limited tickets of a new subscription. Its primary then paused in the middle of the suffix, and after 6 s evicted what the
  subscriber needed. `TestLastValuesJoinTheLiveFeedWithoutAGapOrDuplicate` failed 3 of 4 runs with a gap. Such a start now shows its unlimited ticket, as a resumed one does.
- An empty relay was thought to learn of the stream from its peers. It did so only from a publisher, or for a subscriber, and an independent check lost 50 of 50 values of a stopped
  stream by moving its relays one at a time. An empty relay now asks up to three peers once.

## Known costs

- If all relays lose a stopped stream at once, a subscriber gets a gap from the [recorded end](recorded-ends.md).
- A relay can tell a start at the latest from an auditor's, as it could before.
- If every relay that answers an issuer colludes, it can show an old frame, and get the keys of any past hour for an admitted account.
- A join while a publisher repeats values after hours of silence may lack their keys. It gets a gap after 15 s.
- On a busy stream a backup's proof is often the best, and the subscriber then repairs the part of the suffix that its primary is still sending.
- The values, up to 1 MiB a stream, do not count toward the publisher's `BufferSize`.
