# A restart after a crash drops all last values if three relays are far away

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** With 600 ms to three of five relays, the successor left no value.

**Cause.** It decided 1 s after the first relay's answer.

**Fix.** [Inherit from the highest batch](../../inherited-values.md), and decide only when a message has waited in vain.

**Cost.** With only a minority reachable, the first message of a stream with retained values waits 10 s.

**Test.** `TestIdleSuccessorDropsNoValueWhileItReachesAMinority` in internal/stream/publishercore and `TestValuesOutlastAnEmptyMajorityThatAnswersFirst`.
