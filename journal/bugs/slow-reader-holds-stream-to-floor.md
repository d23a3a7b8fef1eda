# One slow reader can hold a stream to its floor rate

Status: open

Known issue (Stalls and wrong reports): One slow reader can hold a stream to its declared rate.

**Found by** a review of the design.

**Symptom.** While one relay asks for backpressure, `Publish` admits only the stream's declared rate, or without one twice its moving average.
A burst above that is delayed for every subscriber.

**Cause.** A slow reader is promised its backlog, and a relay's memory is bounded, so only slowing the publisher can keep that promise.

**Failed attempt.** The publisher slowed only when a majority of the relays asked. With a `history_mib` of 64 and a reader at 3 MB/s, a burst of 70 MB
then took 10 s in place of 32 s, and the reader got 5,653 of 7,000 confirmed lines in place of all. One run each; that build also had the attempt of
[goodput-falls-under-overload](fixed/goodput-falls-under-overload.md). A loss is worse than the delay, so a fix needs a backlog on disk, which was not built.

**No further attempt** (by reasoning). A burst's excess over the reader's rate must be stored, dropped or delayed. Dropping it is the failed attempt. A store of any bounded size,
whether on a relay's disk or in the publisher's buffer, only raises the size of the burst that is delayed, as `history_mib` does. A store at the subscriber does not help one whose link is slow.

**Earlier options.** [relay-backpressure](../relay-backpressure.md) has them: a reader now causes this only near half of
what the stream can retain, and for a minute of lag. Removing it would turn the delay into lost messages.

**Test.** `TestOneRelaysSlowReaderDelaysNoOtherSubscriber` in internal/stream/publishercore is an expected failure.

**A setting that never slows the publisher** was rejected too, because it exists: a stream that declares its burst rate is never slowed below it.
