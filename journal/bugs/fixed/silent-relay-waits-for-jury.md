# A relay that forwards nothing waits too long for its jury in a small network

Status: fixed

**Found by.** Virtual runs of the shipped scenarios, once the demo's total dropper forwarded no heartbeats.

**Symptom.** In `agreement`, none of 23 such relays was ejected before the run ended; their juries came up to 114 s after the first
drop, with 45 s epochs. In the demo 5 of 200 were late.

**Causes.** The juries on other droppers' records had emptied the panels' bucket, and this jury, which costs less than one of those,
waited for a reserve too. Also, one sample with an empty window kept the sentinel from alleging silence, so an ordinary jury came first.
On real processes and an overloaded machine, jurors abstained, and an ejection took 185 s with 40 s epochs. One scheduling delay
discards a sample's downtime, and a watch lasts over an epoch. We infer that cause; the logs do not show it.

**Fix.** The first watch of a silence may use the reserves, unless the relay had a recent case. Only a delivered batch refutes a silence.
A delay no longer voids a watch, which does not depend on timing.
14 of 23 are ejected before `agreement` ends, and 197 of 200 in time in the demo. Two of the other three needed a second jury,
which does not fit into three epochs of 30 s.

**Test.** `TestSilenceWatchMayUseTheReserves` in internal/ledger/court; `TestEmptyWindowDoesNotRefuteASilence` and
`TestSchedulingDelayDoesNotVoidASilenceWatch` in internal/audit.
