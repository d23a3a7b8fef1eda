# Short epochs leave no follow-up window for partial downtime

Status: open

Known issue (Droppers): With epochs of 40 s or less, little but total downtime ejects. A relay that declares gaps in a tenth of its traffic and serves other relays stays, which rules 3 ejected.

**Found by.** A comparison of rules 3 with the [counting juries](../counting-jury.md) in `unavailable-relays-recognizing-relays`. Its `declared_gaps` dropper was ejected in 8 of 8 runs, and now in none.

**Promise.** A relay that drops at least 10% is ejected within three epochs.

**Symptom.** That dropper alone, in virtual time, with seeds 0 to 7:

| `T` | 40 s | 60 s | 80 s | 120 s |
|---|---|---|---|---|
| Ejected within three epochs, of 8 | 0 | 5 | 8 | 7 |

**Cause.** The relay serves jurors, so both confirmations must be a sentinel's records. After one of `[u, v]` the follow-up window lasts `T - 10 s - (v - u)`, and the second must lie inside it.
Both records together thus have `T - 10 s`. Each must prove the loss at 1e-7 without its worst restart, of `T/20 + 5 s`. At `T` = 40 s the restarts take 14 s of the 30, and leave 8 s for each proof.
Two juries that count misses share the same time, so other partial downtime also stays.

**Not fixed.** A record is already cut to the latest part that is a proof (`selectRecord` in internal/audit). The window, the restart and the threshold each carry the bound on a wrongful ejection.

**Not tried.** The restart need be omitted from only one of the two records, but the sentinel does not know from which. It could omit only a restart that the relay announced, as jurors do, which needs those
announcements outside a jury. It could also sample faster in a follow-up window, at the cost of its search.

**Workaround.** Keep the default epoch of 600 s.

**Test.** `TestDeclaredGapsAreEjectedInShortEpochs` in internal/sim/trials, an expected failure at 40 s with a control at 80 s.
