# A restarted publisher needed over 5 s on a busy host

Status: fixed

**Found by** two [runs on real machines](../../full-scale.md#what-the-full-run-found). The publisher logged that the ledger had not registered the run for 5 s.

**Cause.** `Open` started a TLS handshake for each relay while it still applied the other routes, and then waited behind those for a processor. So did the ledger's
answers. The simulator's publisher skips the seconds before `Open` returns.

**Fix.** `Open` only creates the streams. Their routes follow one at a time, and [each yields to the handshakes in progress](../../publisher-start.md).

**What remains.** The last stream still starts after the last handshake, and each takes the publisher about 1.5 ms of CPU time. Its first `Publish` waits that long.

**Test.** `TestNewRelaysAreDialedStreamByStreamAndDelayNoPublish` in publisher.
