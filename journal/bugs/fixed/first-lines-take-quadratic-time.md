# A publisher's first message to each stream takes time quadratic in the streams

Status: fixed

**Found by.** A tester of the limits, with real processes.

**Effect.** One line for each of 16,000 streams took 57.6 s of CPU time.

**Cause.** `FindStream` scanned all streams for each new name.

**Fix.** The streams are indexed by name. That pass takes 2.3 s.

**Cost.** None.

**Test.** None of its own, because tests assert no speed. Every test of `FindStream` uses the index.
