# A majority that has not learned of a move lets two runs be confirmed

Status: fixed

**Found by** the design of the fix for [move-during-partition-revives-run](move-during-partition-revives-run.md).

**Symptom.** A partition cuts a publisher and a majority of its relays off from the ledger and the other relays. The ledger replaces one or more of
them, so another publisher has a majority of the new route. Both get messages confirmed. A subscriber that started in the
higher run ignores the lower one, and reports no gap until an uncertain run follows.

Two related cases are fixed: [a gap that began too late](gap-begins-above-confirmed-message.md), and
[a majority of which one relay knows of the move](informed-relay-confirms-outdated-route.md).

**Cause.** The two sides exchange no message. The first has the inputs of a ledger outage with two dead relays, and the second those of a crash of the
first side. A relay serves its last route without a time limit, so that streams flow during a ledger outage. After the partition nobody showed
the new route what the old one had confirmed.

**Fixes considered on paper.**

| option | why not |
|---|---|
| A lease on the route, or a record of each takeover on the ledger | It stops confirmations or takeovers during ledger outages ([sequence-numbers](../../sequence-numbers.md)). |
| Wait for the replaced relays | That never ends if they are dead. |
| Keep the minority ID until half of the previous route has answered | The same: after such a crash every new subscription would begin with a gap, in all later runs too. With any time limit, a longer partition is silent again. |
| After the partition, a relay shows the standby the hidden messages, and it starts an uncertain run | It helps only while that relay is on the route, and the ledger replaces all absent relays together. |
| The superseded publisher does so, through a new field at the relays | It needs both publishers to outlast the partition. |
| The exchange only informs subscribers, and supersedes no run | The lower run stays confirmed, and a later subscriber of the higher one misses it. |

**Fix.** Whatever a relay has acknowledged is shown to the current route. After a change of the relays, [each of them](stopped-relay-hides-second-run.md)
exchanges the signed last frames of its runs with every current relay, until all have answered, also across a restart.
They follow the highest run, and pass the other frames to their subscribers. Both subscribers report a frame whose head they passed without a delivery
or a gap, and repair up to one that is ahead. No publisher takes part. [Before the exchange](lasting-partition-hides-second-run.md) nobody can report the loss.

**Cost.** After a move each relay dials every other, at most eight a second, and one that has left makes a ledger query. It retries one that is down or of the
second release every 47 s with the default epoch. A later run of the old side now supersedes the standby even if all its relays have left. A subscriber can get a possible gap for
messages that were never confirmed.

**Test.** internal/relay/proof_exchange_test.go, and the scenarios `branch_*` of both subscribers. On real processes the gap came 7 to 13 s after the partition, on
both sides, also when the old relays were killed after their run's end or returned to the route.
