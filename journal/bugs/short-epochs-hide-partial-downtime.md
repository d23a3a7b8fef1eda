# Short epochs leave no follow-up window for partial downtime

Status: open

Known issue (Droppers): With epochs of 40 s, a relay that declares gaps and serves jurors outlasts three epochs in about three runs of ten.

**Found by.** A comparison of rules 3 with the [counting juries](../counting-jury.md) in `unavailable-relays-recognizing-relays`. Its `declared_gaps` dropper was ejected in 8 of 8 runs, and now in none.

**Promise.** A relay that drops at least 10% is ejected within three epochs.

**Symptom.** That dropper alone, in virtual time, with seeds 0 to 7:

| `T` | 40 s | 60 s | 80 s | 120 s |
|---|---|---|---|---|
| Ejected within three epochs, of 8 | 0 | 5 | 8 | 7 |

**Cause.** The relay serves jurors, so both confirmations must be a sentinel's records. After one of `[u, v]` the follow-up window lasts `T - 10 s - (v - u)`, and the second must lie inside it.
Both records together thus have `T - 10 s`. Each must prove the loss at 1e-7 without its worst restart, of `T/20 + 5 s`. At `T` = 40 s the restarts take 14 s of the 30, and leave 8 s for each proof.
Two juries that count misses share the same time, so other partial downtime also stays.

**Partial fix.** A third record, between the two, lengthens the window; see [time-to-ejection](../time-to-ejection.md). Partial path faults in short epochs belong to
[scenarios-miss-droppers](scenarios-miss-droppers.md).

At `T` = 80 s none of 32 seeds then misses the relay, and at 40 s 10 still did. With 1,300 samples an epoch for a record, in place of 800, none of 24 did, but that takes the budget of
other droppers. The sentinel now takes 700 to 1,400, by its budget's level, and still misses seed 5.

**Test.** `TestDeclaredGapsAreEjectedInShortEpochs` in internal/sim/trials, an expected failure at 40 s.
