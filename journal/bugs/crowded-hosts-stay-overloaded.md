# Hosts with thousands of subscribers of one stream stay overloaded

Status: open

Known issue (Lost messages): With 500,000 subscribers of one stream, 12,500 on each host of 4 cores, late messages caused reconnections, which kept the hosts overloaded. A quarter of the messages had not arrived a minute after the last was published.

**Found by** the [run on 45 machines](../full-scale.md#what-the-full-run-found). No subscription passed a message silently.

**Cause.** Not traced. The deliveries should have taken 60 of the workers' 160 cores, and the workers made 20,000 handshakes a second. A process defers dials only while its own events wait, and these also waited in the hosts' network queues, which is a guess.

**Test.** `scenarios/full-one-stream.toml` exits with 1. It has no reproduction on one machine yet.
