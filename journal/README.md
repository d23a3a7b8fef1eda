# Journal

One file for each design decision: the problem, the options with their measurements, the wrong guesses and the choice.
[Bugs](#bugs) follow them.
An entry describes the code at the commits that it names; [docs/](../docs) describes the present. "The starting design"
is the design on paper that preceded the code.

| Area | Entry | Decision |
|---|---|---|
| Background | [prior-work](prior-work.md) | What was taken from, and avoided in, Streamr, Algorand, Kleros, Storj and election audits |
| | [pinned-rules](pinned-rules.md) | Recorded calls of the tests pin the released rules 3 and 4 |
| | [package-groups](package-groups.md) | Ten ordered groups of packages, and generated lists of bugs |
| | [operator-tools](operator-tools.md) | A join that checks the address, a forecast by the real planner, and an image without an engine |
| | [self-check](self-check.md) | A relay samples itself, tests its link against other relays, and enters maintenance |
| | [pay-explanations](pay-explanations.md) | The node derives why a stream paid a relay less, and when held pay is released |
| | [recorded-causes](recorded-causes.md) | Settlements record why pay changed |
| | [sighting-outages](sighting-outages.md) | Pay has its own outages, apart from the court's |
| | [read-errors](read-errors.md) | A failed read may add a copy, and never removes one |
| | [current-observations](current-observations.md) | An observation counts only if its address, control or ticket was current |
| | [assumptions-review](assumptions-review.md) | Faults that a reading against the libraries and hostile input found, and those left |
| Data path | [sequence-numbers](sequence-numbers.md) | Numbering starts at the clock, and each message names its predecessor |
| | [registered-runs](registered-runs.md) | The ledger orders publishers' runs, and a lease bounds how long one confirms without it |
| | [restored-ids](restored-ids.md) | A restore skips the stream IDs that the lost history may have used |
| | [publisher-start](publisher-start.md) | A publisher dials stream by stream, at the rate of its processors |
| | [publisher-progress](publisher-progress.md) | A publisher times silence, and sizes its requests to the ledger by the measured rate |
| | [data-path-size](data-path-size.md) | What the data path's lines are, and why they did not shrink |
| | [routes-in-the-stream](routes-in-the-stream.md) | The publisher signs the route, so that a subscription follows its relays without an issuer |
| | [inherited-values](inherited-values.md) | Last values come from the highest batch of earlier runs |
| | [positions-and-listings](positions-and-listings.md) | A cursor passes only what was returned, and a listing waits for nothing |
| | [gateway-faults](gateway-faults.md) | The gateway acknowledges only what is confirmed, and is ready only while it progresses |
| | [jetstream-filter](jetstream-filter.md) | Requests to the embedded JetStream pass the gateway, which checks their reply subjects |
| | [overload](overload.md) | Publishers lengthen batches, and subscribers defer dials, from measured delay |
| | [tickets-and-slots](tickets-and-slots.md) | Random slots, long-lived tickets, and a subscriber without a goroutine |
| | [relay-fan-out](relay-fan-out.md) | One epoll loop with `crypto/tls` over memory |
| | [relay-history-and-gaps](relay-history-and-gaps.md) | A subscription is a cursor into a shared history |
| | [subscriber-overload](subscriber-overload.md) | Open the new link before closing the old one, and bound the handshakes |
| | [head-proofs](head-proofs.md) | The publisher's signature proves where a subscription starts, and every relay is asked at a restart |
| | [delivery-evidence](delivery-evidence.md) | A subscriber passes a start, a change of run or an end only on evidence |
| | [start-order](start-order.md) | Generations are at most one round ahead, so they order the publishers' starts |
| | [recorded-ends](recorded-ends.md) | An empty relay shows the signed end that the ledger has |
| | [failover-stall](failover-stall.md) | A signature cache large enough for the backlog after a failover |
| | [primary-and-backup](primary-and-backup.md) | A subscriber keeps its primary and adds a backup; replaces failover and repair connections |
| | [crowded-hosts](crowded-hosts.md) | Only a slow answer is evidence of congestion, and it lengthens the timeouts |
| | [recovery-budget](recovery-budget.md) | A client pays for suspicion from one budget, and a prompt handshake refunds its dial |
| | [recovery-congestion](recovery-congestion.md) | Recovery must not cause the overload that it reacts to |
| | [loss-attribution](loss-attribution.md) | Which losses a subscriber charges to its primary |
| | [publisher-backpressure](publisher-backpressure.md) | Batches, confirmation by a majority, and bounded buffers |
| | [gateway](gateway.md) | NATS, MQTT and HTTP in front of the client libraries, with failures confined to a stream |
| | [watchlists](watchlists.md) | Issuers list a token's streams; one watchlist serves the commands and the gateway; cursors and `--since` |
| | [last values](last-values.md) | A suffix of the stream holds them, and every signed frame says where it starts |
| | [payload-keys](payload-keys.md) | A secret from the publisher key and the service key |
| | [tickets-version-2](tickets-version-2.md) | Tickets that show nothing about their holder; limits, keys and withholding |
| | [audit-keys](audit-keys.md) | Each auditor has its own keys for a target, and relays have room for all of them |
| | [limited-tickets](limited-tickets.md) | A batch limit in every first ticket bounds what an audit ticket costs |
| | [relay-backpressure](relay-backpressure.md) | A flag that slows the publisher, and an elastic history |
| | [relay-output-queue](relay-output-queue.md) | Feeds wait in the relay, at the rate that the least delayed path shows |
| | [relay-admission](relay-admission.md) | A fair share of each resource |
| | [network-cost](network-cost.md) | Raw system calls, and why whole networks miss their CPU target |
| | [latency-budget](latency-budget.md) | A busy stream holds its writes and chains its batches; merging them slowed the audit |
| | [subscriber-wake-ups](subscriber-wake-ups.md) | `Next` reads its connection, and timers share a timerfd |
| | [node-client-cost](node-client-cost.md) | Node's own cryptography in place of WebCrypto |
| | [client-cost](client-cost.md) | Shared batch rounds and less memory in the client libraries, and a rejected poller |
| | [relay-shards](relay-shards.md) | One loop for each core, and the cost of verification |
| | [idle-relay](idle-relay.md) | One thread until the relay is busy, and checks only of connections that changed |
| | [signature-tables](signature-tables.md) | Tables of multiples for busy publisher keys, which only accept |
| | [vector-signatures](vector-signatures.md) | The costs of a write against etcd, and why AVX-512 signatures were removed again |
| | [relay-heap-goal](relay-heap-goal.md) | A full history gets an eighth of its size as the collector's headroom |
| | [browser-subscriber](browser-subscriber.md) | A port of the Go core, checked by replaying its steps |
| | [page-socket-limit](page-socket-limit.md) | 240 subscriptions a page, and iframes that free the sockets to a frozen relay |
| Audit | [covert-sampling](covert-sampling.md) | Windows of fixed length, opened at Poisson times |
| | [audit-driver-cost](audit-driver-cost.md) | Tickets in process or from one shard, and an unsubscribe behind the last ping |
| | [adaptive-sentinel](adaptive-sentinel.md) | A sequential test that allows any sampling rate |
| | [sentinel-admission](sentinel-admission.md) | The sentinel's first way of choosing suspects: a queue, a price in rank, and triage |
| | [sentinel-search](sentinel-search.md) | Its replacement: sample every suspect at a rate that follows the logarithm of its suspicion |
| | [stale-heads-and-outages](stale-heads-and-outages.md) | Cross-checks, witnesses, and failures grouped into outages |
| | [flag-admission](flag-admission.md) | Heaviest flag first, a price in stake, and a 7-seat screening |
| | [peers-and-juries](peers-and-juries.md) | Without a sentinel: sample through the next period, at a rate that follows the evidence |
| | [downtime-arithmetic](downtime-arithmetic.md) | Jurors prove periods, and the ledger decides whether they are excused |
| | [interrupted-cases](interrupted-cases.md) | An accusation continues in a successor case |
| | [panel-budget](panel-budget.md) | The panels' token bucket |
| | [audit-policy](audit-policy.md) | Version 2: one score, sampler, test and budget; supersedes the entries on sampling, the sentinel and peers |
| | [audit-review](audit-review.md) | Ways to frame a relay or evade a sample in version 2, and those still open |
| | [audit-budget](audit-budget.md) | One kind of token bucket for every audit budget; supersedes panel-budget |
| | [audit-pool](audit-pool.md) | One prepaid budget on the ledger for sentinels and panels; supersedes audit-budget |
| | [peer-checks](peer-checks.md) | Peers' short checks, and the delay without a sentinel |
| | [intermittent-downtime](intermittent-downtime.md) | One jury ejects for partial downtime |
| | [path-fault-limits](path-fault-limits.md) | What limits ejections for path faults |
| | [counting-jury](counting-jury.md) | Counting juries, and two confirmations for an ejection |
| | [slashing](slashing.md) | Seats on a record run a sequential test, and 12 of them slash |
| | [audit-spenders](audit-spenders.md) | Who spends the pool, skips on `ws://`, and cases that an outage interrupted |
| | [audit-waves](audit-waves.md) | The budget when 5% of the relays drop during outages, and the tail of a proof |
| | [time-to-ejection](time-to-ejection.md) | Where the time and the messages of an ejection go, and schedules of excused outages |
| | [sentinel-scores](sentinel-scores.md) | Where the sentinel spends its samples |
| | [sequential-search](sequential-search.md) | Reports start sequential tests, each kind with its own account; supersedes sentinel-scores |
| | [jury-sizes](jury-sizes.md) | Strata, commitments, and follow-up juries sized for their window |
| | [overload-gate](overload-gate.md) | Work starts only as fast as it finishes, and waiting is cheaper than a refusal |
| | [revocation](revocation.md) | Ending one account's access through the public ledger |
| | [join-cost](join-cost.md) | One signature and seven packets for a join |
| | [join-retries](join-retries.md) | Refused connections slow a client too, and TLS follows every lost exchange |
| | [join-datagrams](join-datagrams.md) | A join is two round trips of datagrams; a silent counter keeps its role |
| | [service-levels](service-levels.md) | `sponsor sla` sums the sweep's samples, which no suspicion selects |
| | [shared-quotas](shared-quotas.md) | Sponsors divide a relay by pay and demand, and the ledger's excuse goes |
| | [stateless-issuers](stateless-issuers.md) | Any issuer signs, one counts, and a quota limits liability |
| | [free-accounts](free-accounts.md) | Caps on the accounts that set the audit's weights, and what no cap prevents |
| | [withholding](withholding.md) | Claims are time, and lost deliveries bound the burn |
| | [receipt-rights](receipt-rights.md) | The issuer draws who may send receipts |
| | [receipt-probability](receipt-probability.md) | A receipt is certain at 10% loss |
| Ledger | [replica-recovery](replica-recovery.md) | A restarted node is admitted by a committed entry, or by all voters |
| | [dead-host-limit](dead-host-limit.md) | Restarts beside a dead host wait for it, because no rule can do better |
| | [catch-up](catch-up.md) | A lagging node replays the missing records, and installs no peer's state |
| | [history-age](history-age.md) | Compressed segments that move to a cold directory, and incremental backups |
| | [small-proofs](small-proofs.md) | A key chain of deals, a root of payments, and signed states outside consensus |
| | [large-sponsors](large-sponsors.md) | Cursors in lists, and watch updates that resume and repeat nothing |
| | [replica-log-and-batching](replica-log-and-batching.md) | One checksummed log file, batches without a timer, an election timer in the core |
| | [beacon-key-generation](beacon-key-generation.md) | Key generation as a state machine on the Raft log |
| | [beacon-round-message](beacon-round-message.md) | One signature for each round, over the history's checkpoint |
| | [assignment](assignment.md) | The least loaded of eight random relays |
| | [settlement](settlement.md) | One clock of paid time for each relay, rounding errors that cancel, held pay |
| | [ejection-money](ejection-money.md) | An ejection takes held pay and a bond; only loss that jurors saw takes stake |
| | [transaction-fees](transaction-fees.md) | A burned fee, with free units for each role |
| | [history-storage](history-storage.md) | Three append-only files instead of Pebble |
| | [ledger-archive](ledger-archive.md) | History queries from an index that derives from the history |
| | [ledger-throughput](ledger-throughput.md) | Small client batches, so that verification, replication and apply overlap |
| | [ledger-watch](ledger-watch.md) | Version stamps instead of queues |
| | [verifier-speed](verifier-speed.md) | Signature checks in parallel with a serial replay |
| | [replay-speed](replay-speed.md) | Why a replay under rules 2 waits for memory |
| | [transfer-index](transfer-index.md) | Transfers are indexed by reference, once a round |
| | [shared-signatures](shared-signatures.md) | One signature for a signer's batch, and why twice etcd's writes is out of reach |
| | [one-lying-node](one-lying-node.md) | What every node and client checks, so that one lying ledger node is harmless |
| | [lying-follower](lying-follower.md) | Why a replica with a live leader believes no other member |
| [one-history](one-history.md) | Lineages, claims and introductions |
| | [history-agreement](history-agreement.md) | Signatures, reported roots and client marks |
| | [history-scrub](history-scrub.md) | Repairing frames from peers |
| | [slow-entries](slow-entries.md) | Arriving bytes count as heartbeats, and a sent batch fails only without a leader |
| | [ledger-clocks-and-fees](ledger-clocks-and-fees.md) | Wrong clocks and unpaid entries at a node |
| | [rules-versions](rules-versions.md) | One engine with a table, and old field numbers for old rules |
| | [unobserved-time](unobserved-time.md) | A ledger outage is paid on the publisher's evidence |
| | [paid-time](paid-time.md) | Pay as one function of the members' sightings and the publishers' reports |
| | [sponsor-budget](sponsor-budget.md) | Each settlement refills deposits, up to a monthly limit |
| | [slow-commands](slow-commands.md) | Earnings of several relays in one call; lists overlap their queries |
| | [live-state](live-state.md) | Ended records leave the state; the settlement reads arrays by row |
| | [ledger-limits](ledger-limits.md) | A rising price for IDs, and abridged settlements |
| | [beacon-trust](beacon-trust.md) | Proofs of possession, a handover, and the members' approval |
| | [beacon-curve](beacon-curve.md) | CIRCL, with one loop for a batch |
| Interfaces | [stream-lists](stream-lists.md) | Which spellings of CSV and TOML files are accepted or refused |
| | [web-clients](web-clients.md) | The first dashboard and browser subscriber |
| | [account-checksum](account-checksum.md) | A checksum in the case of a key's letters |
| | [command-outcomes](command-outcomes.md) | An applied transaction exits with 0, and racing commands do not undo each other |
| | [current-figures](current-figures.md) | Figures are derived on the node and expire; a relay checks its own address |
| | [account-statements](account-statements.md) | Running totals, openings derived from the present, and columnar pages |
| | [dashboard-refresh](dashboard-refresh.md) | Pages that update in place and state their age |
| | [devnet-dropper](devnet-dropper.md) | A dropper in a devnet, with no hook |
| Testing | [ledger-simulation](ledger-simulation.md) | A seeded simulation that checks each message, proven by planted bugs |
| | [audit-soundness](audit-soundness.md) | Monte Carlo tests of the tail bounds, the faults that they found, and what remains |
| | [robustness-check](robustness-check.md) | A history checker over real processes, and what it found |
| | [fault-check-final](fault-check-final.md) | The last independent check of rules 4 and wire 3: seven finds, and which failures were overload |
| | [fault-check-fast-paths](fault-check-fast-paths.md) | Four probes of the fast paths, budgets, datagrams and maintenance, and what they found |
| | [test-networks](test-networks.md) | Why five places still assemble a network, and what they share |
| | [fault-check-rules-4](fault-check-rules-4.md) | An independent check of the promises and the changed checkers after rules 4 and wire 3 |
| | [fault-check-new-clients](fault-check-new-clients.md) | An independent check of watchlists, last values, routes in the stream and answers from two members |
| | [changed-tests-review](changed-tests-review.md) | Each assertion and workload that changed after the second release, and why |
| | [subscriber-model](subscriber-model.md) | The trials and the library share one set of failover rules; reports stay at `T/10` |
| | [simulator-ground-truth](simulator-ground-truth.md) | Owed messages derive from the seed; machines coordinate through the ledger |
| | [fault-injection](fault-injection.md) | Delay, partitions and power loss without privileges |
| | [baseline](baseline.md) | The commit that later versions are measured against, and its figures |
| | [single-machine-runs](single-machine-runs.md) | Every scenario and variants of the reference on real processes, with each failure |
| | [real-machine-runs](real-machine-runs.md) | What each step from 26 machines to 1,000 exposed |
| | [where-the-time-goes](where-the-time-goes.md) | The main job at full size, stage by stage, beside its limit |
| | [trials-and-machines](trials-and-machines.md) | What the trials lacked of real machines, and what the judges counted wrongly |
| | [full-scale](full-scale.md) | Runs of three epochs with every fault, on real machines |
| | [honest-judge](honest-judge.md) | Loss counts what was assigned, and the simulator counts the traffic itself |
| | [loosened-checks](loosened-checks.md) | An independent verdict on each check that was loosened |
| | [testing](testing/README.md) | The lists for testers, and what each tester found |
| | [unlisted-adversaries](unlisted-adversaries.md) | Droppers and cartel tactics devised from the manual alone |
| | [trial-cost](trial-cost.md) | The processor time of the trials |
| | [first-release-figures](first-release-figures.md) | The benchmarks of version 1 |
| | [earlier-figures](earlier-figures.md) | The benchmarks that were not repeated on the published commit |
| | [rules-3-figures](rules-3-figures.md) | The audit's trials before the counting juries |
| | [version-2-costs](version-2-costs.md) | What version 2 cost in speed and memory |
| | [delivery-check](delivery-check.md) | What the delivery fixes cost, and their checks under load |
| | [changed-tests-review](changed-tests-review.md) | An independent review of every test that changed with the fixes |

## Bugs

One file for each bug: who found it, how it showed, its cause, the attempts, the cost and the test. The open and the unreproduced ones are in
[bugs](bugs), and the rest in [bugs/fixed](bugs/fixed). An open bug's line `Known issue (GROUP): TEXT` is its entry in the
[known issues](../README.md#known-issues), which `go test ./test/docs -update` rewrites.
