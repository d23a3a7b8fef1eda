# A clean restart of a publisher with many streams drops their last values

Status: fixed

**Found by.** A tester of the limits, with real processes.

**Effect.** Behind 10 Mbit/s, a publisher of 8,000 streams dropped the values of about a third of them.

**Cause.** Its runs started provisionally, 1 s after the first relay's answer, while the other answers were queued.

**Fix.** [Inherit from the highest batch](../../inherited-values.md). A connected relay has a minute, and the recorded end counts as soon as the ledger answers.

**Cost.** None on a fast link. The runs still start provisionally on such a link, which is a separate bug.

**Test.** `TestValuesOutlastAnEmptyMajorityThatAnswersFirst` in internal/stream/publishercore.
