# Colluders that refuse the sentinel keep an unreachable relay from being ejected

Status: open

Known issue (Droppers): Colluders that refuse the sentinel keep an unreachable relay from being ejected.

**Found by.** A review that devised adversaries from the documentation; see
[unlisted-adversaries](../unlisted-adversaries.md).

**Symptom.** One of 100 relays refuses every connection for good. Colluders with 15% of the stake refuse only the
sentinel. The relay stayed beyond three epochs in each of four seeds, and was ejected in each without them. Colluders
that refuse only jurors did not save it here, but saved some relays that refused for 60% of the time among 600.

**Cause.** An outage ejects nobody while over 15% of the stake is absent or accused of downtime. The colluders and the
dropper together exceed that.

**Failed attempts.** Leaving sentinels' accusations out of the shared stake, so that only absence and verdicts count, did not get the relay
ejected in time either.

**Not fixed.** Refused connections look like a one-way partition of that stake, which must eject nobody however long it
lasts; see [path-fault-limits](../path-fault-limits.md). No rule can keep both promises at the same 15%. The colluders
lose nearly all their pay meanwhile.

**Independent check.** By reading, the argument covers colluders that refuse everybody, but not the tested run. There the jurors reach the
colluders and not the dropper. The honest twin of that run has two separate faults, and the second, a relay that nobody reaches for three
epochs, ejects by itself. So a rule that counts only stake that jurors cannot reach either contradicts no promise, and why the attempt at it
failed is unexplained. The general conflict is between two thresholds that the project chose: a shared outage from 20% of the stake would
leave room for 15% of colluders and under 5% of droppers, and would stop excusing long partitions of 15% to 20%. Neither rule was built.

**Partial fix.** Colluders that refuse every sample of the sentinel now get the least jury, which acquits them at once, so their cases do not add up: the relay was ejected in eight of eight seeds.
Those that refuse for half of the time keep their cases open for an epoch, and still shield it, in three of four seeds. Three tenths did so before the [sequential search](../sequential-search.md).

**Second attempt.** Leaving accusations out of the shared stake now ejects the relay in four of four seeds, after 911 to 1,036 s. It was not kept. Each of these runs had three or four juries in all,
because 15 cases exceed the pool. The same holds for a real fault that costs 15% of the stake a part of its traffic: the few relays that juries confirm would be ejected, and only the waiting accusations protect them.
Two narrower rules were rejected on paper, because each takes protection from honest relays, and a dropper avoids each at no cost:

| rule | honest relays | the dropper |
|---|---|---|
| Accusations do not excuse a seat whose survey reached the other relays | A survey misses links that flap independently | Completes handshakes, so no seat surveys |
| Accusations of a partial loss do not excuse a total one | One fault can cause both | Refuses 40% |

What remains untried is to test the accusations together: one seat's samples of all accused relays would refute them for the cost of one jury. Colluders that refuse everybody would still succeed.

**Test.** `TestOpenBugs/colluders-fake-shared-outage` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.
