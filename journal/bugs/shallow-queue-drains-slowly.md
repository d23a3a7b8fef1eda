# Behind a shallow queue, a relay without `bandwidth_mbit` recovers slowly

Status: open

Known issue (Congestion): A relay without `bandwidth_mbit`, whose link drops packets before it has queued them for 50 ms, can stay late for minutes after a burst at 85% load.

**Found by** the author of the [output queue](../relay-output-queue.md).

**Symptom.** Five relays use 85% of uplinks of 5 Mbit/s that queue 30 ms, and the feed triples for 4 s. After 83 s the backlog was 10,411 and 13,003 messages in two runs, about as large as after the burst.
The links dropped 2,000 packets a second. No message was lost, and no relay entered maintenance, although nothing but the thresholds of its link test prevents that. At 64% load the backlog drains in 21 s.

**Cause.** The relay measures its uplink by delay, and such a link shows only loss. With `bandwidth_mbit` the same run drains in 81 s.

**Considered, not built.** A threshold below 50 ms would take a delayed acknowledgement for a queue. Loss as a signal must not let subscribers slow the relay, so it needs a lost write to a publisher too.
With one such write in a sample, a reduction that tolerates a faulty link's 10% settles at about 30% loss (computed).

**Test.** `limits/shallow-queue-drains-slowly` in test/reproductions, an expected failure. Its control is the drain at default settings behind a queue of 125 ms.
