# The simulator reports a violation of P9 for a gap that P9 permits

Status: open

Known issue (Stalls and wrong reports): A scenario with droppers and an outage can exit with 1 for a few messages in reported gaps, although no honest relay of their stream was reachable.

**Found by** two runs, whose records were traced afterwards. The simulator permits a missing message only if the ledger's route had a dishonest relay, and no reachable honest one, when it was published.

| Run | Published | Gap | Unserved periods | Cause |
|---|---|---|---|---|
| A tenth of full scale, 5 of 15 million messages | 240 s | 284 to 286 s | 255 to 382 s | The subscribers learned of the message late, as after a [concealed batch](concealed-first-batch-stalls.md). Its honest relays were down by then |
| `recognized-auditors-partition`, 1 of 2.3 million | 119 s | 131 s | 79 to 108 s, and 133 to 136 s | Publisher and subscriber were cut off from 82 to 132 s, and kept a route whose reachable relays all dropped. That the ledger replaced those at 108 s is inferred from the periods |

**Proposed fix.** Judge a gap by the time at which it was reported too, and keep a cut-off publisher's last route. Both make the simulator less strict.

**Test.** `TestStreamStaysUnservedWhileItsPublisherCannotLearnTheNewRoute` in internal/sim/observer covers the second cause.
