# One slow reader can hold a stream to its floor rate

Status: open

**Found by** a review of the design.

**Symptom.** While one relay asks for backpressure, `Publish` admits only the stream's declared rate, or without one twice its moving average.
A burst above that is delayed for every subscriber.

**Cause.** A slow reader is promised its backlog, and a relay's memory is bounded, so only slowing the publisher can keep that promise.

**No further fix was tried.** [relay-backpressure](../relay-backpressure.md) has the options that were: a reader now causes this only near half of
what the stream can retain, and for a minute of lag. Removing it would turn the delay into lost messages.

**Test.** `TestOneRelaysSlowReaderDelaysNoOtherSubscriber` in internal/publishercore is an expected failure.
