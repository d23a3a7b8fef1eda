# A follower that breaks Raft's rules

## Problem

[one-lying-node](one-lying-node.md) made every *entry* harmless. One consensus *message* of a follower still stopped the ledger at any moment: an append that removed its
receiver, a higher term in each tick, a false clone, or false evidence of a fork. It could also give a peer an old read index.

## The rule

Under rules 4, a replica that leads, or has heard its leader within the election timeout, takes no other member's word.

| From another member | The replica |
|---|---|
| A higher term; a leader's message or a snapshot of its own term; a report, once it is admitted | Drops it. Raft tolerates any loss of messages, so this cannot cost safety |
| Higher terms from so many voters that this leader has no quorum | Steps down at once, as before |
| A higher term from fewer | Still leading 2 s later, it has itself reelected, at most 1,024 terms higher. That brings back a correct follower whose campaign failed. The candidate and its followers keep their trust meanwhile |
| A higher claim of its own member | Believes it with its own key's signature, which only a clone has |
| Evidence of a fork | Believes an introduction that it has itself signed. A newer member presents those of all founders, and the first founder that stops passes them on |

A leader names its successor before a transfer, which therefore waits for no timeout. A closed connection ends the trust at once, so a failover takes as long as before.

**Cost.** A liar causes one reelection every 2 s: a sync and a round trip. A follower that was paused across an election follows the new leader up to 1 s later. Each envelope has 67 more bytes.

## Options

| Option | Why not |
|---|---|
| Signed votes as a leader's certificate (not built) | The liar wins any real election by campaigning first and lying about its log. So a certificate too protects only a running leadership, and one restarting replica. It must be stored with the term, and [recovery](replica-recovery.md) raises terms without a vote |
| Believe a higher term that two members show, as a review proposed | The liar and one restarted follower are two. It would end a fork between two elected leaders sooner, but a liar gets that fork within one term too |
| Two members' word for a fork | Founders of which a newer member reaches only one would continue, and that is a crash fault |
| Quorums of four in five | Closes the lost acknowledgement, and survives only one crash |

## Wrong guesses

- **That nothing was worth closing until everything was.** The earlier reviews counted 500 lines for signing every message. Dropping takes about 190, and the liar now needs another fault first.
- **That a follower whose term is ahead needs the leader to step down.** The leader can raise its own term with the forced campaign of a transfer.

[What remains](bugs/member-that-breaks-raft-stops-the-ledger.md).
