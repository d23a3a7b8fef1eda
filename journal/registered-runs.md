# The ledger orders publishers' runs

## Problem

In wire 2 nobody records who publishes. Any majority of any route can confirm a run, so every absent relay may hide one.
About 2,650 lines of witnesses, minority runs, branches, proof exchanges and polls tried to prove that none exists. They
still lost a confirmed message silently in a lasting partition, gave seven other wrong results, and their polls cost
14,600 TLS handshakes a second at full scale.

## Model

A *run* is one publisher's session on one stream, named by a random ID. It numbers its messages
`generation << 26 | index`; a *generation* is a network time in sixteenths of a second. For each stream the ledger keeps a
*run log*: the highest generation given out, the last two runs, and each earlier run that may still confirm.

1. **Register.** The publisher reads the log, submits a start, and reads again. The start is a compare-and-swap on the
   log's generation, under the current key of an open stream, [at most 2 s ahead](start-order.md) of the ledger's time. The run's first
   frames name the predecessor's last message, or say *uncertain*. An empty run passes on what it was given.
2. **Lease.** A message is confirmed when a majority of the publisher's route has acknowledged it, and it was published
   before the end of a *lease*: 99% of `max_offline` from **sending** a linearizable read that showed the run last in the
   log. The lease runs on the monotonic and on the wall clock, and ends with the earlier, so a suspension counts.
3. **End.** A publisher that closes, or learns of a takeover, a key replacement or a closure, publishes nothing more and
   records its last message. `Close` also signs a `RunEnd` for the relays, and a successor submits one that only they have.
4. **Overlap.** A superseded run without an end may confirm until `max_offline` after the **first seal that follows** its
   successor's start (the ledger's time is stale after an outage). A successor with the same lock ID (boot ID, device and
   inode of the state directory's lock) or the sponsor ends that early. Later runs' frames say *overlapping* until a read shows none.
5. **Report.** A subscriber follows the chain of `previous` numbers, and repairs or reports holes. It reports a possible
   gap at an uncertain frame, when its head is above `previous`, and from 0 when it starts at an overlapping frame.
6. **Without the ledger** a publisher starts a *provisional* run after 2 s. Its frames give one possible gap through the end
   of their generation. It is confirmed if the ledger later accepts that generation, and is superseded otherwise. A running publisher
   that such a run has left behind, ended or stalled, continues provisionally above it, so the stream flows throughout an outage.
7. **Renumber.** Relays forward the highest generation, and state it, or a higher cursor of a subscriber, in their
   acknowledgements. A run that is still last in the log 5 s later moves to a higher generation: the same entry and lease,
   without a pause or a gap. The 5 s let a live provisional standby register first, and limit false hints.
8. **Close.** The last grant has the last run. A subscriber repairs up to its end. If it has none, the subscriber waits
   10 s for one from an issuer or a relay, and then reports a possible gap.
9. **Restore.** A restore adds an anonymous unended run to every open stream, 2 s ahead. Publishers register again. So does a stream
   that is created within `max_offline` after it, because the lost history may have had one with that ID and name.

Relays store nothing, and safety does not depend on them. A move needs no agreement.

## What the earlier models left out

| Case | Rule |
|---|---|
| Stolen key | Routes give each former key its last generation, so the generation selects the one key that verifies a frame. Nothing is rewound. Relays take a former key's frames for 2 s more, so that its publisher can end its run. A subscriber that followed the thief above the real run gets a gap that covers that run, after a renumbering. Until the replacement the thief can forge ends, so P9 does not hold for that key's runs. |
| Future generations | The ledger allows 2 s, relays and subscribers 60 s. |
| Clock drift | Up to 1% between a publisher and the ledger. A cloned memory image, or a ledger clock that jumps ahead, is outside the model. |
| Index overflow | A run renumbers at half of its 2^26 numbers, so at least 33 million messages are confirmed in an outage. At the limit it turns provisional. |
| Change of `max_offline` | A run keeps the greatest value that it may have read. |
| Crash loops | The log has at most 16 runs. The oldest two merge into an anonymous one. |
| Start order | A publisher that has not registered yields to an unended run that began over 5 s after its own start. |
| Fees | A transaction is free if it changes one log for every two fee units beyond the first. Generations bound such changes to 16 starts a second. One transaction has 1,000 streams. |
| Migration | Generations were already times, so stored sequence numbers and cursors stay below new ones. Every log starts empty: a cursor of wire 2 gets one possible gap. `runs.json` and `sequences.json` are no longer read. Wire 3 has its own signature domain. |

## Limits

| Limit | Effect |
|---|---|
| A lying ledger leader answers a read with an old log | `GetRunLogs` needs two members, which stops a lying follower. The leader can keep a follower behind, so each node also [bounds the age](bugs/fixed/restarted-follower-renews-old-lease.md) of its state by its clock. The planted bug `stale-read` shows the effect without that. |
| A restore loses a rise of `max_offline`, or its backup precedes rules 4 | The anonymous run ends too early, or is missing. |
| Anyone can state a false cursor | It costs a renumbering, which is free. The wait doubles with each, up to half of the retention time. |

## The simulation

[internal/sim/streamsim](../internal/sim/streamsim) runs the three cores and the run log. It found four bugs that the unit tests had not:

- An end in a provisional generation that the ledger never registered counted as that run's end, which hid messages from a later subscriber.
- A publisher whose messages one relay had discarded for another run, and a second lacked, neither confirmed nor failed them.
- A publisher that closed while its registration above a restore was unanswered recorded a certain end, which hid the runs of the lost history.
- A resumed subscription that reached no relay before the closure ended without a gap.

The last two showed in 3 of 240,000 histories. After their fixes 600,000 further ones had no violation.

With routes in the stream, 750,000 histories of three profiles had no silent loss, and one [needless gap](bugs/fixed/start-at-empty-relays-gives-gap.md); two more needless gaps were a
[repair that preceded the backfill](bugs/fixed/repair-precedes-backfill.md). A new check, that a superseded publisher has a successor, then found
[one bug that is fixed](bugs/fixed/restart-yields-to-crashed-run.md) and [two](bugs/fixed/provisional-start-yields-to-earlier-run.md) [more](bugs/fixed/restore-during-takeover-stops-both.md), fixed later.
With that fix, 450,000 further histories of all four profiles had no silent loss or needless gap.
Later seeds found a [confirmation that never ended](bugs/fixed/gap-between-generations-blocks-confirmation.md), in 2 of 125,000 histories.

### The earlier models' counterexamples

Two models preceded the code, one of them with a fence at the relays. The simulation finds each rule that they refuted, as one of its 31 planted bugs.

| Refuted rule | Planted bug |
|---|---|
| An overlap ends once a majority, all but one, or all of the earlier run's relays have acknowledged the new one; or all of the present route | `fence-majority`, `fence-all-but-one`, `fence-all`, `fence-only-last-route` |
| A relay's disk keeps that fence | `fence-all`: relays have no disk here, so each restart loses it |
| Only the predecessor may still confirm | `only-predecessor` |
| An empty run ends exactly | `certain-empty-run` |
| A restore adds no run, or admits earlier generations | `restore-adds-no-run`, `restore-keeps-generation` |
| A provisional run's gap stops at its generation, or starts at a provisional head | `short-provisional-gap`, `gap-from-provisional-head` |
| A provisional run follows the last known one | `provisional-after-known` |
| No renumbering, or none for a subscriber's cursor | `no-renumbering`, `no-subscriber-cursor` |
| A restart continues offline, from a state directory that was rolled back | `continue-from-directory` |
| Any state directory proves its last run dead | `shared-lock-id` |
| A stale read renews a lease | `stale-read` |
| Only the ledger knows ends; no end follows a closure | `no-end-from-relays`, `no-end-after-closure` |
| A resumption without a run ID confuses two provisional runs | `short-provisional-gap`. No resumption has a run ID here: the gap through the end of a provisional generation precedes its first message, and is what protects the cursor |

Four more variants of the models changed the promise, not the protocol. Three owe every message that is *confirmed* after a subscription's start, and one a gap before *any* later frame, also of the old run. No fault of a core corresponds to them: P9 owes
messages by their position or publish time, before a later position.

`provisional-after-known` and `no-subscriber-cursor` stop delivery, and a gap satisfied the checker. A history with all faults therefore ends with an outage of the ledger, after which a message must reach every subscriber.

## Idle subscriptions

`strace` followed `subscribe` for ten epochs of 20 s on a devnet. With a running publisher it connected to one relay, once, and otherwise only opened the UDP socket that renews its ticket. **Without a publisher it still replaces its backup periodically,**
with 11 and 16 dials in that run (an ended stream, and a new one): the interval doubles up to the retention time over twice the number of relays, which is 2 minutes for five relays and the default epoch. That is kept. Its two relays may be cut off from a new publisher, or conceal it, and it must
reach every other before they evict the messages.

## Options

| Option | Why not |
|---|---|
| A ledger read in each `Flush` | Applications that flush would stop during a partition. |
| Fence the old route's relays | It only shortens the overlap, fails with one dead relay, and needs relays that never lose a disk. |
| End and start in one transaction to renumber | The publisher would pause until the answer, and for good if the answer is lost in an outage. |
| Let numbers run on into later generations | A superseded fast run can reach its successor's numbers. |
| Run changes in the routes | Each short `publish` would wake every relay's watch. |

## Deleted

Claims, witnesses, minority runs, start stamps, route changes by agreement, stated routes, fork ends, branches, proof
exchanges, closure notices, branch polls, held output, rewinds, the relay's run file and its digest, and the values hidden in key IDs and run IDs.
