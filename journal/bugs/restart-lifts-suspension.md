# A restart during maintenance lifts a suspension

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** A suspended relay has no streams until it is reachable, and maintenance lifts no suspension.

**Symptom.** An unreachable relay was suspended. Its operator started maintenance, stopped the daemon for 10 s, started it and ended the
maintenance. The relay was still unreachable, but active and back on its stream, until the next jury ejected it. Without the stop it stayed suspended.

**Cause.** `setMaintenance` (internal/ledger/state/notice.go) recognizes an interrupted suspension by `ResumeRound`, and `markPresent`
(presence.go) clears that field after any absence. By the code, such a restart also ends a suspension without maintenance.

**Test.** [restart-lifts-suspension.sh](../../test/reproductions/core/restart-lifts-suspension.sh)
