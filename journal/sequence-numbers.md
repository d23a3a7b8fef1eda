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

A run names its predecessor's end as exact only from a signed `RunEnd`, and only when three quarters of the relays show a
proof. If a late relay then reveals a later message, the publisher starts another run that is marked uncertain. The same
mechanism continues a run that has used its 2^26 numbers.

The ledger's time first looked like a sufficient lower bound, in whole seconds. A test that crashed a publisher and
restarted every relay within one second showed the standby reusing its numbers. A run now holds its first batch until
network time has passed its generation. Generations count sixteenths of a second, so that usually costs under 63 ms.
The test still failed, because a host with a wrong clock learns the ledger's time only to within a round. Both
publishers now take the median of the times that the relays state.

A lying relay can grant one generation twice, as can a start that reaches only a minority. Each frame therefore names
the run ID of its previous message too, which turns that case into a reported gap, for 8 bytes a batch.

The first draft required proofs from a bare majority. One liar of five could then hide a whole confirmed run, if the two
other relays that had it stayed unreachable. Requiring every relay would turn each restart into a reported gap while any
one relay is down, and a lying majority could still confirm a run and show it to nobody. With three quarters, five relays
tolerate one that is down or one that lies.

Two liars of five can still hide a run that only they and one unreachable relay received. The next publisher then sees four
equal proofs and one silent relay, exactly as after a clean restart with one relay down, so no threshold separates the two
cases. That needs a witness outside the relays, such as each run's generation on the ledger, which is not built.

Subscribers show each relay a proof of the highest run that they have seen, so restarted relays do not confirm a superseded
publisher. The next publisher does not count such a proof toward the three quarters, because the relay has forgotten the rest.
