# Sequence numbers across publisher restarts

## Problem
Receivers find loss by gaps in sequence numbers, and a gap is evidence against a relay. A restarted publisher must
never reuse a number, yet after a crash it cannot know the last one that it sent. Any jump that it makes to be safe
looks like loss at every relay at once.

## Options
These were compared on paper; only the last was built.

| option | cost | why not |
|---|---|---|
| Write-ahead log of messages, so numbering continues exactly | one sync on the path of every batch (0.3 ms at best) | It puts the disk in the latency of every message, and a lost disk still reuses numbers. |
| Ask the relays for their heads | none | An unreachable relay may hold a higher head, and a lying one can claim any. |
| Session number in the high bits, counter restarting at 1 | one sync at start | The last message of a session can be dropped unnoticed, and a script that publishes one line per run makes every message the last. Numbers exceed 2^53, which JavaScript cannot hold. |
| Start at the clock in microseconds; each message names its predecessor | 8 bytes a message, one sync per 100,000 messages | Chosen. |

## Choice
A message is next in order when `previous <= head < sequence`. That one comparison covers normal flow, a restart and a
checkpoint, and receivers need no notion of a session. The stored reservation and the clock protect each other: reuse
needs a lost file and a clock set back, together. A clean close stores each head, so the first message of the next run
still exposes the loss of the last message of this one. After a crash that link is stale, so subscribers ask
every relay for the crashed run's final message; see [head-proofs](head-proofs.md).

## Wrong guess
The first plan was a block reservation alone, with the gap announced by a signed checkpoint. A relay that drops that
checkpoint turns the jump into an unrepairable gap for its subscribers. The link has to be in the message itself.
