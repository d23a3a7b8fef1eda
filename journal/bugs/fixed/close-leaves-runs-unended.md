# publish of many streams exits with 0 although runs have no end

Status: fixed

**Found by.** A tester of the limits, with real processes.

**Effect.** Behind 5 Mbit/s, 6% to 27% of 16,000 streams gave a gap after a clean close.

**Cause.** All streams shared one timeout of 10 s, and `Close` discarded the result.

**Fix.** `Close` waits while ends are being stored, and fails after 10 s without one.

**Cost.** That close takes 19 s. `Close` can fail although every message is confirmed.

**Test.** `TestCloseFailsWhileNobodyHasTheEnd` in publisher.
