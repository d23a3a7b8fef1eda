# A command on many streams is superseded until its timeout

Status: fixed

**Found by** an independent test of the fix of [timed-out-command-undoes-later-one](timed-out-command-undoes-later-one.md), on real processes.

**Symptom.** `stream update --all --publisher` for 1,000 streams, with a round trip of 200 ms, exited with 5 and "ledger unavailable" after 30 s. The ledger was healthy,
and other commands changed the pay of single streams at least 25 times a second. The command of the preceding commit took about a second. With half as many loops it took 13 s,
and with 4 changes a second and a round trip of 70 ms it took 1 s.

**Cause** (read). `submit` (internal/cli/session_submit.go) signs again after each `superseded`, without a bound. A batch is accepted only if none of its streams changes
between the query and the transaction, in whichever setting.

**Fix.** Each setting of a stream has its own change number. A creation and a closure supersede only each other, so `stream close --all` and `stream import` wait for no update.

**Rejected options.** Leaving the count out after a few attempts lets that attempt undo later commands. Skipping the superseded settings and reporting success would lose
a command when an abandoned one arrives between its query and its transaction.

**Cost.** Changes of the same setting in every round trip still keep a command from completing, because the ledger cannot tell it from an abandoned one. Its error then names that cause.

**Test.** The cases "other settings", "closure" and "creation" of `TestDelayedTransactionIsSupersededOnlyByAChangeOfItsSubject` in internal/ledger/state. The reproduction passed on real processes.
