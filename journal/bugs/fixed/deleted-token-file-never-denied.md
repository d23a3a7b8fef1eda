# `subscribe` retries for ever when its token file is deleted

Status: fixed

**Found by** a reading of the code by an independent tester.

**How it showed.** Only in the test below. Each renewal failed before it reached the issuer, so the subscription was neither
renewed nor denied at the token's expiry.

**Cause.** A failure to read the file was a failure of the renewal.

**Fix.** While the file is unreadable, the command warns and shows the last token.

**Cost.** None.

**Test.** `TestDeletedTokenFileLeavesTheLastToken` in internal/cli.
