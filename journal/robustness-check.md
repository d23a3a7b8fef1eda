# An independent check of the promises on real processes

## Problem
The deterministic simulation runs the ledger's cores, but not the drivers, TLS, the API, the relay daemon or the data
path, and its author knew the implementation. This check was written from the requirements, the docs, the schemas and
the public packages. The source under `internal/` was read only to plant bugs and to explain recorded failures.
[docs/robustness.md](../docs/robustness.md) lists the promises, checks and faults.

## Choices
The alternatives were compared on paper unless a figure is given.

| question | choice | rejected |
|---|---|---|
| Partitions without root | A proxy before each listener finds the dialing process by its socket's inode, and holds bytes in each direction | Closing connections tells both ends at once, which a partition does not. Source addresses are all 127.0.0.1. A scan of `/proc/net/tcp` took 0.22 s at 68,000 sockets and 0.48 s at 145,000, so the proxy asks `sock_diag` for the one socket |
| Transactions without an answer | Resend until answered; the operation spans from the first send to the first answer | Operations that stay open to the end double Porcupine's search each |
| Load during a fault | Writers and readers for each node, without failover on the first attempt | With the `client` package every writer soon leaves the minority, which is the side under test |
| "No round on a minority" | A deaf node's local progress must not pass the first linearizable read after the cut | A settling delay would depend on the machine's load |
| Juries in a small network | A second sponsor reports traffic that does not exist | The genesis refuses fewer than 90 and 600 messages a seat, and a budget over 0.65% |

## Runs
All on one shared 32-core machine at load averages of 40 to 440, with 4 networks and 10 s epochs. Every run is listed
except a first trial with 52 faults (seeds 1 and 2, no violation).

| commit | seeds | ledger faults | all faults | transactions | deliveries | time | result |
|---|---|---|---|---|---|---|---|
| 2aec745 | 101 to 104 | 206 | 499 | 60,039 | 741,913 | 278 s | No violation, but no snapshot was taken |
| 48bbb7f | 201 to 204 | 200 | 416 | 100,458 | 589,572 | 196 s | Finding 1 |
| 27dfe6f | 201 to 204 | 200 | 422 | 95,119 | 608,879 | 206 s | Finding 2 |
| a55b897 | 201 to 204 | 200 | 432 | 81,559 | 627,272 | 215 s | No violation |
| a55b897 | 301 to 304 | 204 | 437 | 89,913 | 643,438 | 216 s | No violation |
| 73abd07 | 818396332 to 818396335 | 206 | 421 | 115,895 | 606,214 | 209 s | Finding 3 |
| the fixes of findings 3 to 5 | 818396332 to 818396335 | 206 | 413 | 119,993 | 571,664 | about 200 s | No violation |
| 8e7e9d0 | 401 and 402 (2 networks) | 101 | 217 | 37,441 | 305,184 | about 210 s | No violation |
| 8e7e9d0 | 965161857 to 965161860 | 206 | 409 | 130,104 | 562,249 | not recorded | No violation |

No run lost or duplicated a transaction, settlement or message, or decided anything on a minority side. A seed does not
fix the processes' timing, so a clean repeat of a seed is weak evidence for a fix.

The first run passed too easily: a node snapshots after 64 MiB of log, so no recovery had used a snapshot. Later runs
add 60 MiB of rejected transactions, overlapping faults, shared relay outages, and old disks for relays and publishers.

## Findings
1. **A paused relay died and was ejected. The environment was at fault.** The shell that had started the run in the
   background exited during the pause. Two `sleep` processes reproduce it: the stopped one dies of SIGHUP. The checker
   now reports the signal, and no check changed.
2. **Healthy relays were unpaid after a ledger restart. Partly fixed in 2980f39.** Three relays were marked absent for
   5 to 506 ms. The presence entries showed 1 s of silence before a restart of all nodes, the reconnection, and then a
   partition, all within one grace period of 6 s. A seal that is over 2 s late now starts the count again
   (`TestSilenceIsCountedAgainAfterALedgerOutage`).
3. **The same loss after a shorter outage. Two causes removed.** On seed 818396332 a healthy relay was unpaid for 3.8 s.
   All nodes restarted, one was paused, and all restarted again, within 7 s. The second restart left only 1.8 s between
   seals, so the count went on, and no node reported the relay for 8 s. The causes come from reading the code, not from
   a replay of that run:
   - `client.KeepAlive` kept the outage's backoff of up to 2 s after the ledger was back, against 6 s of grace. The
     limit is now a quarter of the presence interval, so 600 s epochs keep their 2 s and their load
     (`TestKeepAliveBackoffStaysBelowThePresenceInterval`, which failed before).
   - A node held an acknowledged keepalive for up to an interval, and a restart lost it. A relay that is unreported for
     over two intervals is now reported within a tenth of one (`TestPresenceIsOverdueBeforeTheRelayIsAbsent`).

   A lower threshold for a late seal would only move the edge. `unpaid_time` is unchanged. The fault showed on 1 of 12
   networks, so a few clean ones are weak evidence.

   A deterministic test then showed that the fault remained. `TestRepeatedRestartsMakeNoRelayAbsent` restarts all members
   100 times, down for 0 s to two epochs and up for 0.3 or 2 s, and failed in all 8 combinations: a restart of under 2 s
   went unnoticed, and the count no longer started again after an epoch. A leader now marks its first seal, which needs no
   threshold. The limit of an epoch is measured against the median relay's last contact instead of the clock, so it applies
   only while the ledger does record keepalives. An overdue keepalive is acknowledged only after its report is applied.
   The cost: each election can delay the absence of a dead relay by one grace period, which is paid.
   `make robustness ROBUSTNESS_FLAGS="--networks 2 --faults 80"` at 34e19fc, with 5 restarts of all nodes, found no violation.
4. **A relay logged the wrong verdict. Fixed.** A watch that resumes after a case closed only removes the case, so the
   log fell back to an older closed one. It now queries the verdict, and never returns to an earlier case
   (`TestCaseThatClosedWhileDisconnectedLogsItsOwnVerdict`).
5. **Rejected transactions were free storage. Bounded for large ones.** The filler's 256 KiB transactions cost nothing
   and stay in every node's history, at about 1.3 MB a second for each key and node. A signer now has 64 MiB of rejected
   bodies over 4 KiB at each node, refilled at 1 KiB a second. A size limit for each action was rejected: a key could
   pad whichever action may be large. Small transactions, accepted or not, still grow the history at the rate limit,
   which only a fee would stop. A [fee](transaction-fees.md) has since replaced this limit.

## Planted bugs
`make robustness-mutations` caught 6 of 6 in both of its runs, each by the expected check and with about 6 faults.

| bug | checks that reported it in the first run |
|---|---|
| Acknowledgement before sync | `linearizability`, `durability`, `monotonic_status`, `agreement`, and others |
| Acknowledgement before replication | `minority`, `liveness` |
| A stale node votes | `linearizability`, `minority`, `agreement`, `monotonic_status`, and others |
| A read from local state | `linearizability`, `minority`, `monotonic_status`, `durability`, `juries` |
| A double payment | `payments`, `conservation`, `verify` |
| A resent transaction is applied again | `durability`, `linearizability`, `idempotency` |

SIGKILL keeps the page cache, so a merely missing `fsync` cannot show here. The planted bug keeps the log in the
process's memory instead.

## Second pass: fees, bonds, head proofs and reserves
The checks were extended from the docs and schemas alone, after those rules had changed.

| gap | check |
|---|---|
| Writers resent after `FEE_UNPAID`, so a spurious one went unreported | It is now a read of 0 in Porcupine's history. The large accounts almost never reach 0, so `fees` also funds a new account and empties it at once through random nodes |
| A subscriber was owed a killed publisher's lines only up to the last one that it had received itself, so a missed repair passed | It is owed every line that any subscriber received. The proxy discards a publisher's last bytes to one or two relays, because a plain kill leaves all relays at the same head |
| No subscriber resumed, or joined while a publisher was down | Both now happen at publisher faults |
| Conservation passes when money goes to the wrong holder | `burned`, `held_pay` and `stakes` |
| An honest relay could be accused without a trace unless it was ejected | `accusations` reads every flag, record and vote |
| The beacon key and the watch reserve were not observed | `beacon_key` and `watch_reserve` |

Each new condition has a violating history in `history/check_test.go` or `fees_test.go`. None has a planted bug in the
product, so these tests prove the checks but not that the workload would provoke such a bug.

Trial runs, all confined to 3 cores at load averages of about 200:

| seeds | flags | result |
|---|---|---|
| 5 | `--networks 1 --faults 25` | No violation |
| 6, 7 | `--networks 2 --faults 90 --epoch 6s` | Seed 6, `liveness`: after a restart of all nodes, peer handshakes timed out for 65 s. The inferred cause is the proxy's scan of `/proc/net/tcp` for each connection, at 0.48 s of CPU time each. Replaced in af8d934. The aborted run also reported one cancelled `Subscribe` |
| 6, 7 | `--networks 2 --faults 80 --epoch 6s` | Both, `liveness`: the watch probe opened only 11,829 and 14,008 watches in 120 s, one at a time. It now has 128 calls in flight and the same timeout (f1f0063) |
| 8, 9 | `--networks 2 --faults 2 --epoch 6s --episodes pause` | No violation |

### Runs on new seeds
All at fb3b444, on 12 cores of the shared machine at load averages of about 55 to 180. No run was repeated.

| seeds | flags | ledger faults | all faults | transactions | deliveries | result |
|---|---|---|---|---|---|---|
| 910000 to 910004 | `--networks 5 --faults 400 --epoch 8s --rate-factor 1.5 --filler-mib 56` | 404 | 925 | 120,040 | 2,472,476 | No violation |
| 910010 to 910015 | `--networks 6 --faults 300 --epoch 13s --rate-factor 0.4 --filler-mib 63` | 306 | 588 | 89,371 | 430,082 | Finding 6 |

Together they had 724 subscriptions, 213 publisher kills of which 83 followed discarded bytes, 5,467 fee probes, 22 key
rotations and 195,449 samples in votes, without a `GapError` or a miss. Only the 11 dead relays were ejected.

`make robustness-mutations` caught 6 of 6, and `make ledger-mutations` 15 of 15. `fees` also caught two of the planted
bugs: the read from local state, and the resent transaction. `streamjury-sim ledger-seeds --first 910001 --count 2000`
found no violation in 825,885 entries, 16,503 elections and 18,293 damaged disks.

6. **Anonymous watches took a node out of service for 1.6 s.** On seed 910012 the probe was served 16,512
   watches and then that of an unfunded key. The node's log shows that it lost contact with the majority during the
   probe, when no fault was active. A node then ends all watches, which freed the slots; the probe counts opened watches,
   so the run does not show that the limit was exceeded. The inferred cause is that the watches' heartbeats delayed the
   node's read barrier past 2.5 s, with `GOMAXPROCS=2` on contended cores. The check is unchanged, because a retry would
   hide that anonymous callers can end reserved watches. At 8512d44 the watches of callers without a funded key share 2,000
   updates a second for each processor, where their heartbeats alone come to about 19,000 by calculation. The same seeds and flags then had no
   violation (571 faults), nor had seeds 920000 to 920004 with `--networks 5 --faults 400 --epoch 9s --rate-factor 1.2`
   (847 faults). Both ran on 12 cores with less other load than the failure had, and it had appeared in 1 of 11 networks,
   so that is weak evidence. Opening watches is still limited only for each connection.

## Third pass: rules 2, the second wire format, and a network's whole life

| question | choice | rejected, on paper |
|---|---|---|
| Clock steps | A build overlay of package `time` adds an offset from a mapped file | The machine's clock is shared. Time namespaces leave the wall clock alone, and a static binary ignores `LD_PRELOAD`. A flag would put a hook into the product |
| A restore that loses records | The recorded clients pause from the backup to the restore, and the one lost transfer goes to an account that they read | A model with rollbacks would need an exception in every ledger check |
| A clone | The proxy sends some members' connections to the copy | Without that the copy gets no answer, and tests nothing |
| Gaps | Only an uncertain one between two runs | Accepting any reported gap would have passed finding 8 |

Each run had 3 networks, one for each scenario, on a shared 32-core machine at load averages of up to 650.

| commit | seeds | ledger faults | all faults | transactions | deliveries | result |
|---|---|---|---|---|---|---|
| 86714cd | 21 to 23 | 213 | 538 | 151,862 | 882,327 | Findings 7 and 8 |
| 7727533 | 3101 to 3103, without `clock` and three kinds of partition | 153 | 457 | 93,566 | 903,612 | Findings 8 and 9 |
| 35abc49 | 4201 to 4203 | 187 | 562 | 87,374 | 1,213,035 | Aborted: the checker ran out of its 20,000 file descriptors |
| 689ebf6 | 5301 to 5303 | 155 | 507 | 73,708 | 1,167,662 | Finding 9 |
| 562501d | 6402 to 6404 | 157 | 506 | 74,596 | 1,204,433 | Finding 9 |
| 731414a | 5301 to 5303 | 155 | 492 | 78,616 | 1,047,091 | Finding 10 |

No run forked the history or lost an acknowledged transaction. The descriptors ran out while two networks each had four
relays partitioned. The proxy holds every abandoned dial until a partition heals, which is the inferred cause; it is unchanged.

7. **Slow clocks on a majority rejected valid transactions for good. Fixed.** One node answered `limit_exceeded` for a
   transaction that another had applied. The lifetime limit now also counts from the ledger's time.
8. **A new service key lost confirmed messages. Fixed.** No issuer could derive the earlier payload keys, so subscribers that
   resumed, or had not yet fetched them, stalled for 15 to 20 s and lost up to 55 messages. Issuers now store the secrets.
9. **Receipts burned the pay of relays without a fault,** up to all of an epoch's. One outage was counted as many, claims were
   priced from unfunded pay, and several cases followed a new service key. After fixes for all three, one run was clean, which is
   weak evidence. Nobody has explained why a newly assigned relay failed to deliver 8 batches on seed 3102.
10. **A new service key just before a ledger outage leaves the issuer without a view. Open.** A new subscriber waited 23 s,
    until the ledger returned.
11. **`unpaid_ms` omits some unpaid time. Open.** A relay that was down for 8.8 s, while the ledger was repeatedly interrupted,
    received 201 instead of 1,000 with an `unpaid_ms` of 0. `held_pay` had trusted that field, and now also uses the recorded outages.

Six expectations of the new checks were wrong, and were corrected after they had failed:

| expectation | correction |
|---|---|
| A half-open connection costs a relay nothing | It is a partition of one link, and may cost its time once |
| A relay on an old disk serves once it is ready | It needs the ledger for its routes |
| A minority's clocks have no effect, as docs/replication.md said | docs/beacon.md lets the leader lead by a bounded time; 0.22 s was measured |
| No message follows a gap that covers it | A replaced publisher's last batch can, after an uncertain gap |
| Every restore is unobserved time | Only one that outlasts the grace |
| Every half-served epoch ages held pay | Not one that ends just after unobserved time, which the docs had omitted |

`ledger_outage` also failed on seed 6402, where a publisher restarted during the outage and sent nothing. The inferred cause
is its old disk, an image from before its first start. Images are now taken once a publisher has its routes.

The planted stale vote was no longer caught: the claims of clones and the count of empty voters each stop it too. It now also
removes the first guard, and the episode alternates between an old and an empty disk. Two first attempts at new bugs, a clone
admitted without witnesses and messages accepted across lineages, caused no violation, presumably for the same reason, and were
replaced. At 562501d all 12 planted bugs were caught.

## Fourth pass: a review of the checks
The reviewer, a model, wrote neither the product nor the earlier checks. Each change that had followed a failure was compared with its promise.

| change | as strict as the promise? | now |
|---|---|---|
| A half-open connection may cost its time | No. Any overlap with an outage or a cut excused the whole epoch's pay. It also reported a verdict for a half-open link, which P8 permits | Verdicts and receipts together take at most the positions' pay for the downtime that was not unpaid already |
| A relay on an old disk needs the ledger | Yes, given that bound. It cannot know its routes otherwise | Unchanged |
| The leader's clock may lead | No. The lead was already documented in the first release, but the check granted it at once to a running node, and the planted bug was made ten times larger to be caught | Only a node that started with a wrong clock gets it at once. The original planted bug is caught again: 171 ms against a limit of 80 |
| A message may follow an uncertain gap | Yes. Order and uniqueness are still checked | Unchanged |
| Only an outage beyond the grace is unobserved | Yes. A shorter silence is paid without an outage too | Unchanged |
| Epochs just after unobserved time do not age held pay | It had no effect, because it read a field that settlements left empty. That caused the `held_pay` reports | The periods come from the export's seals |
| `held_pay` also uses the recorded outages | No. It tolerated finding 11 | Removed, now that `unpaid_ms` is complete |
| A publisher's old disk holds its routes | Yes. Without routes and the ledger it can reach no relay | Unchanged |
| The simulator compares withholding with the receipts' worth | No. At 10% loss it accepted 96.5% of the pay against a target of 70%, and anything when its own estimate was 0 | The medians of 20% and 70% are judged too |
| The relay's handshake flood test has a plain dialer | Yes, and stricter. With sparing disabled, it fails in 5 of 5 runs, and the earlier test passed in 5 of 5 | Unchanged |

Three checks were missing or had too little input:

- Nothing required a stopped relay to be unpaid. `served_time` does.
- Nothing required a fault to occur. A full run now fails without each required kind.
- `gaps` permitted any gap when the ledger did not name a stream's relays, which was so at 54 of 173 publisher starts. Routes are now polled throughout.

Two checks asked for more than P9 can give, and were narrowed:

- A killed publisher's last line may be missing behind a reported gap, but only if a relay of the stream was down or left, and every other one may have lacked
  the line. The five reports that prompted this did not recur, and their record was not kept, so that cause is inferred.
- A clean restart may give an uncertain gap when any relay is down, not only over a quarter. [No protocol can do better](sequence-numbers.md#what-a-run-can-know).

My first stricter `ledger_time` was wrong: a clock that is stepped forward twice returns at once to the lead that it had already accepted.

The proxy held both sockets of every abandoned dial until a partition healed, and now releases them. That this exhausted the descriptors is still inferred.
The old proxy peaked at 4,334 in a run without a shared partition; the new one reached 5,680 in two sampled minutes of another run.

### Runs
Each full run had 3 networks and the default flags. None was repeated.

| commit | seeds | ledger faults | all faults | transactions | deliveries | result |
|---|---|---|---|---|---|---|
| before the review | 373688758 to 373688760 | not recorded | 745 | not recorded | 1,991,789 | `delivery`, `deductions`, `held_pay` |
| 1670613 | 373688758 to 373688760 | 244 | 776 | 132,258 | 2,467,470 | Finding 12; `deductions` and `held_pay`, both wrong checks |
| ac20eef | 510001 to 510003 | 241 | 835 | 75,947 | 2,184,210 | Findings 13 and 14; `ledger_time` and `gaps`, both corrected |
| b0d2c02 | 520003 to 520005 | 247 | 775 | 147,516 | 1,962,524 | No violation |
| the first with `withholding` | 530006 to 530008 | 241 | 765 | 144,454 | 2,454,249 | Findings 15 and 16 |

The first run's deductions came from receipts, and the second's from a verdict, so the first's are unexplained. They did not recur.
One clean restart on seed 510003 gave a gap with no relay down, 6 s after a restore. The inferred cause is a route that the restore had lost, which the checker
did not yet record.

12. **A relay that stayed down was never ejected. Fixed in 5d9f152.** Nine juries in a row suspended it: each stated 5 s of downtime, and
    they were up to 10.5 s apart. The short run failed for this too.
13. **After the upgrade, subscribers that pin the sponsor key were refused for good. Fixed.** The issuer answered from the first release's cache, which has no endorsement.
14. **A subscriber with a grant from that cache could not follow a new service key. Fixed.** It received nothing, and no error, for 400 s.
15. **A relay that was unreachable for 9 s of a 10 s epoch kept all or nearly all of its pay,** on 2 of 3 networks. Subscribers noticed after 7 s, and gave
    it a further deadline from the backup's copy. The clean run had hidden this: on seed 520003 one of 41 epochs had a claim, and the issuer, which restarted about
    every 10 s, refused 185 of 347 receipts. A run now ends with a partition that no other fault accompanies.
16. **A stopped relay was paid for 9 to 12 s,** three times, against a documented 1 s. A settlement or a change of position books the silence so far as paid,
    by a reading of the source.
17. **A verdict deducted 1,094 ms of an epoch in which only 472 ms of the downtime had been paid,** in a short run. The inferred cause is that the
    unpaid wait for a keepalive is not among the periods that a verdict subtracts.

Findings 15 to 17 were fixed before the fifth pass, and did not recur in it. No check here requires claims to survive a restart of the issuer.

## Fifth pass: after the last fixes
A second model, which had written neither the product nor the checks, reviewed each changed check. Nobody else reviewed its own fixes of findings 20 and 21.

| change | as strict as the promise? | now |
|---|---|---|
| `gaps` excuses a clean restart while any relay is down | Yes, but it excused 62 of 76 restarts, and on two networks all but one | A run ends by restarting every publisher without another fault, and fails if it has no such restart |
| `delivery` excuses a killed publisher's last line | Yes. It excused no line of 138 killed runs | Unchanged |
| `deductions` and `held_pay` join the epochs around unobserved time | Yes, as documented | A shorter gap counts too if a settlement states it as unobserved, since finding 18 |
| `ledger_time` lets a clock return to its earlier lead | Yes. The planted bug is still caught | Unchanged |
| Held pay in maintenance counts as lost | No | Already reverted in the simulator and the trials |
| Most trials end at their last ejection | Partly. Audit traffic and pay rest on three runs, and with none the command still succeeded | That is a miss |
| The requirements of the unlisted strategies | Yes. A held dropper loses under 10%, which P3 does not cover | Unchanged |
| No receipts are expected from billed subscribers that were served | Yes | Unchanged |
| A delayed frame is audit traffic only once written | Yes | Unchanged |
| A failed sample is a first drop in the trials | Yes for P3, whose deadline then starts earlier. For P2 it exempts a relay that deliberately fails only samples | Unchanged |
| A small network need not eject for path faults | No. A pilot must eject one random dropper, and P3 permits a least traffic but no least relay count | A sole random dropper is judged again. The rest is a stated fault |
| Two tests of the subscriber's report policy | Yes. They follow a new policy with the same tolerance, and the sentinel admits one report of each kind | One is renamed |

### Runs
Each full run had 3 networks and the default flags. None was repeated.

| commit | seeds | ledger faults | all faults | transactions | deliveries | result |
|---|---|---|---|---|---|---|
| 41cb261 | 610011 to 610013 | 242 | 751 | 217,031 | 2,712,606 | Finding 18 |
| c39059f | 620014 to 620016 | | | | | Stopped in its first minute, for a newer commit |
| 3ce1ab4 | 630017 to 630019 | 240 | 742 | 265,413 | 2,494,939 | Finding 20 |
| de8e63f | 650020 to 650022 | 246 | 726 | 246,347 | 2,358,779 | No violation |

The short run then passed 8 of 8 times under the race detector. At 3ce1ab4 four of the 12 planted bugs were run, and each was caught: the resent transaction, the replaced publisher, the clock step and the observed outage.

18. **Six healthy relays were unpaid for 6.8 s while the ledger failed repeatedly. Fixed.** Each gap between seals was under the grace, so none was
    unobserved, but their keepalives could not be recorded. A late seal now counts once it would leave a present relay unpaid. The first fix looked only
    at the latest keepalive of all, and the export showed that some relays had been heard.
19. **A verdict suspended a relay 3 s after its return. Fixed.** This came from another full run, on seed 640013.
20. **A clean restart on half-open connections reported a possible gap. Fixed.** `Close` waited 3 s for the run's end to be acknowledged, and needs up to 7 s
    to detect such a connection. No message was lost.
21. **One dead relay cost a healthy one 950 ms of pay,** in the short run at db28dcc. **Fixed.** After the fix of finding 18 it made a delay of a second
    unobserved, which stopped every relay's pay until its next keepalive, and the epoch ended first.
22. **The same wait follows an outage longer than the grace. Open,** and found by reading the source. A settlement cannot know yet whether the relay
    outlived the outage. Paying the wait would pay dead relays, so a fix must carry that time into the next settlement. `unpaid_time` compares sums over a
    run, and so misses this for a relay that also had a brief, paid outage.

| scenario | commit | exit | droppers ejected in time | audit messages, worst three epochs |
|---|---|---|---|---|
| demo | 41cb261 | 0 | 3 of 3, in 9 to 20 s | 0.68% |
| reference | 0dc41ce | 0 | 3 of 3, in 44 to 61 s | 0.78% |
| droppers-recognizing-relays | 00b9b19 | 1 | 8 of 10 | 0.69% |
| evasive-droppers | 00b9b19 | 1 | 5 of 10, and one held | 0.84% |
| demo | de8e63f | 0 | 3 of 3, in 9 to 15 s | 0.71% |
| reference | de8e63f | 0 | 3 of 3, in 45 to 50 s | 0.86% |
| droppers | de8e63f | 1 | 8 of 10 | 0.63% |
| cartel-colluding | de8e63f | 1 | 3 of 3, in 8 to 23 s | 0.87% |

No run ejected an honest relay. These droppers lacked their required outcome:

| strategy | loss in its worst three epochs | outcome |
|---|---|---|
| `subscriber_selective` | 12.1% until its ejection | Ejected after 126 s, against 120 s |
| `on_off` | 10.1% until its ejection | Ejected after 149 s, against 120 s |
| `sample_aware` | 10.03% | Not ejected |
| `phantom_audience` | 8.7% | Not ejected |
| `hot_streams`, recognizes relays | 8.4% | Not ejected |
| `stream_selective`, recognizes relays | 6.9% | Ejected after 125 s, against 120 s |
| `websocket_only` | 0.2% | Not ejected |
| `join_and_leave` with early maintenance | | Kept 2,052 for deliveries worth 1,698 |

The simulator judges by the planned loss, so for the four below 10% it asks for more than P3.

`cartel-colluding` failed because a relay answered pings on two connections of one ticket. By a reading of the source, the relay closes a replaced connection
asynchronously on that connection's shard, so a ping can precede the close. That cause is not confirmed, and nothing was changed. The scenarios in
`workloads/` were not run.

## The checks for each promise

| Promise | Checks | Requirement |
|---|---|---|
| P1 | `juries`, `ejections`, `beacon_key`, `verify` | Every node returns the same seats and verdicts. Each ejection has a recounted majority. A change of members replaces the beacon's key. The export verifies offline |
| P2 | `accusations`, `stakes` | No real auditor counts a miss. No relay loses stake, except its own flags' deposits |
| P6: one history | `linearizability`, `idempotency`, `monotonic_status`, `agreement`, `durability` | Transfers and reads have a legal order. Every answered transaction and settlement is in the export, once and unchanged |
| P6: a network's life | `lineage`, `repair`, `activation`, `ledger_time` | A restore is visible, and older directories answer nothing. Damage is repaired. Rules change once, when every member has them. Wrong clocks move time only as documented |
| P6: money | `epoch_order`, `payments`, `deposits`, `conservation`, `burned`, `fees`, `held_pay` | Each epoch settles once and pays each relay once, within the deposits. All money is accounted for, and released on time |
| P6: service | `served_time`, `withholding`, `unobserved_time`, `closed_streams` | A dead relay and a closed stream cost nothing. Receipts take the pay of an unreachable relay, when nothing else fails. A ledger outage is paid only on a publisher's report |
| P7 | `minority`, `ledger_outage` | A cut-off node decides nothing. New subscribers receive messages while the ledger is down |
| P8 | `ejections`, `unpaid_time`, `deductions` | An outage costs at most the pay for its time. Only the relay that stays down is ejected, without a slash |
| P9 | `delivery`, `gaps`, `access` | Messages arrive unaltered, once and in order. The only gap is an uncertain one between publisher runs. Only valid tokens yield messages |
| Operation | `liveness`, `crash`, `watch_reserve` | Nodes recover unaided, no process exits by itself, and anonymous watches displace no funded one |

A network has 5 ledger nodes, 14 honest relays, a sponsor daemon, 6 bursty publishers and dozens of billed subscribers that join
and resume. Each ledger node has its own writers, readers and event watcher, which reach it during partitions. Writers resend and
duplicate transactions. Deposits run out, and four relays file false flags. A second sponsor reports traffic that does not
exist, so that the audit budget pays for juries.

## Violations in longer runs

| run | check | result |
|---|---|---|
| Seed 13, 30 faults | `deductions` | [Fixed](bugs/fixed/last-epoch-of-outage-is-overclaimed.md). One repeat passed, as did two runs with four partitions each, but so had two before the fix |
| Seed 1, 20 pauses | `stopped_time` | [Open](bugs/fixed/late-round-lengthens-paid-stop.md) |
| The same, once | `held_pay` | Not reproduced in two more runs, and the record is lost. By reading, the check is wrong: `sumUnreleasedPay` takes `undecided_ms` as served, and the ledger does not. It is unchanged |
| The same, once | `gaps` | [Open](bugs/fixed/subscription-after-takeover-gets-late-gap.md) |
| Seed 626921849, 50 faults | `gaps` | [Fixed](bugs/fixed/closure-before-ledger-outage-gives-gap.md) |
| Seed 4, with five times the shared outages, all on old disks | `gaps` | [Fixed in the model](bugs/fixed/old-disks-repeat-possible-gap.md), and not run again. It needs no restore |

All three repeats of seed 4 also failed `stopped_time` for one shared outage on old disks, and one failed `served_time`. Two more runs at 6c6c516c, with `--faults` 32 and 50, failed both.
The cause is [an open bug](bugs/fixed/late-round-lengthens-paid-stop.md), which only `served_time` names. In each record four relays were killed next to a late round, of 1.3 s and of 3.9 s, and a settlement before their return paid
it as carried service: 1.3 to 1.6 s, and 3.75 s. `stopped_time` missed its limit by 0.2 to 0.3 s. The one relay whose keepalive was missed before the late round had no carried service, and passed.
Both runs also failed `gaps`, and the first `delivery`. Those were not traced.

## Independent check of cf79149 and e769c19

| change | verdict |
|---|---|
| `gaps` permits one for a move without a majority | Upheld. docs/publisher.md states it, and [the open bug](bugs/fixed/replaced-majority-gives-gap.md) has its own expected failure. The check asks for a lost majority at one instant, not for 5 s, because a redial can take that long |
| A half-open link counts as not answering | Upheld. Planted gaps with another stream's link, or after the link's timeout, are reported |
| A new relay counts as not answering for a grace | Too loose. It passed a gap after two moves without any fault, and one after a single old disk. It now needs a fault of the ledger or of that relay |
| The short run logs one carried share in `served_time` | Too loose. A stop at a ledger fault explained a share in any later stop of that relay. The settlement must now precede that stop's end. The logged case had no expected failure, and now has `TestStopDuringALateRoundIsUnpaidDespiteASettlementBeforeTheReturn`. The short run cannot require the failure, which depends on timing. `make robustness` fails on it |
| e769c19 | By reading, it loosens nothing: three failed samples imply the sample that the test required before |

## Independent check of later changes

| change | verdict |
|---|---|
| `held_pay` counts undecided time as unserved | Upheld. It is the ledger's rule, and its tests caught four planted faults of the check. The check still misses a release in an epoch that should not count |
| The short run logs a late gap as [missed-takeover-gives-late-gap](bugs/fixed/missed-takeover-gives-late-gap.md) | Too loose. It passed a planted gap after a clean restart, and now needs an unproven end. It needs no fault of a relay, because the history does not record a slow one |
| The short run logs a long stop's carried share in `stopped_time` | Upheld, by reading. It needs a ledger fault at the stop's start, and adds at most a grace less an interval |
