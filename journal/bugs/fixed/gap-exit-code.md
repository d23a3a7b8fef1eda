# `subscribe` does not exit with 1 after a gap

Status: fixed

Found by: independent tests of the data path and of client histories.

**How it showed.** After a gap, SIGTERM gave 130 and the stream's closing gave 4, as without a gap.

**Cause.** The last error, or a signal, decided the exit code.

**Fix.** `incompleteError` marks lost messages and partial changes, and outranks both.

**Cost.** None.

**Test.** [`TestGapDecidesTheExitCodeOfSubscribe`](../../../internal/cli/subscribe_test.go).
