# Three tests of the relay time out on a machine that is short of CPU

Status: fixed

**Found by** CI, once each in `TestSlowReaderLosesNothingWhileOtherStreamsFillTheHistory`, `TestFrozenReaderCausesNoBackpressureAndIsClosed` and
`TestDefaultLimitsRetainABurstForAPausedReader`.

**Cause.** The tests' client set one read deadline of 60 s for a connection's whole life, and these tests pass 48 MiB or more over one. With the race detector, on
a core shared with eight busy loops, all three failed after 60 s. The relay had not stalled.

**Fix.** The deadline applies to each frame (internal/relay/client_test.go). Under the same load all three passed, in 65 to 82 s.
