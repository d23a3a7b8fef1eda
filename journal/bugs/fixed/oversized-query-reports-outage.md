# A query over 16 KiB is reported as a ledger outage

Status: fixed

Found by: independent check of the promises.

**How it showed.** `stream show` with a name of 17,000 bytes retried on healthy nodes until its timeout, and exited with 5.

**Cause.** A node refuses it with `resource_exhausted`, the code of an overload, which the client retries.

**Fix.** The client refuses it with `ErrInvalidRequest`, by the constant that the node uses.

**Rejected and failed attempts.** Treating `resource_exhausted` as final would end the failover from an overloaded node.

**Cost.** None.

**Test.** [`TestExitCodeNamesTheCause`](../../../internal/cli/outcome_test.go).
