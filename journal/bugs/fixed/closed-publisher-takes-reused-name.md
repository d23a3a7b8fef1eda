# The publisher of a closed stream takes over a new stream of that name

Status: fixed

Found by an independent test of the data path.

**How it showed:** After `stream close x` and `stream create x`, a new `publish x` was superseded by the old command, which
still waited for input.

**Cause:** `StreamNames` selected every later stream of those names too, and selecting a stream claims it.

**Fix:** A name selects a stream only in `Open` and in `FindStream`.

**Cost:** None.

**Test:** `TestPublisherOfAClosedStreamLeavesItsNameToTheNextPublisher` in publisher.
