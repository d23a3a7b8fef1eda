# A relay that has left and restarted hides a takeover

Status: fixed

**Found by** a test in the publisher's model, during the fix of [move-beside-burst-gives-gap](move-beside-burst-gives-gap.md). It was not shown on
real processes.

**Symptom.** As in [move-during-partition-revives-run](move-during-partition-revives-run.md), if the replaced relay restarts and the first publisher
reaches it. That publisher gets messages confirmed below the standby's run, and no uncertain run follows.

**Cause.** The relay refuses the stream without a proof. An empty proof decodes without an error, so it counted as showing no later run.

**Fix.** Such a relay counts as lost, as the changelog already said of relays of the second release.

**Cost.** A publisher that learns of a move only after a majority has left and forgotten the stream continues with a possible gap.

**Test.** `TestRefusalWithoutAProofExcludesNoTakeover` in internal/publishercore.
