# GETs that read nothing raise a gateway's memory above 1 GB

Status: open

Known issue (Congestion): 64 HTTP clients that each follow 64 busy streams and read nothing raise a gateway's memory to about 1.3 GB before it disconnects them.

**Found by.** `BenchmarkSlowHTTPClients`, and then a tester of the gateway's fixes.

**Promise.** A gateway's target is 300 MiB under normal load, and the unread messages of all GETs share 32 MiB, beyond one or two batches each.

**Symptom.** 64 GETs of a wildcard over 64 streams stop reading, and each stream gets 64 messages of 16,000 bytes. The peak was 1,227 and 1,302 MiB in two runs, and 133 MiB
with one such GET. The clients are disconnected as documented. The limit of 4,096 subscriptions bounds the peak.

**Cause.** Each GET has its own subscription to each stream, with its own queued batches and connection buffers. [A heap profile](../gateway-faults.md#what-remains) has the shares.

**Tried.** A receive buffer that all GETs share, which exempts a subscription's first batches. An earlier disconnection would shorten the peak and not lower it, because all buffers fill within
one batch. With `GOMEMLIMIT=300MiB` the peak was 796 MiB instead of 1,314, so the collector alone cannot fix it. Subscriptions that live GETs share were designed and not built:
a disconnected client resumes at its own cursor, and so needs its own subscriptions again, and a shared one would have to repeat its possible gap at the start for each client. A fix needs a history of messages in the gateway.

**Workaround.** Connect many clients over NATS, where they share the gateway's subscriptions.

**Test.** None is deterministic, because the peak depends on the garbage collector and takes over 1 GB. `go test ./test/gateway -run NONE -bench SlowHTTPClients -benchtime 1x` reports it.
