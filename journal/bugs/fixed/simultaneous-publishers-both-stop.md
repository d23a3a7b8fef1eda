# Two publishers that start together both stop as superseded

Status: fixed

Found by an independent test of the data path.

**How it showed:** In about one of 80 pairs both commands exited with 1.

**Cause:** Both claimed the same generation three times, and then each stopped at a relay that followed the other.

**Fix:** Run IDs order the runs of one generation. The higher one claims again, or continues in the next generation, without
a limit.

**Rejected or wrong:** The first version counted a relay's head from the other run as an acknowledgement of the winner's
messages. `TestOverlappingPublishersUnderLinkFaults` found it.

**Cost:** None known.

**Test:** `TestOfTwoPublishersThatKeepTyingOnlyTheLowerRunIDStops` in internal/publishercore.
