# Anonymous queries can take every query slot of a funded key

Status: fixed

**Found by** a reading of the code. Shown in a Go test of the queues, not under load on real processes.

**Promise.** A caller with a funded key has reserved capacity, which anonymous callers cannot exhaust (docs/api.md).

**Symptom.** A relay's list waited in the anonymous callers' queue, and got `resource_exhausted` with them. So did every query of the history, also a sponsor's.

**Cause.** Lists and searches had a second queue only for sponsors' keys and the admin's. Queries of the history had one queue for all callers.

**Fix.** Each kind has three queues: for those keys, for other funded keys, and for everyone else.

**Cost.** A node can run 6 lists at a time instead of 4, and 24 queries of the history instead of 8. At full scale each of those can hold 15 MB. Funded keys still share their queue with one another.

**Test.** `TestAnonymousQueriesTakeNoSlotOfAFundedKey` in internal/ledger/node fails if funded keys use the shared queue.
