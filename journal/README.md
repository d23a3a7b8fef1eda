# Journal

One file for each design decision: the problem, the options with their measurements, the wrong guesses and the choice.
An entry describes the code at the commits that it names; [docs/](../docs) describes the present. "The starting design"
is the design on paper that preceded the code.

| Area | Entry | Decision |
|---|---|---|
| Background | [prior-work](prior-work.md) | What was taken from, and avoided in, Streamr, Algorand, Kleros, Storj and election audits |
| | [assumptions-review](assumptions-review.md) | Faults that a reading against the libraries and hostile input found, and those left |
| Data path | [sequence-numbers](sequence-numbers.md) | Numbering starts at the clock, and each message names its predecessor |
| | [tickets-and-slots](tickets-and-slots.md) | Random slots, long-lived tickets, and a subscriber without a goroutine |
| | [relay-fan-out](relay-fan-out.md) | One epoll loop with `crypto/tls` over memory |
| | [relay-history-and-gaps](relay-history-and-gaps.md) | A subscription is a cursor into a shared history |
| | [subscriber-overload](subscriber-overload.md) | Open the new link before closing the old one, and bound the handshakes |
| | [head-proofs](head-proofs.md) | The publisher's signature proves where a subscription starts, and every relay is asked at a restart |
| | [failover-stall](failover-stall.md) | A signature cache large enough for the backlog after a failover |
| Audit | [covert-sampling](covert-sampling.md) | Windows of fixed length, opened at Poisson times |
| | [audit-driver-cost](audit-driver-cost.md) | Tickets in process or from one shard, and an unsubscribe behind the last ping |
| | [adaptive-sentinel](adaptive-sentinel.md) | A sequential test that allows any sampling rate |
| | [sentinel-admission](sentinel-admission.md) | The sentinel's first way of choosing suspects: a queue, a price in rank, and triage |
| | [sentinel-search](sentinel-search.md) | Its replacement: sample every suspect at a rate that follows the logarithm of its suspicion |
| | [stale-heads-and-outages](stale-heads-and-outages.md) | Cross-checks, witnesses, and failures grouped into outages |
| | [flag-admission](flag-admission.md) | Heaviest flag first, a price in stake, and a 7-seat screening |
| | [peers-and-juries](peers-and-juries.md) | Without a sentinel: sample through the next period, at a rate that follows the evidence |
| Ledger | [replica-recovery](replica-recovery.md) | A restarted node is admitted by a committed entry, or by all voters |
| | [replica-log-and-batching](replica-log-and-batching.md) | One checksummed log file, batches without a timer, an election timer in the core |
| | [beacon-key-generation](beacon-key-generation.md) | Key generation as a state machine on the Raft log |
| | [beacon-round-message](beacon-round-message.md) | One signature for each round, over the history's checkpoint |
| | [assignment](assignment.md) | The least loaded of eight random relays |
| | [settlement](settlement.md) | One clock of paid time for each relay, rounding errors that cancel, held pay |
| | [ejection-money](ejection-money.md) | An ejection takes held pay and a bond; only loss that jurors saw takes stake |
| | [transaction-fees](transaction-fees.md) | A burned fee, with an allowance for each role |
| | [history-storage](history-storage.md) | Three append-only files instead of Pebble |
| | [ledger-archive](ledger-archive.md) | History queries from an index that derives from the history |
| | [ledger-throughput](ledger-throughput.md) | Small client batches, so that verification, replication and apply overlap |
| | [ledger-watch](ledger-watch.md) | Version stamps instead of queues |
| | [verifier-speed](verifier-speed.md) | Signature checks in parallel with a serial replay |
| Interfaces | [stream-lists](stream-lists.md) | Which spellings of CSV and TOML files are accepted or refused |
| | [web-clients](web-clients.md) | A dashboard without scripts; repairs in the browser subscriber |
| Testing | [ledger-simulation](ledger-simulation.md) | A seeded simulation that checks each message, proven by planted bugs |
| | [audit-soundness](audit-soundness.md) | Monte Carlo tests of the tail bounds, the faults that they found, and what remains |
| | [robustness-check](robustness-check.md) | A history checker over real processes, and what it found |
| | [subscriber-model](subscriber-model.md) | The trials and the library share one set of failover rules; reports stay at `T/10` |
| | [simulator-ground-truth](simulator-ground-truth.md) | Owed messages derive from the seed; machines coordinate through the ledger |
| | [fault-injection](fault-injection.md) | Delay, partitions and power loss without privileges |
| | [baseline](baseline.md) | The commit that later versions are measured against, and its figures |
| | [single-machine-runs](single-machine-runs.md) | Every scenario and variants of the reference on real processes, with each failure |
| | [real-machine-runs](real-machine-runs.md) | What each step from 26 machines to 1,000 exposed |
