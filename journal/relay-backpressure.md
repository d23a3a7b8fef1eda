# Bursts, slow readers and frozen readers

## Problem

At 07b094b a stream kept at most 8 MiB, and a reader that fell further behind was closed. A piped burst lost most of its
messages although the subscriber never stopped reading. Waiting for every reader is no answer, because a frozen one would
stop the stream.

## Options

The first three were rejected by reasoning, and not built.

| Option | Outcome |
|---|---|
| Stop reading the publisher's socket | One connection carries many streams, so one slow reader would stall them all. |
| A credit window for each stream | Batches would wait after they were timestamped. One slow ticket holder could make an honest relay late in an auditor's eyes. |
| Backpressure whenever a reader is far behind | A frozen reader would slow the start of every burst, until a timeout exposed it. |
| A flag in the `Ack` that slows `Publish` itself, raised only by a write to a reader that is far behind | Chosen. Nothing waits after its timestamp. A frozen reader accepts no write once its socket buffers are full, so it never raises the flag. |

The history became elastic as well. A stream may keep as many unread bytes as remain free in the relay, which is the
dynamic threshold of shared switch buffers: one stream gets half the memory, and n streams get 1/(n+1) each. In the tests
a paused reader gets all of a 64 MiB burst by default. With 32 MiB in all, a reader at a quarter of the publisher's speed
gets 64 MiB through backpressure.

## Wrong guesses

- I first kept a burst only for readers on the same relay. A backup has no cursor until the primary fails, so it had
  already evicted what the subscriber came for. Batches now count as unread for as long as a subscriber may take to
  notice a silent primary.
- Fixed 64 KiB segments suited 200 B messages. They hold only three 16 KiB batches, so 7 MiB did not fit in 8 MiB.
  A finished segment with much spare room is now copied to its size.
- A relay without a publisher link picked peers at random, with a doubling delay. In one of four test runs it had not tried
  all three peers after about ten minutes of its clock. It now rotates through them.

## Removed

Version 1 held live messages for up to 6 s while it asked peers to fill a gap. Subscribers now repair from a backup
themselves, so the relay declares the gap and goes on.
