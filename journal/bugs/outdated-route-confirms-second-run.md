# A majority that has not learned of a move lets two runs be confirmed

Status: open

**Found by** the design of the fix for [move-during-partition-revives-run](move-during-partition-revives-run.md).

**Symptom.** A partition cuts a publisher and a majority of its relays off from the ledger and the other relays. The ledger replaces one or more of
them, so another publisher has a majority of the new route. Both get messages confirmed. A subscriber that started in the
higher run ignores the lower one, and reports no gap until an uncertain run follows.

Two related cases are fixed: [a gap that began too late](gap-begins-above-confirmed-message.md), and
[a majority of which one relay knows of the move](informed-relay-confirms-outdated-route.md).

**Cause.** The two sides exchange no message. The first has the inputs of a ledger outage with two dead relays, and the second those of a crash of the
first side. A relay serves its last route without a time limit, so that streams flow during a ledger outage. A fix must change one of those two cases.

**Fixes considered on paper.**

| option | why not |
|---|---|
| A lease on the route, or a record of each takeover on the ledger | It stops confirmations or takeovers during ledger outages ([sequence-numbers](../sequence-numbers.md)). |
| Wait for the replaced relays | That never ends if they are dead. |
| Keep the minority ID until half of the previous route has answered | The same: after such a crash every new subscription would begin with a gap, in all later runs too. With any time limit, a longer partition is silent again. |
| After the partition, a relay shows the standby the hidden messages, and it starts an uncertain run | It helps only while that relay is on the route, and the ledger replaces all absent relays together. |
| The superseded publisher does so, through a new field at the relays | Untried. It needs both publishers to outlast the partition, and would narrow the bug further. |

**Test.** `TestStandbyOnAnOutdatedRouteSupersedesNoRunSilently` in internal/publishercore is an expected failure, and
test/reproductions/clients/outdated-route-confirms-second-run.sh shows the loss.
