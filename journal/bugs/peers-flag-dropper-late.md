# Peers spend their budgets on flagged droppers, and find a further one late

Status: open

Known issue (Droppers): Without a sentinel, peers flag some random droppers too late or never: 12 of 180 outlast three epochs at full scale, and 1 of 720 in `demo-without-sentinel`.

**Found by.** `TestDemoWithoutASentinelEjectsItsDroppers`, which passed before the [counting juries](../counting-jury.md) and now misses one of its 144 trials.

**Promise.** A relay that drops at least 10% is ejected within three epochs, in 99% of trials. The scenario meets that rate, but not its test, which allows no miss.

**Symptom.** These are 240 seeds in virtual time, with `T` = 30 s. Of the 480 droppers of 10%, 478 were flagged within 10 s, one after 47 s and one after 80 s.
The last, with seed 5, misses its 90 s. The other miss, with seed 62, has another cause: a screening of 45 s, and then a first jury with only 11 guilty seats.

**Cause.** Traced for seed 5, whose third dropper starts at 23 s.

1. In the first 30 s, 307 of the peers' 396 samples go to the two earlier droppers. A peer checks a relay whether or not others have flagged it.
2. The third dropper's subscribers send 17 reports in its first 7 s, and 12 reach a peer whose budget is empty. The others start four checks, and none ends in a flag.
3. A subscriber reports once in two epochs, and a peer keeps no score. Only two more checks start before the reports repeat, 60 s later.

Rules 3 had the same peers, and missed 1 of 720. The counts are too small to show a difference.

**Not tried.** A peer could skip a relay that has an open case. But further flags give a case its weight against a flag storm, and colluders could shield a dropper with a light flag.
A peer could also keep a report that it cannot afford, which would let liars fill that queue. Either needs the trials of the flag storm and of liars at full scale.

**At full scale,** `no-sentinel` ejected 180 of 180 before the trials ran the issuer's own rights to report, and now 175. The five got at most one flag in their first 1,500 s. Among 600 relays
the issuer refused 0.9% of the peers' keys, and the result was 82 of 84 both before and after [their limit changed](../audit-keys.md). Too few reports are the likely cause, which was not traced. A first stage
of up to 60 messages after every report changed nothing measurable.

**Test.** `TestDemoWithoutASentinelEjectsItsDroppers` in internal/sim/trials, an expected failure in virtual time.
`TestDemoWithoutASentinelMissesAtMostOnePercent` requires the promised rate.
