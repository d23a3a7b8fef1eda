# With epochs of 5 s, juries acquitted a dead relay

Status: fixed

**Found by.** An independent test of the operator's tools.

**Symptom.** Each juror had failed 22 of 22 handshakes and voted `innocent`. `case explain` said "A majority of seats reached the relay".

**Cause.** The excused outage and restart last `1.3 T + 10 s`, which covers their window of `3 T` for epochs below 5.9 s. A single period longer than
the window was discarded, at any epoch length. A juror without a budget for controls waits for unexcused downtime, and at its deadline
fell through to `innocent`.

**Fix.** Under rules 3 the window is at least the excused outage and two restarts, which changes it for epochs below 9.1 s, and a longer period
counts with its last window. Under all rules a juror that was asked to reach a relay, and did not, abstains where it cannot vote downtime.

**Cost.** With such epochs an outage is excused less often than every three epochs. Under rules 2 their cases expire, and still suspend nobody.

**Test.** `TestExcusesCoverNoWholeWindowAtAnyEpochLength`, `TestPeriodLongerThanTheWindowIsNotExcused`,
`TestJurorThatCannotAffordItsSurveyDoesNotAcquitAnUnreachableRelay`.
