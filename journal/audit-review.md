# Safety review of the version 2 audit

## Problem

The audit cores, their driver and the issuer were new, and the trials exercise only the adversaries that they list. They
have no control that lies about a stopped publisher, no replaced key and no issuer. A model that had not written the code
read it for ways to harm an honest relay, to stop the audit or the withholding cheaply, and to reach a panic, a race or an
unbounded queue. It found none of the last three.

"Before" is the result of the finding's test on the code as it was. "By reading" means that the test covers only the fix.

## Cores

| finding | before | fix |
|---|---|---|
| When a publisher stops, one control that claims to be current gives every honest relay declared downtime | Every sample failed | A stalled acknowledgement's head counts, and a control's frame must be recent |
| A fall in reported deliveries took the allowance from earlier losses. Free accounts can cause one by leaving | A relay at 1% loss reached ln e = 17.0; a record needs 16.1 | Each epoch is charged its largest allowance |
| A refusal, close or stall before the first frame ended a sample without a window. Subscribers recover from all three | No loss seen in 4 of 4 variants | The window starts at the first acknowledgement, whatever precedes it |
| A control could accept a ticket of a replaced service key, which the target rightly refuses | The sample passed verification | Downtime needs an unchanged key |
| Openings that waited for an issuer started together, so they were no Poisson process and would all count one lost batch | 57 at once after 5 s | Only the last opens, and the next request is larger |
| Tickets that were planned before a fall in subscribers kept their weight against the smaller allowance | 100 times the weight | They are discarded |

The first fix of the allowance covered only the current epoch. The test then failed again at 699 s, because a whole epoch
was charged for its second half and the period after it.

Cost, from `streamjury-sim trials --pattern '^(headline|no-sentinel)$' --divisor 10 --runs 20`, with the policy of that time:

| fixes | sentinel: p50 / p99 of 120 | peers: ejected, p50 | peers, `--seed 2 --runs 40` |
|---|---|---|---|
| none | 159 / 261 s | 120 of 120, 595 s | not run |
| first four | 160 / 279 s | 120 of 120, 605 s | 240 of 240, 568 s |
| all six | 161 / 288 s | 118 of 120, 607 s | 240 of 240, 582 s |

## Driver

| finding (by reading) | fix |
|---|---|
| A reused ticket needed `T/4` of life, but a core keeps it for `T/2`. A cartel can force the reuse, and its control can accept the expired ticket | It needs `T`, and the current service key |
| A control with a leaked previous publisher key could forge frames that the target lacks | Controls need the current key |
| After a pause of the auditor, a sample's timer expired ahead of the answer in its socket | The sample's clock omits the pause, once for each timer |
| A relay could occupy a core for each sample with invalid or replayed frames, or probes | Frames without progress are read at a limited rate |

## Issuer and tickets

| finding | before | fix |
|---|---|---|
| An earlier ticket kept its slot at a full relay | 200 tickets for a limit of 75 | It needs capacity |
| An issuer forgot its tickets for another issuer's stream at each tick | All 1,000 for a limit of 375 | It counts them |
| A vacant position had no limit, although other relays serve it | All 1,000 for a limit of 300 | It is skipped unless all are vacant |
| A relay recognized reserve tickets by their remaining life, so a day's worth with one expiry had full priority at the end | Not displaced | A signed field |
| Free accounts at one relay took the weight of those at the others | 1 of 10 counted | The cap is per position |
| Released free tickets kept their report rights | 4,038 expected rights from 5,000 tickets; now 419 | Releases lower the probability |
| One billed account with idle subscriptions on every stream diluted all withholding parts | A part of 167 for 500 | A subscription counts less under half the median limit per subscription |
| Audit tickets copied the latest subscriber's lifetime, so one expiring token marked them all | By reading | They copy the longest on the stream |
| One host could use the whole request rate, which refused jurors and receipts | Others refused | Half of the bucket is for sources within a share |

Two options were rejected by argument. Counting reserve tickets against capacity until they expire lets a day of ordinary
churn fill a relay. Parts in proportion to limits need no median, but give one large account most of a stream's pay, and so
widen the spread of what an honest relay loses.

## Second pass

| finding | fix | rejected, by argument |
|---|---|---|
| An issuer with a new service key ignored its cache, and a daemon whose key was replaced emptied it. It also lacked the endorsement | The cache outlives the key, and a relay supplies the endorsement | Letting the old daemon cache it, which may be stopped first. A second file for the operator to copy |
| A report right stated its share for two epochs, from the load that one issuer had seen so far | Auditors no longer take a share from the right, and every stream has reporters on every relay | Early renewals, which a change of load causes for everybody at once |
| Each issuer could fill a relay | Each fills an equal part | Counts from the ledger, which lag and omit released tickets |
| A relay that withdrew its WebSocket URL failed browsers without a failed sample | Their next grant names another primary | Failing its samples: the URL is optional |
| Tokens under `1.5 T` marked every auditor | The sentinel's tickets are as short, and it renews them itself | Tickets that outlive the token |
| Three old rounds in a row set network time back | Only a round that was sealed after a linearizable query does | A limit on the rate of correction, which never recovers from a wrong start |
| Idle connections, or a thousand sources, exhausted an issuer | The least recently used connection is closed. Relays have their own bucket, and a source's share shrinks as a bucket empties | |

[limited-tickets.md](limited-tickets.md) bounds audit tickets, and [free-accounts.md](free-accounts.md) shows why free accounts must count.

## Open

Three findings were fixed later: a declared gap counted without a control, a restarted issuer refused receipts until each
subscriber renewed, and a subscriber showed a new ticket after a fault, which an auditor did not. The rest come from reading,
and have no test.

| finding | effect |
|---|---|
| An issuer keeps receipts and claims in memory | A restart loses those that it has not submitted |
| An auditor that is short of CPU, but not paused, can lag on the target's link and not on a new control's | Lateness on that auditor's path |
| Tokens under `1.5 T` give subscribers shorter tickets than peers and jurors | A relay recognizes those, as it can by their addresses |
