# With short epochs, a silent relay that no subscriber reports can be ejected late

Status: open

**Found by.** The fixer of [silent-relays-exhaust-sentinel](silent-relays-exhaust-sentinel.md), with subscribers that send no report at all.

**Symptom.** Four of 80 relays on quiet streams send no frame. These are virtual runs.

| `T` | not ejected within three epochs: before that fix | after |
|---|---|---|
| 40 s | 149 of 192 | 44 of 400 |
| 60 s | 107 of 192 | 9 of 400 |
| 600 s | 52 of 96 | 0 of 96 |

Real processes at `T` = 40 s can miss the deadline with reports too. On a loaded machine, 1 or 2 of 4 silent relays were late in three of four runs. Alone, one run had none. The cause of those was not traced.

**Cause.** At `T` = 40 s the watch takes 65 s of the 120. The sweep needs up to 20 s to reach the relay. Its sample waits 17 s for a skip, and the brief ones that
follow take 8 s. A first sample on a stream with a reported rate of 0 loses no message, and costs another 17 s.

**Tried.** That fix's four changes. A sweep without a surplus cost other ejections. A briefer first sample could not tell a silence from concealed skips.

**Test.** `TestUnreportedSilenceIsEjectedInShortEpochs` in internal/sim/trials, an expected failure.
