# Journal

One file for each design decision: the problem, the options with their measurements, the wrong guesses and the choice.
[Bugs](#bugs) follow them.
An entry describes the code at the commits that it names; [docs/](../docs) describes the present. "The starting design"
is the design on paper that preceded the code.

| Area | Entry | Decision |
|---|---|---|
| Background | [prior-work](prior-work.md) | What was taken from, and avoided in, Streamr, Algorand, Kleros, Storj and election audits |
| | [pinned-rules](pinned-rules.md) | Recorded calls of the tests pin the released rules 3 |
| | [assumptions-review](assumptions-review.md) | Faults that a reading against the libraries and hostile input found, and those left |
| Data path | [sequence-numbers](sequence-numbers.md) | Numbering starts at the clock, and each message names its predecessor |
| | [tickets-and-slots](tickets-and-slots.md) | Random slots, long-lived tickets, and a subscriber without a goroutine |
| | [relay-fan-out](relay-fan-out.md) | One epoll loop with `crypto/tls` over memory |
| | [relay-history-and-gaps](relay-history-and-gaps.md) | A subscription is a cursor into a shared history |
| | [subscriber-overload](subscriber-overload.md) | Open the new link before closing the old one, and bound the handshakes |
| | [head-proofs](head-proofs.md) | The publisher's signature proves where a subscription starts, and every relay is asked at a restart |
| | [delivery-evidence](delivery-evidence.md) | A subscriber passes a start, a change of run or an end only on evidence |
| | [failover-stall](failover-stall.md) | A signature cache large enough for the backlog after a failover |
| | [primary-and-backup](primary-and-backup.md) | A subscriber keeps its primary and adds a backup; replaces failover and repair connections |
| | [recovery-congestion](recovery-congestion.md) | Recovery must not cause the overload that it reacts to |
| | [loss-attribution](loss-attribution.md) | Which losses a subscriber charges to its primary |
| | [publisher-backpressure](publisher-backpressure.md) | Batches, confirmation by a majority, and bounded buffers |
| | [payload-keys](payload-keys.md) | A secret from the publisher key and the service key |
| | [tickets-version-2](tickets-version-2.md) | Tickets that show nothing about their holder; limits, keys and withholding |
| | [limited-tickets](limited-tickets.md) | A batch limit in every first ticket bounds what an audit ticket costs |
| | [relay-backpressure](relay-backpressure.md) | A flag that slows the publisher, and an elastic history |
| | [relay-admission](relay-admission.md) | A fair share of each resource |
| | [network-cost](network-cost.md) | Raw system calls, and why whole networks miss their CPU target |
| | [client-cost](client-cost.md) | Shared batch rounds and less memory in the client libraries, and a rejected poller |
| | [relay-shards](relay-shards.md) | One loop for each core, and the cost of verification |
| | [browser-subscriber](browser-subscriber.md) | A port of the Go core, checked by replaying its steps |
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
| | [peer-checks](peer-checks.md) | Peers' short checks, and the delay without a sentinel |
| | [intermittent-downtime](intermittent-downtime.md) | One jury ejects for partial downtime |
| | [path-fault-limits](path-fault-limits.md) | What limits ejections for path faults |
| | [sentinel-scores](sentinel-scores.md) | Where the sentinel spends its samples |
| | [free-accounts](free-accounts.md) | Caps on the accounts that set the audit's weights, and what no cap prevents |
| | [withholding](withholding.md) | Claims are time, and lost deliveries bound the burn |
| | [receipt-rights](receipt-rights.md) | The issuer draws who may send receipts |
| Ledger | [replica-recovery](replica-recovery.md) | A restarted node is admitted by a committed entry, or by all voters |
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
| | [one-history](one-history.md) | Lineages, claims and introductions |
| | [history-agreement](history-agreement.md) | Signatures, reported roots and client marks |
| | [history-scrub](history-scrub.md) | Repairing frames from peers |
| | [slow-entries](slow-entries.md) | Arriving bytes count as heartbeats, and a sent batch fails only without a leader |
| | [ledger-clocks-and-fees](ledger-clocks-and-fees.md) | Wrong clocks and unpaid entries at a node |
| | [rules-versions](rules-versions.md) | One engine with a table, and old field numbers for old rules |
| | [unobserved-time](unobserved-time.md) | A ledger outage is paid on the publisher's evidence |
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
| | [changed-tests-review](changed-tests-review.md) | Each assertion and workload that changed after the second release, and why |
| | [subscriber-model](subscriber-model.md) | The trials and the library share one set of failover rules; reports stay at `T/10` |
| | [simulator-ground-truth](simulator-ground-truth.md) | Owed messages derive from the seed; machines coordinate through the ledger |
| | [fault-injection](fault-injection.md) | Delay, partitions and power loss without privileges |
| | [baseline](baseline.md) | The commit that later versions are measured against, and its figures |
| | [single-machine-runs](single-machine-runs.md) | Every scenario and variants of the reference on real processes, with each failure |
| | [real-machine-runs](real-machine-runs.md) | What each step from 26 machines to 1,000 exposed |
| | [honest-judge](honest-judge.md) | Loss counts what was assigned, and the simulator counts the traffic itself |
| | [unlisted-adversaries](unlisted-adversaries.md) | Droppers and cartel tactics devised from the manual alone |
| | [trial-cost](trial-cost.md) | The processor time of the trials |
| | [first-release-figures](first-release-figures.md) | The benchmarks of version 1 |
| | [version-2-costs](version-2-costs.md) | What version 2 cost in speed and memory |
| | [delivery-check](delivery-check.md) | What the delivery fixes cost, and their checks under load |
| | [changed-tests-review](changed-tests-review.md) | An independent review of every test that changed with the fixes |

## Bugs

One file for each bug: who found it, how it showed, its cause, the attempts, the cost and the test.

### Open

- [Ledger nodes that all start with clocks ahead settle future epochs](bugs/all-clocks-start-ahead.md)
- [A relay within its allowed 1% of loss loses pay where few accounts are billed](bugs/allowed-loss-costs-pay.md)
- [Audit messages exceed 1% of deliveries after a fall in load, or among billed liars](bugs/audit-traffic-exceeds-limit.md)
- [Samples of a relay that catches up cost more than their budget is charged](bugs/backlog-samples-exceed-audit-budget.md)
- [A relay can recognize a sample that ages as a backup link](bugs/backup-samples-are-recognizable.md)
- [Billed accounts that lie can burn all of an honest relay's pay](bugs/billed-liars-burn-honest-pay.md)
- [A dropper on a bursty stream makes the sentinel spend several times its budget, and stays](bugs/bursts-overdraw-sentinel-budget.md)
- [A clean publisher restart reports a possible gap when one relay is down](bugs/clean-restart-gap.md)
- [A jury acquits a relay that closes each connection after its acknowledgement](bugs/close-after-acknowledgement-acquits-relay.md)
- [In a small network, several silent relays that close idle connections outlast three epochs](bugs/closed-connection-ends-silence-watch.md)
- [Colluders that refuse the sentinel keep an unreachable relay from being ejected](bugs/colluders-fake-shared-outage.md)
- [A primary that conceals a stream from its first batch stalls the subscriber until a heartbeat is due](bugs/concealed-first-batch-stalls.md)
- [A relay that drops in rare periods, or only for some subscriptions, can stay](bugs/confined-loss-escapes-samples.md)
- [A relay that serves every auditor is paid for deliveries that it drops](bugs/confined-loss-stays-paid.md)
- [In a small network a refusing relay is ejected late if half of the lookups of its name fail](bugs/frequent-failed-lookups-delay-ejection.md)
- [A host that is short of CPU delivers less as its load rises](bugs/goodput-falls-under-overload.md)
- [Idle tickets get an honest relay ejected whose allowed loss is on small streams](bugs/idle-tickets-eject-honest-relay.md)
- [An import recreates a stream that is closed while it runs, and reports it as unchanged](bugs/import-recreates-closed-stream.md)
- [Jurors earn nothing until somebody has forfeited money](bugs/jurors-unpaid-with-empty-treasury.md)
- [Without a running sentinel, a small network cannot eject a dropper of a fast or bursty stream](bugs/jury-cannot-afford-fast-stream.md)
- [A large view does not arrive on a slow link with short epochs](bugs/large-watch-part-times-out.md)
- [A run on an outdated route is reported only after the partition](bugs/lasting-partition-hides-second-run.md)
- [A late round lets a stop of up to two graces be paid](bugs/late-round-lengthens-paid-stop.md)
- [A ledger leader that lies can choose among several values of a beacon round](bugs/lying-leader-biases-a-round.md)
- [A relay that missed a takeover can give a later subscription a possible gap](bugs/missed-takeover-gives-late-gap.md)
- [New subscriptions exceed a relay's bandwidth limit](bugs/new-subscriptions-exceed-bandwidth.md)
- [A partition stops deliveries, but the audit keeps their budget](bugs/partition-keeps-audit-budget.md)
- [A relay that is late, silent or refuses for a tenth of its traffic is often not ejected](bugs/path-fault-droppers-stay.md)
- [Relays that fail only their peers' samples cost honest flaggers their deposits](bugs/provoked-flags-cost-deposits.md)
- [A change of the relay count after the last run gives a needless possible gap](bugs/relay-count-change-gives-needless-gap.md)
- [After many reconnections in a ledger outage, a publisher's service reports exceed its free units](bugs/repeated-service-reports-cost-fees.md)
- [The replacement of a crashed majority reports a gap](bugs/replaced-majority-gives-gap.md)
- [A restarted relay delivers nothing until its history has been replayed, and loses that time's pay](bugs/replay-lengthens-restart.md)
- [With one of five hosts dead, a restart of two nodes blocks the ledger](bugs/restart-with-dead-host-blocks.md)
- [A consumer that resumes after a revoked run gets a gap and no messages until the next run](bugs/resume-after-revoked-run-delivers-nothing.md)
- [Sixteen shipped scenarios miss some of their droppers](bugs/scenarios-miss-droppers.md)
- [A short silence that is followed by maintenance is paid](bugs/silence-then-maintenance-is-paid.md)
- [With slow handshakes, a relay that is silent for seconds at a time is ejected late or not at all](bugs/slow-handshakes-hide-periodic-silence.md)
- [One slow reader can hold a stream to its floor rate](bugs/slow-reader-holds-stream-to-floor.md)
- [Several sponsors together exceed a relay's capacity](bugs/sponsors-exceed-capacity.md)
- [A standby that supersedes an earlier publisher's run confirms nothing while one relay is down](bugs/takeover-needs-stopped-relay.md)
- [Tickets outlive a replaced token secret](bugs/tickets-outlive-token-secret.md)
- [The warning of too little traffic is wrong for some networks](bugs/traffic-warning-is-inexact.md)
- [Two replacements of the publisher key between two runs give a needless possible gap](bugs/two-key-replacements-give-gap.md)
- [With short epochs, a silent relay that no subscriber reports can be ejected late](bugs/unreported-silence-is-ejected-late.md)
- [An unstarted member takes the fault tolerance that later members would add](bugs/unstarted-member-limits-later-growth.md)
- [A large relay's vacancy overloads the small ones, and burns some of their pay](bugs/vacancy-overloads-small-relays.md)

### Not reproduced

- [A client of over 20,000 messages a second stalls after a relay freezes](bugs/fast-client-stalls-after-freeze.md)
- [A flash crowd during partitions and relay outages misses messages](bugs/flash-crowd-misses-messages.md)
- [Honest relays are suspended and unpaid under a flooding cartel](bugs/flood-suspends-honest-relays.md)
- [Two subscribers with a live backup stop without a message](bugs/live-backup-subscribers-stop.md)
- [A follower that hears its leader but cannot reach it holds its commands](bugs/one-way-follower-holds-commands.md)
- [The window of request IDs took 3 GiB in a benchmark](bugs/request-window-memory.md)

### Fixed

- [Statements silently left out a settlement that was too large to list](bugs/abridged-settlement-incomplete-statement.md)
- [One account can hold any number of subscriptions](bugs/account-subscriptions-unbounded.md)
- [An accused honest relay whose streams closed got no others, and its case and held pay stayed](bugs/accused-relay-never-gets-streams.md)
- [An added issuer doubles a stream's audience for three epochs, so a dropper keeps half of its pay](bugs/added-issuer-dilutes-receipts.md)
- [A slow reader loses its backlog when an added relay becomes its primary](bugs/added-relay-drops-backlog.md)
- [Accounts that add subscriptions in an epoch multiply their claims, so a relay that loses 0.8% loses pay](bugs/added-subscriptions-multiply-loss.md)
- [Pages of relays by address omit or repeat a relay whose address changes](bugs/address-pages-skip-relay.md)
- [Idle anonymous connections exclude funded callers from every node](bugs/anonymous-connections-exclude-admin.md)
- [Anonymous queries can take every query slot of a funded key](bugs/anonymous-queries-take-funded-slots.md)
- [A running relay loses pay if its positions change just after a ledger outage](bugs/assignment-after-ledger-outage-is-unpaid.md)
- [An auditor that is short of CPU blames the relay for lateness](bugs/auditor-short-of-cpu.md)
- [A subscriber that is stopped until its ticket expires loses its backlog](bugs/backlog-lost-with-connection.md)
- [A backup cannot be written to a USB disk](bugs/backup-needs-hard-links.md)
- [One reset of a backup's connection loses the backlog while the primary is unreachable](bugs/backup-reset-drops-backlog.md)
- [A sample that ages as a backup spins on an expired timer once its link is closed](bugs/backup-sample-spins-without-link.md)
- [A ballot on a sentinel's record omits the samples that justify its slash](bugs/ballot-omits-failed-samples.md)
- [A command on many streams is superseded until its timeout](bugs/batch-command-is-superseded-until-timeout.md)
- [Confirmed messages are unreadable when both keys are replaced while the issuer is down](bugs/both-keys-replaced-loses-messages.md)
- [Subscriptions between two ticks of an issuer multiply a relay's outage](bugs/brief-subscriptions-multiply-outage.md)
- [An Ack that a publisher reads after a pause pays a relay that was down during a ledger outage](bugs/buffered-ack-pays-dead-relay.md)
- [A slow page slows the publisher](bugs/busy-page-slows-publisher.md)
- [A busy stream that closes after a fall of its relay count gives a needless possible gap](bugs/busy-stream-keeps-old-relay-count.md)
- [A publisher that corrects a cached stream name stops its standby](bugs/cached-name-supersedes-standby.md)
- [The catch-up after a long ledger outage used up open cases' voting periods](bugs/catch-up-consumes-voting-period.md)
- [New accounts at an epoch's end multiply another account's claims, so a relay that loses 0.5% loses pay](bugs/changed-billed-weight-multiplies-loss.md)
- [Claims named `Streams`, `EXP` or `AUD` replace `streams`, `exp` and `aud`](bugs/claim-names-ignore-case.md)
- [`Client.Close` leaves its connection open when a call is running](bugs/client-close-leaks-connections.md)
- [`stream close` leaves an imported stream open if a closed one has its decomposed name](bugs/close-misses-imported-stream.md)
- [A subscriber loses all that followed a move or a new publisher key, if the stream then closes](bugs/closed-after-key-change-silent-loss.md)
- [Restarted relays end a closed stream as complete](bugs/closed-after-restarts-silent-loss.md)
- [Confirmed messages are unreadable when a stream closes before an issuer has its new service key](bugs/closed-after-service-key-change-loses-messages.md)
- [The publisher of a closed stream takes over a new stream of that name](bugs/closed-publisher-takes-reused-name.md)
- [A ledger outage is unpaid if the stream closes just after it](bugs/closed-stream-outage-unpaid.md)
- [A relay that died in a ledger outage delays the refund of a stream that is closed later](bugs/closed-stream-refund-waits-for-dead-relay.md)
- [A leaving relay could never withdraw if its streams closed after a verdict of downtime](bugs/closed-stream-renews-notice-for-ever.md)
- [A closed stream ends early, without confirmed messages or a gap](bugs/closed-stream-silent-loss.md)
- [A closed stream ends without its last confirmed messages, and without a gap](bugs/closed-stream-silent-tail.md)
- [Closing a stream voids the receipts of its last epoch, so a dropper keeps that pay](bugs/closed-stream-voids-receipts.md)
- [A subscription to a closed stream does not end while the ledger is down](bugs/closed-stream-waits-for-ledger.md)
- [A closure just before a ledger outage ends with a possible gap](bugs/closure-before-ledger-outage-gives-gap.md)
- [A second run stays hidden after the partition if the stream was closed during it](bugs/closure-hides-second-run.md)
- [Two subscriptions of an account share a primary after one has restarted](bugs/concurrent-subscriptions-share-primary.md)
- [A restarted daemon with an old `members` setting never reaches the ledger](bugs/configured-members-hide-cached-ones.md)
- [A publisher never confirms again after a partition, although all relays have acknowledged](bugs/confirmation-stuck-after-partition.md)
- [A crashed daemon exits with 2, which the systemd units never restart](bugs/crash-exits-with-2.md)
- [A crashed sentinel switches off the peer audit too](bugs/crashed-sentinel-stops-peer-audit.md)
- [A token with a critical header extension is admitted](bugs/critical-header-is-ignored.md)
- [Importing the names that `stream list --csv` printed funds streams twice](bugs/csv-round-trip-funds-twice.md)
- [A currency before a number hides a misspelled title from an import](bugs/currency-hides-misspelled-title.md)
- [A relay that missed a run makes `--latest` start with an outdated message](bugs/cut-off-relay-gives-outdated-latest.md)
- [`ledger repair` cannot read past a damaged block of a backup](bugs/damaged-backup-stops-repair.md)
- [One damaged record keeps an upgraded node from starting](bugs/damaged-record-stops-upgraded-node.md)
- [The dashboard misreads two filters, a search and a sort order](bugs/dashboard-filters-misread.md)
- [An unvisited dashboard never learns a change of members](bugs/dashboard-misses-members.md)
- [A dead holder and an absent replacement keep later members out of the beacon](bugs/dead-holder-delays-key-generation.md)
- [While a stream's home issuer is down, the books count none of its subscribers or deliveries](bugs/dead-home-issuer-unconfirms-audience.md)
- [A relay that died in maintenance could not leave, and maintenance held pay without limit](bugs/dead-relay-cannot-leave.md)
- [A dead relay was paid in full while the ledger elected leaders](bugs/dead-relay-paid-during-elections.md)
- [Long-dead relays blocked every ejection for downtime](bugs/dead-relays-excuse-for-ever.md)
- [Dead stake excuses for ever a relay whose downtime began within three epochs of its loss](bugs/dead-stake-excuses-unreachable-relay.md)
- [A stream's only WebSocket relay serves nobody and is paid in full](bugs/dead-websocket-endpoint-is-paid.md)
- [A presence report that waits through a partition pays a stopped relay](bugs/delayed-report-pays-stopped-relay.md)
- [`subscribe` retries for ever when its token file is deleted](bugs/deleted-token-file-never-denied.md)
- [A silent relay stays when a watched stream loses its last subscriber](bugs/departed-subscriber-voids-silence-watch.md)
- [Idle anonymous connections stop a ledger node that has 1,024 descriptors](bugs/descriptor-limit-stops-ledger.md)
- [A relay does not confirm a new run after its disk has recovered](bugs/disk-stall-withholds-confirmation.md)
- [Subscribers that a vacancy has moved to full relays never return, and burn their pay in every later epoch](bugs/displaced-subscribers-never-return.md)
- [Drawn receipts claim a longer outage than any of them states](bugs/drawn-receipts-exceed-outage.md)
- [Under rules 1, a dry run passes for a closed name that the import rejects](bugs/dry-run-ignores-rules-1.md)
- [An earlier publisher's minority run stops the standby that a majority confirms](bugs/earlier-minority-run-supersedes-standby.md)
- [One pause of a relay slows its subscribers' later failover](bugs/earlier-pause-delays-failover.md)
- [A publisher that started earlier stops its standby when a partition ends](bugs/earlier-publisher-supersedes-standby.md)
- [A publisher with over 1 MiB of an earlier run confirms nothing after its relays restart](bugs/earlier-run-fills-send-window.md)
- [Accounts with a higher limit that subscribe early in an epoch lower its claims, so a dropper keeps most of that epoch's pay](bugs/early-lowered-weight-pays-dropper.md)
- [Stake could be withdrawn after little more than three epochs](bugs/early-withdrawal.md)
- [`relay earnings` gave no reason when a stream's deposit was empty](bugs/earnings-hide-empty-deposit.md)
- [`relay earnings --owner` ignores `--relay-id`](bugs/earnings-ignore-relay-id.md)
- [`relay earnings` omits the seat fees that a withdrawn relay receives](bugs/earnings-omit-fees-after-withdrawal.md)
- [`relay earnings` gives no reason for an epoch that ends in a relay's silence](bugs/earnings-omit-undecided-time.md)
- [`subscribe` renews with no token while its token file is rewritten](bugs/emptied-token-file-replaces-token.md)
- [An issuer without `token_audience` admits a token for another audience](bugs/empty-audience-accepted.md)
- [An empty path setting means the working directory](bugs/empty-path-selects-working-directory.md)
- [A payment that is repeated with an empty `--request-key` is applied twice](bugs/empty-request-key-pays-twice.md)
- [An epoch's end makes the rest of a late round unobserved](bugs/epoch-end-makes-late-round-unobserved.md)
- [`epoch wait` returns at once for the largest count](bugs/epoch-wait-count-overflows.md)
- [Two publishers in a partition use the same sequence numbers, and a subscriber misses confirmed messages with no gap for them](bugs/equal-generations-hide-confirmed-run.md)
- [`WatchEvents` never learns a change of members, and then hangs silently](bugs/event-watch-misses-members.md)
- [After a long time without their issuer, subscribers burn the pay of a relay that loses 0.5%](bugs/expired-leases-burn-allowed-loss.md)
- [`case explain` ignores a wrong checkpoint without `--export`](bugs/explain-ignores-checkpoint.md)
- [A periodic `publish` command overstates its rate, and a dropper keeps all of its pay](bugs/extrapolated-rate-shields-dropper.md)
- [A refusing relay keeps most of its pay if a few lookups of its name fail](bugs/failed-lookups-shield-dropper.md)
- [A sponsor's false record takes half of the stake of a relay that delivers over 99%](bugs/false-record-slashes-allowed-loss.md)
- [A leader whose clock is ahead seals too few rounds](bugs/fast-leader-lengthens-rounds.md)
- [Peers never flag a dropper of a stream with 1,000 messages/s](bugs/fast-stream-escapes-peer-audit.md)
- [With few subscribers a 20% dropper is hardly sampled](bugs/few-subscribers-dropper-unsampled.md)
- [A sorted list repeats a stream that leaves its filter for one page](bugs/filtered-list-repeats-stream.md)
- [With a deadline of 500 ms or less, a publisher's first burst can cost a relay some pay](bugs/first-burst-costs-pay.md)
- [With the first nameserver down, a command never reaches the ledger](bugs/first-nameserver-down.md)
- [A subscription with no message yet loses a whole confirmed run without a gap](bugs/first-run-silent-loss.md)
- [A flagger lost money although a sentinel also accused](bugs/flagger-pays-despite-sentinel.md)
- [A relay's gap at another publisher's message blocks every later confirmation](bugs/foreign-gap-blocks-confirmation.md)
- [Returning to an earlier publisher key gave a false rewind and duplicates](bugs/former-publisher-key-rewinds.md)
- [Three of seven ledger nodes on old disks acknowledge a transfer that is then lost](bugs/founders-on-old-disks.md)
- [A relay that freezes in a short pause of a busy stream stalls its subscribers for half a minute](bugs/freeze-after-burst-stalls.md)
- [A full disk during an archive rebuild hangs the node, which still says `ready`](bugs/full-disk-hangs-rebuild.md)
- [Relays with a full history never slow the publisher, so a slow reader loses messages](bugs/full-history-disables-backpressure.md)
- [A route change among full relays exceeds one relay's capacity while the others have room](bugs/full-relays-overfill-small-relay.md)
- [After a genesis from the future, a statement prints a period that excludes its movements](bugs/future-genesis-misdates-statement.md)
- [A clean publisher restart repeats the gap of an earlier crash](bugs/gap-after-clean-close-of-idle-run.md)
- [After a move during a partition, a gap begins above confirmed messages](bugs/gap-begins-above-confirmed-message.md)
- [`subscribe` does not exit with 1 after a gap](bugs/gap-exit-code.md)
- [With unreachable relays, a gap stalls a subscriber for over a minute](bugs/gap-report-stall.md)
- [One wrong clock at `genesis create` stopped the new ledger](bugs/genesis-clock-stops-ledger.md)
- [Grouped digits hide a misspelled title from an import](bugs/grouped-digits-hide-misspelled-title.md)
- [A reboot during a ledger outage costs a relay more than its downtime](bugs/half-open-link-is-unpaid.md)
- [A subscription that awaits a payload key never ends when its stream closes](bugs/hang-at-close-awaiting-key.md)
- [A reproduction that crashes counts as showing its bug](bugs/harness-failure-counts-as-bug.md)
- [A verdict suspends a relay after its partition has ended](bugs/healed-relay-is-suspended.md)
- [Held pay was released between a supported case and its successor](bugs/held-pay-released-in-case.md)
- [A provider key with a hexadecimal `x5t` verifies no token](bugs/hexadecimal-thumbprint-drops-key.md)
- [A hidden tab takes up to a minute to leave a frozen primary](bugs/hidden-tab-delays-failover.md)
- [Relays retain only 8 MiB of a stream, whatever `history_mib` is](bugs/history-capped-below-documented-size.md)
- [A relay whose streams are all idle stays paid while it serves nobody](bugs/idle-relay-is-never-accused.md)
- [A relay that leaves an idle stream just after a ledger outage loses the outage's last part](bugs/idle-stream-loses-outage-pay.md)
- [`stream import` funds a second stream when a name's space becomes a no-break space](bugs/import-duplicates-name-with-no-break-space.md)
- [`stream import` funds a second stream when an existing name ends with a space](bugs/import-duplicates-padded-name.md)
- [An import's check and cost leave out the fee for stream IDs](bugs/import-misses-registration-fee.md)
- [Under rules 1, a declared rate passes the dry run and stops the import part-way](bugs/import-misses-rules-1-column.md)
- [An import with a bad row passes its dry run, spends money and exits with 3](bugs/import-partial-on-foreign-publisher.md)
- [`stream import` funds two rows that differ only in the kind of space](bugs/import-rows-differ-in-space.md)
- [An import reads an unquoted `1,50,000` as 1](bugs/import-splits-irregular-digit-groups.md)
- [A relay that knows of a move confirms a second run on the previous route](bugs/informed-relay-confirms-outdated-route.md)
- [After `ledger init` as root, the node cannot open its directory](bugs/init-as-root-locks-out-the-node.md)
- [Ctrl-C makes `ledger restore` fork a running ledger](bugs/interrupt-skips-restore-guard.md)
- [Three commands mishandle an invalid argument](bugs/invalid-arguments-pass.md)
- [An honest IPv6 relay is ejected when auditors set `audit_source_ip`](bugs/ipv6-relay-ejected.md)
- [A page with an embedder policy waits 5 s for a frozen relay behind a shared proxy](bugs/isolated-page-waits-for-frozen-relay.md)
- [A publisher that started without the ledger stops its standby when the partition ends](bugs/isolated-publisher-supersedes-standby.md)
- [An issuer's crash loses its receipts, so a dropper is paid](bugs/issuer-crash-pays-dropper.md)
- [`subscribe NAME` cannot start while one of two issuers is down](bugs/issuer-failover-at-start.md)
- [One sponsor's legal issuer list cuts its relays off from every ledger update](bugs/issuer-list-blinds-relays.md)
- [After an issuer's restart a dropper keeps most of its pay for two epochs, if most accounts are free](bugs/issuer-restart-dilutes-receipts.md)
- [One issuer that is cut off from the ledger makes its share of the jurors abstain, so cases expire](bugs/issuer-without-ledger-blocks-jurors.md)
- [An issuer that is cut off from the ledger keeps taking receipts until they expire, so a dropper is paid](bugs/issuer-without-ledger-keeps-receipts.md)
- [A repeated `relay join` bonded a second stake to a replaced key](bugs/join-repeat-bonds-twice.md)
- [Jurors vote on a sponsor's record without sampling the accused](bugs/juror-votes-without-sample.md)
- [Jurors abstain with a part of their budget unspent, and a dropper outlasts three epochs](bugs/jurors-abstain-with-unspent-budget.md)
- [A hanging login provider blocks the sponsor daemon's start for 60 s](bugs/jwks-blocks-start.md)
- [An issuer that starts before the login provider refuses valid tokens for 5 minutes](bugs/jwks-late-start.md)
- [One token with an unknown `kid` locks out the login provider's next key](bugs/jwks-lockout.md)
- [An expired token of a retired JWKS key is never denied](bugs/jwks-never-denied.md)
- [After a key rotation, tokens without `kid` are denied and the removed key still admits](bugs/jwks-no-kid.md)
- [One unrelated key in the JWKS makes the issuer reject all keys](bugs/jwks-one-key-rejects-all.md)
- [The JWKS fetch follows a redirect to plain HTTP](bugs/jwks-redirect-to-http.md)
- [A new key is not learned from a login provider that takes over 5 s](bugs/jwks-slow-provider.md)
- [A JWKS response has no size limit](bugs/jwks-unbounded-response.md)
- [A slow reader loses its backlog when a key is replaced](bugs/key-change-drops-backlog.md)
- [A key change loses the backlog that a backup sends over a slow link](bugs/key-change-drops-backup-backlog.md)
- [A key change loses the batches in a slow reader's socket buffers](bugs/key-change-drops-batches-in-flight.md)
- [A key change closes the feed of a relay that has left, and loses its backlog](bugs/key-change-drops-departed-feed.md)
- [A key change loses the later runs in the backlog of a relay that has left](bugs/key-change-drops-later-run.md)
- [A large page or a backup never completes on a slow link](bugs/large-responses-fail-on-slow-link.md)
- [`case show` gives an epoch's whole downtime deduction to its last case](bugs/last-case-bears-all-downtime.md)
- [Receipts claim more than the downtime in an outage's last epoch](bugs/last-epoch-of-outage-is-overclaimed.md)
- [A subscriber on a slow link discards its backlog while its primary is unreachable](bugs/late-backup-drops-backlog.md)
- [An issuer that is down for half an epoch loses the receipts of the other issuers' accounts](bugs/late-issuer-loses-claims.md)
- [A late report of service was paid beyond the reach of receipts](bugs/late-report-escapes-receipts.md)
- [A short ledger pause lets a dead relay be paid for most of two graces](bugs/late-round-pays-dead-relay.md)
- [A publisher above its declared rate gets a relay ejected for lateness](bugs/lateness-above-declared-rate-ejects.md)
- [`--latest` prints nothing when its primary has restarted](bugs/latest-misses-retained-message.md)
- [`relay leave` printed a `withdrawable_epoch` that was one too early](bugs/leave-prints-early-epoch.md)
- [A ledger outage dismisses the case against a dropper, and the honest flagger loses its deposit](bugs/ledger-outage-acquits-dropper.md)
- [An honest relay is ejected for the time in which the ledger was down](bugs/ledger-outage-joins-relay-outages.md)
- [After a ledger outage, a dropper keeps its whole pay for the epoch before it](bugs/ledger-outage-voids-previous-claims.md)
- [The history checker excused most gaps at clean restarts, and lost last lines](bugs/lenient-delivery-checks.md)
- [The simulator excused droppers that stayed or kept unearned pay](bugs/lenient-dropper-judge.md)
- [The simulator excused deductions from honest relays, and a test discarded P4](bugs/lenient-honest-pay-judge.md)
- [The history checker judged pay only over whole epochs and whole runs](bugs/lenient-pay-checks.md)
- [The history checker's workload avoided three hard moments](bugs/lenient-robustness-workload.md)
- [The trials had rows without a target, and omitted the cartel's tactics](bugs/lenient-trial-targets.md)
- [With a live backup, a subscriber has one feed for as long as its primary is down](bugs/live-backup-keeps-one-feed.md)
- [Other subscribers' live backups leave no room for a failover](bugs/live-backups-block-failover.md)
- [A pause of four epochs, or a lost machine, ejected an honest relay](bugs/long-pause-ejects.md)
- [With rounds longer than the grace, a relay lost pay for time before its outage](bugs/long-rounds-unpay-served-time.md)
- [Long samples of a bursty stream empty the sentinel's budget](bugs/long-samples-empty-the-budget.md)
- [A sorted list of over 500 streams can omit one](bugs/long-sorted-list-omits-stream.md)
- [A relay that stops just after a ledger fault is unpaid from before its stop](bugs/lost-keepalives-lengthen-unpaid-time.md)
- [The tests of relays that lie were deleted](bugs/lost-lying-relay-tests.md)
- [Accounts with a higher limit that subscribe late in an epoch void its receipts, so a dropper is paid](bugs/lowered-billed-weight-pays-dropper.md)
- [A relay that leaves a stream just after a ledger outage loses the outage's last part](bugs/maintenance-after-outage-loses-pay.md)
- [A suspended relay lifted its own suspension](bugs/maintenance-lifts-suspension.md)
- [A maintenance during an issuer's outage burns pay for time that is already unpaid](bugs/maintenance-without-issuer-burns-pay.md)
- [A majority that started with clocks ahead settled future epochs and stopped the ledger](bugs/majority-clock-settles-future.md)
- [A ledger member could be replaced by one with the same node key](bugs/member-replaced-under-its-own-key.md)
- [A minority run stops a later publisher that reaches every relay](bugs/minority-run-outbids-standby.md)
- [A subscriber that starts beside a minority's standby misses confirmed messages without a gap](bugs/minority-standby-silent-loss.md)
- [A move that the issuer misses just before a closure gives a needless possible gap](bugs/missed-move-before-closure-gives-gap.md)
- [Relays that miss a lower relay count prove a wrong end](bugs/missed-shrink-proves-wrong-end.md)
- [A sponsor's failed resolver excuses every relay's downtime](bugs/missing-routes-fake-shared-outage.md)
- [A move reports a gap on an idle stream whose publisher has a burst on another](bugs/move-beside-burst-gives-gap.md)
- [A move during a burst reports a gap although every relay is healthy](bugs/move-during-burst-gives-gap.md)
- [A move while the publisher is cut off fails every later flush](bugs/move-during-cut-fails-flush.md)
- [A relay that joins during a partition confirms a superseded run](bugs/move-during-partition-revives-run.md)
- [Subscribers that move between running issuers count twice, so a dropper keeps more pay](bugs/moved-subscribers-dilute-receipts.md)
- [`stream import` reports an outage when the ledger is of the second release](bugs/new-call-reports-outage.md)
- [A replaced token with another `sub` stalls the subscription](bugs/new-subject-stalls.md)
- [A new subscriber gets messages from before its start as if they were new](bugs/new-subscriber-replays-old-messages.md)
- [`GetNodeStatus` of a closed client does not return `ErrClosed`](bugs/node-status-after-close.md)
- [A column of notes absorbs the thousands of an unquoted amount](bugs/notes-column-absorbs-digit-group.md)
- [A relay that starts from an old disk image vouches for an earlier end](bugs/old-disk-image-hides-run.md)
- [After many relays return on old disks, a publisher causes a possible gap every 10 s](bugs/old-disks-repeat-possible-gap.md)
- [A wiped node of the second release stopped after it loaded an upgraded peer's snapshot](bugs/old-node-diverges-after-snapshot.md)
- [A rollback after `activate-rules` undid it silently, and then stopped the ledger](bugs/old-release-reruns-activated-log.md)
- [A subscriber's old loss report suppresses its new ones](bugs/old-reports-mute-subscribers.md)
- [One billed subscriber switches off the audit of a free stream](bugs/one-billed-subscriber-stops-audit.md)
- [One issuer without a closed stream's last route ends the exchange](bugs/one-issuer-ends-closure.md)
- [A group of one stream hides every later subtotal and the grand total](bugs/one-row-section-hides-sums.md)
- [Streams stall on the minority side of a one-way partition that still delivers the ledger's watch](bugs/one-way-partition-stalls-minority.md)
- [Subscribers of another issuer than the stream's home are not counted, and withhold no pay](bugs/other-issuers-subscribers-uncounted.md)
- [A message is confirmed by a relay that has another run's message under its sequence number](bugs/other-runs-message-counts-as-confirmation.md)
- [The last rate of another sponsor's finished publisher shields a dropper](bugs/other-sponsors-stale-rate-shields-dropper.md)
- [After one overload, other streams' live backups leave no bandwidth for a failover](bugs/other-streams-live-backups-block-failover.md)
- [A relay's outage is paid up to the end of the epoch in which it began](bugs/outage-across-epoch-end-is-paid.md)
- [A ledger outage across an epoch's end delayed updates by a whole epoch](bugs/outage-delays-pay-update.md)
- [Service during a ledger outage was charged at the next epoch's price](bugs/outage-service-repriced.md)
- [Service during a ledger outage was unpaid if the position ended before the report](bugs/outage-service-unpaid-after-position-ends.md)
- [An outage that is shorter than the grace is often unpaid](bugs/outage-within-grace-is-unpaid.md)
- [A heartbeat on an outdated route lets relays prove a wrong end](bugs/outdated-heartbeat-proves-wrong-end.md)
- [A subscription whose grant has a replaced publisher key starts at the oldest message](bugs/outdated-key-starts-at-oldest-message.md)
- [After a move, a relay's outdated proof confirms a message that only one relay has](bugs/outdated-proof-confirms-message-on-minority.md)
- [A majority that has not learned of a move lets two runs be confirmed](bugs/outdated-route-confirms-second-run.md)
- [A relay that was rolled back and upgraded again vouches for an earlier end](bugs/outdated-run-file-hides-run.md)
- [Two audiences that overlap between an issuer's ticks can each claim a relay's outage](bugs/overlapping-audiences-double-outage.md)
- [A query over 16 KiB is reported as a ledger outage](bugs/oversized-query-reports-outage.md)
- [A page with many streams can stall when a second relay behind its proxy fails](bugs/page-starves-after-second-relay-fails.md)
- [A page that pins the URL's key trusts every replaced service key](bugs/page-trusts-replaced-service-key.md)
- [A page with many streams stalls for most of a minute after its network returns](bugs/page-with-many-streams-reconnects-slowly.md)
- [Pages stay with an issuer that is cut off from the ledger, so their receipts expire](bugs/pages-stay-with-issuer-without-ledger.md)
- [A partition from some publishers gets an honest relay ejected](bugs/partition-convicts-honest-relay.md)
- [A partition stalls subscribers for over 20 s beside healthy relays](bugs/partition-stalls-subscribers.md)
- [When some subscribers return to their issuer after a long partition, a relay's allowed loss counts twice](bugs/partly-expired-leases-double-loss.md)
- [A statement of a past period changes through a later transfer](bugs/past-statement-changes.md)
- [Paused nodes of a minority make `export`, `ledger backup` and `admin launch` fail](bugs/paused-minority-fails-export-and-launch.md)
- [`ledger status` reports an outage beside one paused node](bugs/paused-node-fails-ledger-status.md)
- [A paused ledger node reported keepalives of relays that had since died](bugs/paused-node-reports-stale-keepalives.md)
- [A publisher's pause during a ledger outage pays a relay that was down](bugs/paused-publisher-pays-dead-relay.md)
- [A stopping ledger node races with a change of its peers](bugs/peer-added-during-close.md)
- [A refusing relay keeps its streams if the lookups of its name fail for one second in five](bugs/periodic-failed-lookups-shield-dropper.md)
- [A statement prints another period than it covers](bugs/printed-period-counts-twice.md)
- [Peers with an audit proxy never flag an unreachable relay that has a host name](bugs/proxied-peers-ignore-unreachable-relay.md)
- [One proxy's 403 page stops a browser's failover, and is reported as a refused token](bugs/proxy-403-stops-failover.md)
- [A failure of the auditor's proxy counts against a relay](bugs/proxy-without-dns-burns-pay.md)
- [A burst on a publisher's slow uplink burns the pay of a relay that carries two of its streams](bugs/publisher-burst-convicts-shared-relay.md)
- [A restart during a ledger outage costs a relay about two seconds more than its downtime](bugs/publisher-redial-is-unpaid.md)
- [A publisher's restart makes a relay pay for loss within its 1%](bugs/publisher-restart-burns-allowed-loss.md)
- [`relay quality --all` ignores `--relay-id`](bugs/quality-ignores-relay-id.md)
- [`relay quality --all` lists epoch 1 for a period before the launch](bugs/quality-lists-epoch-outside-period.md)
- [A hanging relay's loss is not claimed beyond 16 subscriptions of one client](bugs/queued-dials-hide-hanging-relay.md)
- [A relay that forwards nothing on quiet streams stays and is paid](bugs/quiet-relay-forwards-nothing.md)
- [A publisher's quiet streams hold its busy stream far below the declared rate](bugs/quiet-streams-throttle-busy-stream.md)
- [A relay that learns of a publisher's next run too early never confirms again](bugs/raised-run-deadlocks-publisher.md)
- [After a stream's rate rises, the sentinel stops sampling its dropper](bugs/rate-rise-stops-sentinel-samples.md)
- [A relay with a read-only disk confirms runs that its run file denies](bugs/read-only-disk-keeps-run-file.md)
- [A salvage without write access does not keep a node out](bugs/read-only-salvage-drops-lock.md)
- [Receipts burn an honest relay's pay for time after its position moved](bugs/receipts-outlast-position.md)
- [Sixteen reconnections erase a relay's earlier service in a ledger outage](bugs/reconnections-erase-service.md)
- [A receipt counts the time until the subscriber's next dial as the relay's outage](bugs/redial-delay-counts-as-outage.md)
- [A second reduction of stake postponed the first](bugs/reduction-restarts-unbonding.md)
- [A closed stream's last route loses its earlier publisher keys at the refund](bugs/refund-drops-earlier-keys.md)
- [A relay that has left and restarted hides a takeover](bugs/refusal-without-proof-hides-takeover.md)
- [`admin activate-rules` reports a rejection, and the rules are activated](bugs/refused-activation-is-applied.md)
- [A relay that joins again after a restore never votes](bugs/rejoined-relay-never-votes.md)
- [A slow reader loses its backlog when its stream gets more relays](bugs/relay-count-change-drops-backlog.md)
- [A new relay count voids most receipts until the subscribers renew, so a dropper keeps its pay](bugs/relay-count-change-voids-receipts.md)
- [A new relay count after an issuer's restart erases the audience, so a dropper goes unaudited](bugs/relay-count-erases-inherited-audience.md)
- [`relay join` accepted the address 0.0.0.0](bugs/relay-joins-with-wildcard-address.md)
- [Three tests of the relay time out on a machine that is short of CPU](bugs/relay-tests-require-throughput.md)
- [A running relay lost pay while a ledger node had a clone](bugs/relay-unpaid-while-node-is-cloned.md)
- [Removing an issuer erases its audience, and a relay that loses 0.5% then loses up to half of its pay](bugs/removed-issuer-burns-allowed-loss.md)
- [`ledger repair` empties the node and reports success](bugs/repair-discards-log.md)
- [A repeated `stream close` of a decomposed name closes another stream](bugs/repeated-close-takes-normalized-name.md)
- [A sentinel burns an honest relay's pay if its proxy takes 2 s to report a missing route](bugs/repeated-dial-hides-missing-route.md)
- [A receipt whose answer is lost counts at two issuers](bugs/repeated-receipt-counts-twice.md)
- [After a repeated registration, a new URL refuses an issuer with the current key](bugs/repeated-registration-distrusts-issuer.md)
- [`relay replace-key` finds no relay if the configured node key is the new one](bugs/replace-key-looks-up-new-key.md)
- [A relay never fills a gap with batches of the replaced publisher key](bugs/replaced-key-gap-stays-open.md)
- [A ledger outage is unpaid if the publisher key is replaced just after it](bugs/replaced-publisher-outage-unpaid.md)
- [Retained messages are unreadable once every holder of a replaced secret is gone](bugs/replaced-secret-lost-everywhere.md)
- [A silent issuer ends a subscription whose token was replaced in time](bugs/replaced-token-ends-subscription.md)
- [A restarted relay counts replayed history as its rate, and closes subscriptions](bugs/replayed-history-sheds-subscribers.md)
- [While restarted relays receive the publisher's history, `--latest` starts with an outdated message](bugs/replaying-majority-gives-outdated-latest.md)
- [A retry that follows the command's own advice pays twice](bugs/request-key-retry-pays-twice.md)
- [One request ID moved money twice](bugs/resent-transfer-applies-twice.md)
- [One TCP reset costs a slow reader its backlog](bugs/reset-drops-backlog.md)
- [One TCP reset costs a slow reader the backlog of a relay that has left](bugs/reset-drops-departed-backlog.md)
- [A publisher's restart soon after a burst makes a relay pay for loss within its 1%](bugs/restart-after-burst-burns-allowed-loss.md)
- [A relay that has restarted no longer announces a second run](bugs/restart-hides-second-run.md)
- [A restart during maintenance lifted a suspension](bugs/restart-lifts-suspension.md)
- [The test of jurors' restarts forbade an honest second flag](bugs/restart-test-forbids-second-flag.md)
- [After one relay's restart, `--latest` starts with an outdated message](bugs/restarted-relay-gives-outdated-latest.md)
- [The guide's restore as root still locks out the service user](bugs/restore-as-root-locks-out-the-node.md)
- [One wrong clock makes `ledger restore` select an abandoned lineage](bugs/restore-clock-outranks-later-lineage.md)
- [A restore with `--lost-members` during a key change stops the beacon for good](bugs/restore-during-key-change-stalls.md)
- [After a restore, a publisher confirms the backup's message rate as current](bugs/restore-keeps-outdated-rate.md)
- [A restore on a node that joined after the backup succeeds, and no ledger starts](bugs/restore-on-newer-member-hangs.md)
- [A restore pays a relay for the start of a stop that the lost history had recorded](bugs/restore-pays-acknowledged-stop.md)
- [A repeated `ledger init` outranks the whole ledger in `restore` and `ledger status`](bugs/restore-selects-empty-lineage.md)
- [`ledger restore` prefers directories marked `forked` to an intact majority](bugs/restore-selects-fork.md)
- [`ledger restore` prefers rolled-back directories to a newer backup](bugs/restore-selects-rollback.md)
- [A restore makes a voter of a member that never started](bugs/restore-waits-for-unstarted-member.md)
- [The warning of a restore or fork is plain text in a JSON log](bugs/restore-warning-ignores-log-format.md)
- [After a restore on new addresses, clients replace `members` with the dead addresses](bugs/restored-addresses-forgotten.md)
- [A restricted sponsor's sentinel address halved the juries' budget](bugs/restricted-sentinel-cuts-budget.md)
- [A consumer that resumes after a revoked run gets no message and no gap](bugs/resume-after-revoked-run-skips-messages.md)
- [A consumer that resumes at a restarted relay gets no gap for a hidden run](bugs/resume-at-restarted-relay-hides-run.md)
- [A resumed subscription misses a hidden run if each side of a partition has a takeover](bugs/resume-skips-continued-run.md)
- [A resumed devnet says that it is ready, and refuses every subscription](bugs/resumed-devnet-delivers-nothing.md)
- [A resumed leader dates a seal inside the outage](bugs/resumed-leader-seals-inside-outage.md)
- [A replaced publisher that resumes takes the newer streams from its standby](bugs/resumed-publisher-takes-new-stream.md)
- [`--after` on a quiet stream stalls, and reports messages that it cannot decrypt](bugs/retained-batch-without-payload-key.md)
- [A repeated request could stop the ledger for good](bugs/retry-bricks-ledger.md)
- [A backup taken after a repeated request restored to a history that never verified](bugs/retry-corrupts-backup.md)
- [After a repeated request, every statement of the account was wrong](bugs/retry-falsifies-past-statement.md)
- [A relay that returns as the ledger loses its majority can be unpaid for that round](bugs/return-before-late-round-is-unpaid.md)
- [A relay that returns during a late round is paid from that round's start](bugs/return-in-late-round-is-backdated.md)
- [Relays that return from maintenance make `--latest` start with an outdated message](bugs/returned-majority-gives-outdated-latest.md)
- [A verdict suspended a relay long after its return](bugs/returned-relay-is-suspended.md)
- [The history checker's partitions missed a node, and its clone of a new member could not start](bugs/reused-process-id-defeats-partition.md)
- [A node that returns to the second release exits if its last snapshot came from a peer](bugs/rollback-opens-transferred-snapshot.md)
- [A rolling restart passes a wrong step of all clocks on to the ledger](bugs/rolling-restart-follows-wrong-clocks.md)
- [A change of the route gives a small relay more subscribers than its capacity, and burns its pay](bugs/route-change-overfills-small-relay.md)
- [A clean restart of the publisher just after a relay's restart reports a possible gap](bugs/run-end-from-peer-leaves-no-witness.md)
- [A list by runway omits unchanged streams after a top-up](bugs/runway-page-skips-streams.md)
- [After `ledger salvage` as root, a node whose lock file was missing cannot start](bugs/salvage-as-root-locks-out-the-node.md)
- [`ledger salvage` refuses a directory that holds every record, and its advice loses them](bugs/salvage-ignores-records-in-snapshot.md)
- [`ledger salvage` fails on a full disk if the lock file is missing](bugs/salvage-needs-space-for-lock-file.md)
- [`ledger salvage` fails on a full disk, and modifies the only copy](bugs/salvage-needs-writable-disk.md)
- [`ledger salvage` fails on a write-protected directory](bugs/salvage-needs-write-permission.md)
- [A subscriber gets the same possible gap several times](bugs/same-gap-reported-twice.md)
- [A scrub stops at a record that no peer holds, and repairs nothing after it](bugs/scrub-stops-at-shared-damage.md)
- [A subscriber never tries the second address of the issuers' host name](bugs/second-address-never-tried.md)
- [A second issuer halves the audience that a stream admits](bugs/second-issuer-halves-audience.md)
- [A second optional column hides a number that an unquoted comma splits](bugs/second-optional-column-hides-split-number.md)
- [A relay that restarts twice around a late round is unpaid for the time between](bugs/second-restart-forgets-return.md)
- [A second restart during a ledger outage gets a relay paid for its downtime before the outage](bugs/second-restart-hides-first-stop.md)
- [A relay that restarts twice in a late round is unpaid for longer than it was down](bugs/second-restart-postpones-return.md)
- [A dropper that starts during a sentinel's restart goes unaudited](bugs/sentinel-restart-loses-dropper.md)
- [A sentinel whose index is outdated stands by for itself](bugs/sentinel-stands-by-for-itself.md)
- [A sentinel whose resolver is down burns all pay of a relay that has a host name](bugs/sentinel-without-dns-burns-pay.md)
- [A sentinel whose proxy is down stops the whole audit, its standby's and the peers' too](bugs/sentinel-without-proxy-stops-audit.md)
- [A service key that follows a closure withholds the stream's last keys](bugs/service-key-after-closure-loses-messages.md)
- [Confirmed messages are unreadable after a service key change on an empty issuer](bugs/service-key-empty-issuer.md)
- [An issuer takes a move of a closed stream for a change of its service key](bugs/service-key-mistaken-for-move.md)
- [One relay's many periods of service use up the publisher's free fee units, and the others go unpaid](bugs/service-reports-exceed-free-fees.md)
- [A shared outage stops the sentinel's samples of the relays that still run](bugs/shared-outage-stops-sentinel.md)
- [One frozen relay blocks a page's connections to all relays behind the same proxy](bugs/shared-proxy-blocks-page.md)
- [A publisher's slow uplink burns the pay of the relay that carries most of its streams](bugs/shared-uplink-burns-relay-pay.md)
- [A stream that was shed once cannot regain its bandwidth from another stream](bugs/shed-stream-never-regains-bandwidth.md)
- [With epochs of 5 s, juries acquitted a dead relay](bugs/short-epoch-acquits-dead-relay.md)
- [Short `publish` commands get a relay ejected that loses under 1%](bugs/short-publish-runs-convict-honest-relay.md)
- [A stream that short `publish` commands feed is never audited](bugs/short-publish-runs-report-no-rate.md)
- [A relay that a periodic `publish` command cannot reach loses over half of its pay](bugs/short-runs-convict-following-relay.md)
- [With short epochs and no sentinel, a relay that answers no connection is paid in full](bugs/short-screening-misses-dial-timeouts.md)
- [An epoch's `total_shortfall` wraps around](bugs/shortfall-total-wraps.md)
- [Without a sentinel, a relay that forwards nothing outlasts three epochs in a small network](bugs/silence-without-sentinel-stays.md)
- [A stop is sometimes paid wrongly while one ledger node's API drops packets](bugs/silent-api-misdates-stops.md)
- [With short epochs, one silent issuer makes every jury on a record expire](bugs/silent-issuer-expires-short-juries.md)
- [Three silent nodes of seven cost running relays their pay](bugs/silent-minority-costs-relay-pay.md)
- [A relay that forwards nothing waits too long for its jury in a small network](bugs/silent-relay-waits-for-jury.md)
- [Silent relays with over 15% of the stake excuse each other](bugs/silent-relays-excuse-each-other.md)
- [Silent relays exhaust the sentinel's budget, and it finds the last of them too late](bugs/silent-relays-exhaust-sentinel.md)
- [After an outage of the relays, the earlier publisher can stop its standby](bugs/simultaneous-claims-ignore-start-order.md)
- [Two publishers that start together both stop as superseded](bugs/simultaneous-publishers-both-stop.md)
- [A command that timed out undoes a later import or closure that skipped its stream](bugs/skipped-stream-supersedes-nothing.md)
- [While a slow clock stops the ledger's time, transactions are dated at the stop](bugs/slow-clock-backdates-closure.md)
- [A node with a slow clock gives a statement of a past period that later changes](bugs/slow-clock-changes-past-statement.md)
- [A slow client clock shortens the time for which a request key prevents a second payment](bugs/slow-clock-shortens-request-key.md)
- [A handshake of over 500 ms ends a juror's watch, so a silent relay stays](bugs/slow-handshake-ends-silence-watch.md)
- [On a slow path, a page aborts its own handshakes with relays behind one proxy](bugs/slow-handshakes-abort-each-other.md)
- [A relay whose link to the ledger becomes slow loses all pay](bugs/slow-ledger-link-burns-pay.md)
- [A subscriber on a slow link abandons its own backlog](bugs/slow-link-loses-backlog.md)
- [A publisher's slow uplink gets honest relays ejected](bugs/slow-publisher-ejects-relays.md)
- [A slow reader discards its own backlog when its stream moves](bugs/slow-reader-loses-backlog.md)
- [A clean publisher restart reports a gap when one relay answers after a second](bugs/slow-relay-gives-clean-restart-gap.md)
- [One relay with a slow downlink slows the publisher through a peer](bugs/slow-relay-throttles-publisher.md)
- [A relay that serves in a late round and then stops again is unpaid for longer than it was down](bugs/slow-second-restart-loses-uptime.md)
- [After a ledger outage, silent minority nodes cost running relays their pay](bugs/slow-watch-costs-pay-after-outage.md)
- [One damaged survivor silently restarts the ledger from the genesis](bugs/sole-survivor-restarts-history.md)
- [A sorted list omits an unchanged stream between pages](bugs/sorted-pages-skip-stream.md)
- [A home issuer without the ledger stalls its subscribers beside a current issuer](bugs/stale-home-issuer.md)
- [An issuer that is cut off from the ledger burns honest relays' pay](bugs/stale-issuer-burns-moved-relays.md)
- [A stale issuer ends a subscription to an open stream as "closed"](bugs/stale-issuer-ends-subscription.md)
- [A stale second issuer stops a subscription that would survive an outage of all issuers](bugs/stale-issuer-replaces-current-grant.md)
- [A stale last grant replaces the relays without telling the subscriber core](bugs/stale-last-grant-hides-relays.md)
- [A finished publisher's last rate voids the receipts against its relays](bugs/stale-rate-voids-receipts.md)
- [`publish` says that an open stream does not exist while one ledger node hangs](bugs/stale-route-cache-unknown-stream.md)
- [A relay with a stalled disk never accepts a new publisher](bugs/stalled-relay-disks-stop-stream.md)
- [A relay that forwards nothing stays and is paid if its streams declare a rate](bugs/stalled-relay-hides-behind-declared-rate.md)
- [After a sentinel failover, one quality report erases the other](bugs/standby-report-erases-failures.md)
- [A standby's report voids the report of the earlier part of a ledger outage](bugs/standby-report-voids-earlier-service.md)
- [A standby's confirmed messages vanish without a gap when its relays restart](bugs/standby-run-vanishes.md)
- [A starting issuer can miss the cached route of a stream that closed while it was down](bugs/starting-issuer-loses-cached-route.md)
- [A page that was short of CPU delivered something else before a rewind](bugs/starved-page-reports-no-rewind-first.md)
- [A statement reconciles even when a movement is missing](bugs/statement-hides-missing-movement.md)
- [`sponsor statement --stream` loses a past period once the name is reused](bugs/statement-loses-reopened-stream.md)
- [`account statement` reverses the sign of a total above 2^63](bugs/statement-total-overflows.md)
- [`ledger status` omits a replaced member that still votes](bugs/status-omits-replaced-voter.md)
- [A finished publisher's last rate shields every dropper on its relays](bugs/stopped-publisher-shields-dropper.md)
- [A second run stays hidden after the partition if the one substituted relay has stopped](bugs/stopped-relay-hides-second-run.md)
- [Every URL from `stream url` stops working when the service key is replaced](bugs/stream-url-after-key-change.md)
- [A subscription that begins just after a takeover gets a possible gap](bugs/subscription-after-takeover-gets-late-gap.md)
- [A subtotal above its section becomes a funded stream](bugs/subtotal-above-its-section.md)
- [A row of column sums becomes a funded stream](bugs/subtotal-row-becomes-stream.md)
- [After a tie or a move, a message that only a minority holds can be confirmed](bugs/takeover-confirms-message-on-minority.md)
- [A third maintenance in one epoch counts as loss in receipts](bugs/third-maintenance-burns-pay.md)
- [A ticket outlasts its token by up to 5 s](bugs/ticket-outlasts-token.md)
- [A command that timed out undoes a later one](bugs/timed-out-command-undoes-later-one.md)
- [Three paying commands print no request key when the ledger is down](bugs/timeout-prints-no-request-key.md)
- [A token that expires after a closure truncates the stream without a gap](bugs/token-expiry-truncates-closed-stream.md)
- [A retried top-up is rejected after its stream's name was reused](bugs/top-up-retry-misses-reused-name.md)
- [An import accepts a split number if another row has a trailing comma](bugs/trailing-comma-hides-split-number.md)
- [An import refuses a valid file whose rows end with a comma](bugs/trailing-commas-refuse-valid-row.md)
- [A relay answers on two connections of one ticket](bugs/two-connections-of-one-ticket.md)
- [Two service keys that are registered in one round share a serial](bugs/two-service-keys-share-serial.md)
- [A grant that never arrived makes a maintenance count as an outage](bugs/undelivered-grant-burns-pay.md)
- [The removal of a new member brings back a destroyed one](bugs/undo-brings-back-destroyed-member.md)
- [The documented undo of a replacement removes the healthy old member](bugs/undo-replace-drops-member.md)
- [A list by runway can omit or repeat a stream that crosses a page boundary](bugs/unequal-runways-cross-pages.md)
- [A stream outside any group hides every subtotal and the grand total](bugs/ungrouped-stream-hides-sums.md)
- [A slow reader discards a new publisher key's backlog while the issuer is down](bugs/unknown-key-drains-backlog.md)
- [`case list --relay` and `stream list --relay` succeed for an unknown relay](bugs/unknown-relay-filter-succeeds.md)
- [After a ledger outage, a running relay lost pay if an epoch ended before its first keepalive](bugs/unpaid-after-ledger-outage.md)
- [`unpaid_ms` omits time that is lost just before a ledger outage](bugs/unpaid-time-omits-silence-before-outage.md)
- [One unreadable block in `archive/` keeps a ledger node from ever starting](bugs/unreadable-archive-stops-node.md)
- [One unreadable block keeps a ledger node from ever starting](bugs/unreadable-block-stops-node.md)
- [`ledger repair` cannot rewrite a record in an unreadable block](bugs/unreadable-block-stops-repair.md)
- [One unreadable block makes `ledger salvage` recover nothing](bugs/unreadable-block-stops-salvage.md)
- [`ledger repair` cannot read past an unreadable block of its source](bugs/unreadable-source-stops-repair.md)
- [Without a sentinel, a relay whose name nobody resolves is paid in full](bugs/unresolvable-relay-without-sentinel-is-paid.md)
- [A relay whose WebSocket host name does not resolve is neither ejected nor suspended](bugs/unresolvable-websocket-url-stays-paid.md)
- [A relay at an address to which nobody has a route is never accused, and is paid in full](bugs/unroutable-relay-is-paid.md)
- [A relay that nobody can reach is paid without end once it gives notice](bugs/unroutable-relay-never-leaves.md)
- [In a small network an unroutable relay's first suspension lapses, and it is paid until the second](bugs/unroutable-relay-regains-streams.md)
- [A relay that never ran sat in the jury pool](bugs/unseen-relay-in-jury-pool.md)
- [A member that never starts keeps later ones out of the beacon, so a minority's crash stops it](bugs/unstarted-member-costs-fault-tolerance.md)
- [A node that cannot write its membership file stays ready, so founders on old directories still fork](bugs/unwritable-membership-file-permits-fork.md)
- [A transaction at the end of a ledger outage takes effect from its start](bugs/update-after-outage-is-backdated.md)
- [`stream update` skips a named stream that is closed, and exits with 0](bugs/update-skips-closed-stream.md)
- [Another relay's maintenance burns all pay of a relay that has no WebSocket URL](bugs/vacancy-burns-relay-without-websocket.md)
- [`verify --checkpoint` always exits with 2](bugs/verify-refuses-checkpoint.md)
- [A daemon's first view takes minutes, or does not arrive, on a slow link](bugs/view-stalls-on-slow-link.md)
- [A relay's watch never learns that its sponsor was restricted](bugs/watch-misses-restriction.md)
- [A daemon behind a slow link never gets its view of the ledger](bugs/watch-probe-starves-slow-link.md)
- [After a ledger outage, a watch no longer leaves a node whose link turns slow](bugs/watch-stays-on-slow-node.md)
- [A relay without bandwidth for one subscription of a stream serves them all](bugs/wholly-shed-stream-exceeds-bandwidth.md)
- [One wrong clock blocks transactions while one of three nodes is down](bugs/wrong-clock-blocks-transactions.md)
