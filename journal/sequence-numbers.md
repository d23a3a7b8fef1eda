# Sequence numbers across publisher restarts

## Problem
Receivers find loss by gaps in sequence numbers, and a gap is evidence against a relay. A restarted publisher must
never reuse a number, yet after a crash it cannot know the last one that it sent. Any jump that it makes to be safe
looks like loss at every relay at once.

## Options in version 1
These were compared on paper; only the last was built.

| option | cost | why not |
|---|---|---|
| Write-ahead log of messages, so numbering continues exactly | one sync on the path of every batch (0.3 ms at best) | It puts the disk in the latency of every message, and a lost disk still reuses numbers. |
| Ask the relays for their heads | none | An unreachable relay may hold a higher head, and a lying one can claim any. |
| Session number in the high bits, counter restarting at 1 | one sync at start | The last message of a session can be dropped unnoticed, and a script that publishes one line per run makes every message the last. Numbers exceed 2^53, which JavaScript cannot hold. |
| Start at the clock in microseconds; each message names its predecessor | 8 bytes a message, one sync per 100,000 messages | Chosen. |

## Choice in version 1
A message is next in order when `previous <= head < sequence`. That one comparison covers normal flow, a restart and a
checkpoint, and receivers need no notion of a session. The stored reservation and the clock protect each other: reuse
needs a lost file and a clock set back, together. A clean close stores each head, so the first message of the next run
still exposes the loss of the last message of this one. After a crash that link is stale, so subscribers ask
every relay for the crashed run's final message; see [head-proofs](head-proofs.md).

## Wrong guesses
The first plan was a block reservation alone, with the gap announced by a signed checkpoint. A relay that drops that
checkpoint turns the jump into an unrepairable gap for its subscribers. The link has to be in the message itself.

Version 1 assumed one publisher at a time, and that the clock and the disk would not both mislead. A second host that
published one line started at a later clock reading, so relays discarded the first host's messages as duplicates and
still confirmed them. A stored head also proves nothing once another host may have published, so subscribers had to
query every relay at every jump.

## Options in version 2
These too were compared on paper.

| option | why not |
|---|---|
| A lease on the ledger | A takeover would stop during a ledger outage. |
| Order runs by generation and then by random ID | Two runs of one generation share sequence numbers, so every head, range and resume point needs both values. |
| Generation from the relays alone | After all relays restart, a publisher without a disk numbers below its subscribers' heads. |
| Generation from the host's clock | One clock in the future outranks every later run that the relays cannot tell of it. |
| After a crash, sign the highest head of a majority as the exact end | One lying or restarted relay in the intersection hides a confirmed message. |
| Generation above the relays' signed proofs, the ledger's time and the disk; each relay grants it to one run ID | Chosen. It costs two round trips at the start. |

A run names its predecessor's end as exact only from a signed `RunEnd`, and only when every relay is a
witness. If a late relay then reveals a later message, the publisher starts another run that is marked uncertain. The same
mechanism continues a run that has used its 2^26 numbers.

The ledger's time first looked like a sufficient lower bound, in whole seconds. A test that crashed a publisher and
restarted every relay within one second showed the standby reusing its numbers. A run now holds its first batch until
network time has passed its generation. Generations count sixteenths of a second, so that usually costs under 63 ms.
The test still failed, because a host with a wrong clock learns the ledger's time only to within a round. Both
publishers now take the median of the times that the relays state.

A lying relay can grant one generation twice, as can a start that reaches only a minority. Each frame therefore names
the run ID of its previous message too, which turns that case into a reported gap, for 8 bytes a batch.

## What a run can know

Of n relays, any majority m confirms. Suppose that the new run hears nothing from k relays, or that they have forgotten
the stream, and that f relays may lie. If k + f >= m, two histories give it, its disk, the ledger and every subscriber the same inputs:

1. The last run ended cleanly, and k relays are down.
2. After that run another host reached only those k relays and the liars, saw its messages confirmed, and stopped.

The second needs a report, so the first gets one too. With five relays and two liars, k must be 0: one can have no
silent gap, or no false alarm while a relay is down, but not both.

| option | result |
|---|---|
| Proofs from a bare majority (first draft) | One liar of five hides a run. |
| Proofs from three quarters (second draft) | Two liars hide a run, and two relays that are down still cause a false alarm. |
| Trust the publisher's own disk | Not built. It shows this host's runs, and says nothing of a standby's. |
| A register of generations at the ledger or the issuers | Not built. If it is optional, history 2 did not write it. If it is required, a standby gets no confirmation during an outage. |
| A run needs three quarters before anything is confirmed, and its successor reads three quarters | Not built. It is safe and tolerates one relay that is down, but a start with two down fails every `Flush`. |
| Report only when the honest relay returns with its proof | Kept as a second line. Alone it is silent for ever if that relay has restarted. |
| Every relay is a witness, and the disk records no later run | Chosen. A false alarm costs less than a silent gap. One lying relay can cause that alarm at each restart. |

Now one honest relay of the confirming majority is enough, and a run from the same state directory cannot be hidden at all once
its generation is on disk. Two cases remain, in which nobody who could tell has the information:

- Every relay that confirmed another host's run lies, or has restarted and then heard an older run that was still publishing.
- No new run starts. The older run continues beside the hidden one, and its subscribers learn of that one only when an honest relay that
  holds it is reachable. They pass none of its sequence numbers before.

Writing the argument down showed three more ways to hide a run. A restarted relay counted if it had copied an old `RunEnd` from a lying
peer, so the relay now states whether it is a witness. A relay that left a position vacant was not missed, so its peers now stop being
witnesses. And with no liar at all, another run could be confirmed between
the proofs and the claim; as in Paxos, only the answer to the claim itself can be relied on.

Subscribers show each relay a proof of the highest run that they have seen, so restarted relays do not confirm a superseded
publisher. Such a proof makes no relay a witness.

Relays have since come to store their highest run; see [delivery-evidence](delivery-evidence.md).

## Runs of a replaced key

The thief of a replaced key can give a run to any receiver that has not yet learned of the replacement. If that run is above
the publisher's, the receiver ignored the publisher from then on. A test with a run a year ahead showed it for a relay and
its subscriber, and for a new subscriber whose primary showed it only that run.

| option | why not |
|---|---|
| The publisher overtakes such a run when a relay shows it (built first) | A colluding relay shows it only to subscribers. |
| Accept no generation ahead of network time | The first guess, and wrong: a publisher that has run for a minute is below every generation of the present. |
| A range of generations for each key, from a counter on the ledger | It needs a change of the rules, and leaves a new subscriber on the old key for as long as its primary likes. |
| End the subscription with an error | The same primary would end each new one. |
| A frame of the current key revokes the run, and the receiver goes back | Chosen. Sequence numbers fall once, after a `GapError` that says so. |

A subscription keeps a live backup while its latest frame has the replaced key, so it stays on that key only if both relays collude.

Relays fill a gap with batches of the replaced key only up to the run that they followed. A relay that knows only the second run of the new key
cannot tell that the first revokes a peer's batch, and its subscribers would blame it for a forgery. They repair such a
range from another relay themselves.
