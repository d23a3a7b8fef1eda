# Hosts with thousands of subscribers of one stream stay overloaded

Status: fixed

**Found by** the [run on 45 machines](../../full-scale.md#what-the-full-run-found): 500,000 subscribers of one stream, 12,500 on each host of 4 cores, made 20,000 handshakes a second.
A quarter of the messages had not arrived a minute after the last was published. No subscription passed a message silently.

**Cause.** A dial was overdue after a fixed 0.5 s and abandoned after 5 s, so one late answer made a subscription dial every relay of its stream, again and again.

**Fix.** [Slow answers lengthen those timeouts](../../crowded-hosts.md).

That is shown on one machine with a limit on packets, and in a model; [full-scale](../../full-scale.md) has the runs on real machines.

**Test.** `TestCrowdRecoversFromCongestion` in internal/stream/subscribercore.
