# --latest prints a replaced value without a gap when it reaches a minority

Status: fixed

**Found by.** A tester who checked a record of requests against the promises.

**Symptom.** The subscriber reached only one of five relays, which had missed a confirmed message. `subscribe --latest --count 1` printed the replaced value,
and exited with 0.

**Cause.** Without a majority the core started at its best proof, and reported nothing.

**Fix.** It then reports a possible gap before the values, unless half of the relays have shown a current proof, all have answered, a majority knows no frame of
the stream, or a frame was published after the first answer. Until its 2 s are over it redials the relays that refused.

**Cost.** A start that finds no majority takes the whole 2 s, and the command exits with 1. A replaced publisher that still feeds a minority hides the gap until
the partition ends.

**Wrong guesses.** See [positions-and-listings](../../positions-and-listings.md).

**Test.** The scenarios `latest_of_a_minority_begins_with_a_gap` and `latest_of_an_unpublished_stream_is_no_gap` in internal/stream/subscribercore, whose
vectors the browser core replays.
