# A stall of the ledger fails the tests of wildcards

Status: fixed

**Found by** the tester of [the report of stale listings](wildcard-misses-stream-in-partition.md), by reading.

**Symptom.** With the ledger stopped for 4 s in `TestWildcardFollowsExactlyTheAdmittedStreams`, two errors came in place of its messages, in two of two runs. [Longer stalls](ledger-stall-fails-browser-tests.md) have occurred on loaded machines.

**Cause.** With epochs of 20 s an issuer is stale after 2 s, which is now an event, and the tests compare exact lists of events.

**Fix.** `readEvents` and the page's `takeEvents` skip that one error, so they accept what they did before it existed. With the same stall the test passes.

**Test.** `TestCurrentListingIsNoError` in test/datapath keeps the check that a current listing gives no error.
