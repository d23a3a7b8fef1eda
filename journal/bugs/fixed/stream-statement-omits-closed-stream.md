# A closed stream's statement became empty

Status: fixed

Found by a tester of the settlement, on real processes.

**Symptom.** 30 minutes after a closure, `sponsor statement --stream` printed no line, and exited with 0.

**Cause.** The command listed the sponsor's streams without a status, which leaves out the removed ones. So did the retry of a top-up. A sorted list
left them out even with the status `CLOSED`, and the dashboard sorts by default.

**Fix.** One function lists the live records, then the removed ones, and merges them by ID. Under rules 5 a node also sorts the removed records.

**Cost.** The command reads all closed streams of the sponsor. A node reads all matching removed records for each page of a sorted list, and keeps their sort keys.

**Test.** `TestAnswersAboutClosedPeriodsOutlastRemovals` in internal/cli.
