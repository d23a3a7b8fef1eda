# One NATS node's crash broke a replicated replay stream for good

Status: fixed

Found by a tester of the gateway. After the leader's crash the stream never had a leader again.

**Cause.** nats-server 2.15.3 checks `Nats-Expected-Last-Msg-Id` only after the commit, and takes a mismatch for a fatal write error.

**Fix.** A replicated stream gets one message at a time, with `Nats-Expected-Last-Sequence`, which is checked before the commit. Each checkpoint
notices a change of the replicas.

**Cost.** A replicated replay stores one message for each round trip through its majority. For up to a second after an operator adds replicas, the
earlier condition is still in use.

**Wrong guesses.** Pipelined sequence numbers are unsafe, because a late message of the previous session shifts them.

**Test.** `TestOutputHistory/ReplicatedReplay`.
