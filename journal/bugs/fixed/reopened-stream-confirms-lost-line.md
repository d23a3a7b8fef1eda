# After a restore reopens a stream, a line that no relay has is confirmed

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** `publish --json` printed a sequence number for a lost line.

**Cause.** `WaitForConfirmation` asked the stream's present run, which takes every lower sequence number for confirmed.

**Fix.** The publisher keeps each removed run's result, and answers from the run that gave out the number.

**Cost.** About 100 bytes for each removed stream.

**Test.** `TestResultOfAMessageOutlastsItsRun` in publisher.
