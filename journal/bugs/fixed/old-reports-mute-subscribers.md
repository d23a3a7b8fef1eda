# A subscriber's old loss report suppresses its new ones

Status: fixed

Found by an independent test of verdicts.

**How it showed.** Over three epochs after an ejection, the relay that took the position dropped 12%, and got no complaint.

**Cause.** Peers and sentinels rotated their sets of known reporters by one step for each report, however much time had passed.
They also remembered a reporter for two to three epochs, although it may report again after two, and for any relay.

**Fix.** The sets rotate with time, a reporter is remembered for under two epochs, and the key includes the relay.

The shorter memory alone let the trials' liars, who all start together, send a second wave just before the droppers began. The p99
of the ejection delay among 15% liars rose from 250 s to 529 s. The old memory had only moved that wave past the measurement. Two
rules limit it. A reporter that returns within the next two epochs is heard only while the budget is over half full, which gave 422 s.
And a duplicate starts the interval again, so a liar that reports at every chance is heard once. Liars that wait two epochs can
still send such a wave.

**Cost.** Reporters take memory for up to 3.6 epochs.

**Test.** `TestSubscribersNextReportIsNoDuplicate` in internal/audit.
