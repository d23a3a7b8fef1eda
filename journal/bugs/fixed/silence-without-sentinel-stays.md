# Without a sentinel, a relay that forwards nothing outlasts three epochs in a small network

Status: fixed

**Found by.** Runs of the shipped scenarios; see [scenarios-miss-droppers](../scenarios-miss-droppers.md).

**Promise.** A relay that loses 10% is ejected within three epochs, in 99% of trials.

**Symptom.** In `demo-without-sentinel` (`T` = 30 s) a relay that sent no frame was flagged after 22 s, and got its first jury after about 80 s.
In `droppers-without-sentinel` (`T` = 40 s) it was ejected after about 147 s.

**Causes.** Only a sentinel's accusation carried the hint of silence. Flags obtained an ordinary jury, which waited for a whole bucket and found
only excused downtime. The watch came third. Also, a silent sample waits 11 s for a skip, and a peer needed two in turn to outlast a restart.

**Fix.**

1. Flags and screening ballots allege a silence. Under rules 3 the first jury watches if most of the flags' weight or of the adverse seats
   allege it. Each juror still votes only on its own three watches. A jury that follows a failed watch has no hint and no doubled budget.
2. A silence that one sample saw for longer than a restart suffices for an accusation. After a silent sample a peer's samples are brief.
3. Heavy flags of silence get a screening with brief samples and 48 messages a seat, which may use the reserves.

These are virtual runs in which the total dropper always sends no frame. They count droppers that lost 10% and whose deadline is within the run.
Audit messages are those of a run's worst three epochs.

| scenario | silent relays in time | other droppers in time | audit messages, mean and worst | cartel's mean gain |
|---|---|---|---|---|
| `demo-without-sentinel`, before | 0 of 300 | 287 of 291 | 0.56%, 0.68% | -383 |
| With 1 and 2 | 177 of 200 | 194 of 195 | 0.47%, 0.65% | -447 |
| With all three | 298 of 300 | 301 of 307 | 0.45%, 0.58% | -464 |
| The same, and every false flag alleges silence | 299 of 300 | 304 of 307 | 0.45%, 0.57% | -461 |
| `droppers-without-sentinel`, before | 0 of 60 | 57 of 81 | 0.51%, 0.60% | -4,304 |
| With all three | 60 of 60 | 55 of 81 | 0.42%, 0.49% | -4,431 |
| The same, and every false flag alleges silence | 60 of 60 | 64 of 89 | 0.43%, 0.55% | -4,449 |

Both late silent relays needed a second jury. Eight runs of each of 32 scenarios, without the faults that only real processes have, ejected no honest
relay. The five `honest-*` scenarios gave the same figures as before, with audit messages of at most 0.79%. The highest share is still that of
`tiny-bursts`, 0.99%.

One run of `demo-without-sentinel` on real processes exited with 0. It ejected the silent relay after 73 s, and audit messages were at most 0.55%.

**Failed attempt.** The small screening with ordinary samples ejected 260 of 300 in time. Its seats often finished too few samples, and it was redrawn.

**Cost.** Heavy false flags of silence are heard before other cases, for a third of an ordinary screening's budget and the same deposit. Colluders
with most of a case's weight or adverse seats can obtain a useless watch of a relay that skips, which costs about 550 messages and one of the case's two redraws.
A relay that breaks its silence during the watch gets ordinary juries, as before.

**Later.** Colluders hold eight seats on 0.8% of juries. Such a watch could only obtain a second jury, which ended after the third epoch; seed 44 of the demo
showed that. Under rules 3 the ledger draws it again after `T/20 + 5 s`, which uses one redraw (`TestWatchThatAThirdOfItsSeatsBlocksIsDrawnAgain`).

**Test.** `TestRelayThatForwardsNothingIsEjectedWithoutASentinel` and `TestDemoWithoutASentinelEjectsItsDroppers` in internal/sim/trials;
`TestOnlyTheFirstJuryWatchesASilenceThatFlagsAllege` and `TestFalseFlagsOfSilenceCostLessBudgetAndTheSameDeposits` in internal/ledger/court.
