# A command on many streams is superseded until its timeout

Status: open

**Found by** an independent test of the fix of [timed-out-command-undoes-later-one](timed-out-command-undoes-later-one.md), on real processes.

**Symptom.** `stream update --all --publisher` for 1,000 streams, with a round trip of 200 ms, exited with 5 and "ledger unavailable" after 30 s. The ledger was healthy,
and other commands changed the pay of single streams at least 25 times a second. The command of the preceding commit took about a second. With half as many loops it took 13 s,
and with 4 changes a second and a round trip of 70 ms it took 1 s.

**Cause** (read). `submit` (internal/cli/session_submit.go) signs again after each `superseded`, without a bound. A batch is accepted only if none of its streams changes
between the query and the transaction, in whichever setting.

**Workaround.** Pause the other updates.

**Test.** test/reproductions/tools/batch-command-is-superseded-until-timeout.sh.
