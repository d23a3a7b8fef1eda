# After a rolling restart, one stopped relay gives `--latest` a possible gap

Status: open

Known issue (Stalls and wrong reports): After all relays of a stream without a publisher have restarted, one stopped relay gives `--latest` a possible gap, although its values are right.

**Found by.** A tester of the fixes of the subscriber. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** low: the values are right, but each start takes 2 s and exits with 1. New since 77964582.
- **Promise:** docs/subscriber.md, "Last values": a possible gap precedes them if fewer than a majority answer.
- **Trigger:** the publisher ends, all five relays restart in turn, and one is then stopped.
- **Expected:** exit code 0, because four of five answer.
- **Got:** the value, a possible gap and exit code 1.
- **Cause:** `hasLatestProof` counts no restored proof, since a relay may have lost a confirmed message in a crash. The guide does not say so.
- **Runs:** 3 of 3.
- **Control:** all relays run: exit code 0.

**Tried.** Nothing. Counting restored proofs could hide a real loss, so the guide now states the gap.

**Test.** `watchlists/restarted-relays-give-latest-a-gap` in test/reproductions, an expected failure.
