# `GetNodeStatus` of a closed client does not return `ErrClosed`

Status: fixed

**Found by.** An independent check of the documented promises.

**Symptom.** After `Close` the call still answered. Once `Close` ended every connection, it reported an unavailable ledger.

**Cause.** It is the only call that bypasses the retry loop, which checks for `Close`.

**Fix.** It makes the same check.

**Cost.** None.

**Test.** `TestCallEndsWithItsContextOrWithClose` in client.
