# With short epochs, a silent relay that no subscriber reports can be ejected late

Status: open

Known issue (Droppers): With short epochs, a silent relay that no subscriber reports can outlast three epochs.

**Found by.** The fixer of [silent-relays-exhaust-sentinel](fixed/silent-relays-exhaust-sentinel.md), with subscribers that send no report at all.

**Symptom.** Four of 80 relays on quiet streams send no frame. These are virtual runs.

| `T` | not ejected within three epochs: before that fix | after |
|---|---|---|
| 40 s | 149 of 192 | 44 of 400 |
| 60 s | 107 of 192 | 9 of 400 |
| 600 s | 52 of 96 | 0 of 96 |

Late ejections with reports, on a loaded machine, were [another bug](fixed/slow-handshake-ends-silence-watch.md).

**Cause.** At `T` = 40 s the watch takes 65 s of the 120. The sweep needs up to 20 s to reach the relay. Its sample waits 17 s for a skip, and the brief ones that
follow take 8 s. A first sample on a stream with a reported rate of 0 loses no message, and costs another 17 s.

**Tried.** That fix's four changes. A sweep without a surplus cost other ejections. A briefer first sample could not tell a silence from concealed skips.

**Test.** `TestUnreportedSilenceIsEjectedInShortEpochs` in internal/sim/trials, an expected failure.
