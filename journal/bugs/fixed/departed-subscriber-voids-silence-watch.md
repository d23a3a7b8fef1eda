# A silent relay stays when a watched stream loses its last subscriber

Status: fixed

**Found by.** A rerun of the reproduction of [quiet-relay-forwards-nothing](quiet-relay-forwards-nothing.md).

**Symptom.** Four of 80 relays on quiet streams forward nothing (`T` = 40 s). In three runs of three, one to three of them
outlasted three epochs and kept pay. In the run that was traced, 8 of 17 jurors abstained at the end of one relay's silence
watch, and no later jury ejected it.

**Cause.** A failed sample counted only if its stream still had a subscriber at the relay's position afterwards. A watch lasts
for over 60 s, in which a position with one or two subscribers often loses them. A seat that discards one of its three watches
abstains. Jurors draw from the same few streams, so they abstain together.

**Wrong guesses.** The machine's load, the changes to small juries and screenings, and the ring of relays. The discarding rule
is older than those changes. Virtual time, with 100 seeds for each row, gives the same counts before them, after them and
with this fix. It cannot show this bug, because its positions keep their subscriber counts, and it runs no ring.

| droppers | not ejected in three epochs | reason |
|---|---|---|
| Least busy | 1 of 400 | First accused after 68 s, ejected after 133 s |
| Busiest | 23 of 400, in 8 seeds | Two to four large relays are silent together, which the ledger excuses as a [shared outage](../colluders-fake-shared-outage.md) |

Both rows were fixed later: [the first](silent-relays-exhaust-sentinel.md) and [the second](silent-relays-excuse-each-other.md).

**Fix.** A watch counts while the relay still holds the stream under the same service key. Its stream was drawn in proportion to
the deliveries at its start. An ordinary sample is still discarded, which costs only that sample.

In two instrumented runs on real processes, at a load average of 80 to 100 on 32 cores, all six silent relays were ejected after
89 to 95 s, and no juror abstained. The old rule would have discarded 0 of 109 counted watches in one run, and 21 of 207 in the other.

**Cost.** None in messages or formats. A relay that is silent on a stream for a whole watch fails it even if its subscribers
there have left early.

**Test.** `TestSilenceWatchCountsWhileTheRelayHoldsItsStream` in internal/audit.
