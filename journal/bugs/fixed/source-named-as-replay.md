# A source with the name `streamjury` lost its subjects to the replay

Status: fixed

Found by a tester of the gateway's fixes. With `--jetstream-retention`, the gateway gave the source the subjects of the output, and the feed vanished.

**Cause.** Nothing compared the names of the two JetStream streams.

**Fix.** The gateway refuses these flags before it connects.

**Cost.** None.

**Test.** `TestSourceCannotBeReplayStream`.
