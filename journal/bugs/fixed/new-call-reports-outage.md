# `stream import` reports an outage when the ledger is of the second release

Status: fixed

**Found by.** An independent test of the ledger, money and books.

**Symptom.** The command waited for its timeout and exited with 5, "ledger unavailable", although every node ran.

**Cause.** It [needs a new call](import-misses-registration-fee.md). An earlier node answers with HTTP 404, which the client retried.

**Fix.** Once every known node has answered so, the call fails with exit code 2 and asks for the ledger's upgrade.

**Cost.** None.

**Test.** `TestCallThatNoNodeImplementsAsksForAnUpgrade` in client.
