# Confirmed lines are reported as failed once their stream is closed

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** About 2,300 of 3,000 delivered lines had an error.

**Cause.** `WaitForConfirmation` failed for a removed stream.

**Fix.** As for [a reopened stream](reopened-stream-confirms-lost-line.md).

**Cost.** None beyond that.

**Test.** `TestResultOfAMessageOutlastsItsRun` in publisher.
