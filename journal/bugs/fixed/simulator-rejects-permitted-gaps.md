# The simulator reports a violation of P9 for a gap that P9 permits

Status: fixed

**Found by** two runs, whose records were traced afterwards. The simulator permitted a missing message only if the ledger's route had a dishonest relay, and no reachable honest one, when it was published.

| Run | Published | Gap | Unserved periods | Cause |
|---|---|---|---|---|
| A tenth of full scale, 5 of 15 million messages | 240 s | 284 to 286 s | 255 to 382 s | The subscribers learned of the message late, as after a [concealed batch](../concealed-first-batch-stalls.md). Its honest relays were down by then |
| `recognized-auditors-partition`, 1 of 2.3 million | 119 s | 131 s | 79 to 108 s, and 133 to 136 s | Publisher and subscriber were cut off from 82 to 132 s, and kept a route whose reachable relays all dropped. That the ledger replaced those at 108 s is inferred from the periods |

**Fix.** P9 promises no gap only "while one reachable relay of the stream is honest".

- A publisher that reaches no ledger majority keeps its route until the partition ends. That is also stricter: an honest relay on its side, which the ledger has replaced, no longer starts an unserved period.
- Subscriptions record when they reported each gap. A message from up to a heartbeat and a deadline before an unserved period is excused only if every subscription that lacks it reported the gap within that period.

**Rejected.** Starting each period that much earlier would also excuse a message that is missing without a gap, or whose gap came while an honest relay ran. Judging only the gap's time would excuse a message of any age.

**Cost.** Each listed second of a partial result has one more interval. Earlier partial results have none, and get no such excuse. Neither of the two runs was judged again.

**Tests.** `TestCutOffPublisherKeepsItsRoute` in internal/sim/observer, and `TestConcealedMessageIsPermittedOnlyInAGapOfTheUnservedPeriod` in internal/sim/report, which plants five violations.
