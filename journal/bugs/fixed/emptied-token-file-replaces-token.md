# `subscribe` renews with no token while its token file is rewritten

Status: fixed

**Found by.** An independent test of the clients, by reading the code.

**Cause.** `command > token` empties the file first. A renewal at that moment sent the empty token, which the issuer denies.

**Fix.** An empty file leaves the last token in force, as [a missing one](deleted-token-file-never-denied.md) does.

**Cost.** None.

**Test.** `TestDeletedTokenFileLeavesTheLastToken` in internal/cli.
