# The history checker ended a relay's outage before the relay could reach the ledger

Status: fixed

**Found by** the robustness test, scenario `growth`, seed 21: receipts for an outage of 597 ms took 9 from relay 7 in epoch 4, for which `deductions` knew no downtime.

**Wrong guess.** A publisher was killed after lost messages in that epoch. Relay 7 did not carry that stream.

**Cause.** The deduction was right, and the check was wrong. Seconds since the start of the run:

| Time | Event |
|---|---|
| 27.5 | Relay 7 returns with an old disk, which names only the three founders. They are wiped and cut off. |
| 34.0 to 34.5 | The founders answer, one after the other. |
| 34.8 | All three restart on old disks. |
| 36.0 | The check ends the outage: the first answer, plus the relay's longest backoff of 2 s. |
| 36.1 | Epoch 4 starts. |
| 36.4 | The founders answer again. |
| 37.0 | Relay 7 logs its first update from the ledger, with no delivery since its start. |
| 38.0 to 39.4 | Three subscriptions return to it. The claim has three receipts. |

The relay thus delivered nothing for at least 0.9 s of the epoch. The check assumed that a node which has answered once keeps answering during the backoff.

**Fix.** If every node that the relay knows restarts during the backoff, the check counts from their next answer. No other outage changes. With it the saved record has no finding on deductions.

**Test.** `TestOldDiskOutageContinuesIfAllKnownNodesRestartDuringTheBackoff` in test/robustness/history.
