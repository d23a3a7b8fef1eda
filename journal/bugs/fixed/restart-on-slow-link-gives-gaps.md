# A restart with many streams takes a healthy ledger for down, and gives gaps

Status: fixed

**Found by.** A tester of the limits, with real processes.

**Symptom.** A publisher of 3,000 idle streams closed cleanly, and started again behind 10 Mbit/s. 2,910 runs started provisionally, and 30 of 30 watched streams got a gap.

**Cause.** Each unanswered `Attach` was repeated after 250 ms on the same connection, and answered with another proof. Beside those, four reads of 1,000 run logs missed a fixed 5 s, which counted as an outage.

**Fix.** An `Attach` is repeated only after its answer. [Requests to the ledger are sized by the measured rate](../../publisher-progress.md), and an outage is 5 s without any answer.

**Cost.** A start of thousands of streams takes more, smaller transactions, which are free.

**Test.** `TestUnansweredAttachIsNotRepeated` in internal/stream/publishercore, and `limits/restart-on-slow-link-gives-gaps` in test/reproductions.
