# In a small network an unroutable relay's first suspension lapses, and it is paid until the second

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that forwards nothing does not keep collecting its share. A suspended relay loses its streams until it is reachable.

**Symptom.** This is the network of [unroutable-relay-is-paid](unroutable-relay-is-paid.md), with 384,000 deliveries an epoch. Each suspension ended
after about 6 s, and the next verdict came over two epochs later. The relay served nobody, and kept 71% and 75% of its pay in six epochs,
in two of two runs. One run at 0046558 left it 20%, just over the script's threshold.
With 1.3 million deliveries an epoch it stayed suspended and kept nothing.

**Cause.** A suspended relay returns with a keepalive after `ResumeRound` if the next jury waits for its budget (`applyVerdict` in
internal/ledger/state/court_rules2.go). Any other unreachable relay then loses its pay to the sentinel, which withholds nothing without a
route, even after juries have confirmed the fault. Each jury deducts only the half epoch that it proves.

**Partial fix.** Under rules 3 a suspension waits up to three epochs for the next jury if most seats have no route, and the case before also
found downtime. In one run the relay then kept 28% of its pay in the six epochs, and nothing after its second verdict, 2.5 epochs after the first.

**Rejected by argument.** Waiting after the first verdict, or in any shared outage, would leave an honest relay unpaid for epochs after one
excused outage of its name server, or after a partition. Deducting the time between two verdicts would take pay for time that nobody examined.

**Fix.** The connection test that follows a first such suspension does not wait for the bucket, and gets at least the least seat budget. It keeps the relay
suspended while it runs, and frees a repaired one at once. A handshake without a route also starts no survey of 30 relays, whose result the ballot never
carried. The reproduction's relay then kept nothing in the six epochs.

**Cost.** That one jury may exceed the bucket, by 21 seats of 24 messages and their further handshakes. A relay that is repaired after the second verdict stays
suspended until a jury has the budget to reach it.

**Tests.** `TestFirstSuspensionForAMissingRouteLapsesOnlyAfterARepair` and `TestRepeatedSuspensionForAMissingRouteWaitsForTheJury` in internal/ledger/state, and
`TestHandshakeWithoutARouteCostsNoSurvey` in internal/audit.
