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

## One slow reader

The flag first rose at a lag of 16 MiB, and a stream without a declared rate then fell to 1 MiB/s for as long as the reader liked.
A reader that is slow for a burst and one that is slow for ever look the same at first, so the design can only bound the effect.

| Option | Outcome |
|---|---|
| No backpressure without a declared rate | Not built. A relay with hundreds of busy streams has only megabytes free for a burst. |
| A time limit for each connection | Not built. The reader reconnects, and a lying relay needs no reader. |
| A time budget in the publisher | Not built. A fast stream would fall to 1 MiB/s whenever the budget had refilled. |
| The flag rises only near half of what the stream can retain | Chosen. In the test a 40 MiB burst raises none. |
| A reader that is over a minute behind raises none | Chosen. Otherwise one that stays far behind a slow stream flattens all its bursts. |
| The floor is twice the stream's moving average | Chosen. A steady stream is never slowed, and under a lasting flag the floor grows by a factor of e each minute. In the test a new stream of 2 MB/s is slowed at first, and no longer after 90 s. |

The higher floor does not apply while a majority of relays is slow, because it would only overflow the publisher's buffer sooner.
The cost is that backpressure now protects a burst that the reader needs about a minute for, and no longer one of any length.
