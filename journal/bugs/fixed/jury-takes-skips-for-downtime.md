# A restart turns a jury on skips into one on downtime, whose follow-up misses the skips

Status: fixed

**Found by.** The experiment `no-sentinel` at full scale, with `--seed 20270110 --runs 3`, after the [counting juries](../../counting-jury.md).

**Promise.** A relay that drops at least 10% is ejected within three epochs, and without a sentinel with a p99 of 900 s.

**Symptom.** Three of 180 random droppers were ejected after 1,667, 1,817 and 1,846 s. Rules 3 had a p99 of 753 s in 1,020 trials. Each first jury had
only 2 to 8 guilty seats, and confirmed downtime. Its follow-up jury found 11 innocent seats, and only a new case ejected the relay.

**Cause** (inferred; the restarts of those three were not traced). Among 100 relays, none of 600 such droppers was sent to a follow-up jury without restarts. With a restart every two epochs, many were.
A restart's failed samples decide a seat's hint, because `describeFailures` in internal/audit/focus.go compares the total failures only with other downtime, and not with skips.
The follow-up jury then takes brief samples, which rarely see a skip. Why so few seats of the first jury prove the skips is not known.

**Tried.** Setting `IsTotal` only after at least one failure of downtime changed nothing. Comparing the total failures with all failed samples ejected two of the three after 1,083 and 1,229 s, which gives 179 of 180.
It did not help among 100 relays, where the follow-up still got the least budget. It was not kept, because the trials of path faults have not run with it.

**Fix.** The restart's misses ended each seat before its proof of skips. A seat in a case that alleges skips now votes on misses only at the end of its epoch, a hint
compares total failures with all failures, and a screening that finds skips discards the hint of an earlier one.

**Test.** `TestRestartDoesNotDelayAnEjectionForSkips` in internal/sim/trials.
