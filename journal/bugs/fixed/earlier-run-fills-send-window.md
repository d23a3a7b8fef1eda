# A publisher with over 1 MiB of an earlier run confirms nothing after its relays restart

Status: fixed

**Found by** an independent test of the clients under random faults, on real processes.

**Promise.** Streams keep flowing wherever publisher, relay and subscriber reach one another.

**Symptom.** A publisher started while three of five relays were down, published 2 MiB, and began its next run when they returned. All relays then restarted with intact disks.
No later message was delivered or confirmed, and `publish` exited with 5, with 0 of 5 acknowledgements. With 0.5 MiB, or with the second release, it exits with 0.

**Cause.** A restarted relay knows the later run from its run file, and has no head. The publisher replays its history, and the relay discards the earlier run's batches without acknowledging them.
They fill the send window (`hasWindow`), so no frame of the later run leaves. Each new `Attach` repeats this, until those batches have left the history. A subscriber's proof of the later run has the same effect.
A relay with a subscriber recovers if a peer still has a head.

**Fix.** The publisher skips the batches below the run that a relay follows, also if that is another publisher's, and they count toward no window. The relay's gap then requests the unconfirmed ones.
Only exempting them from the window would replay up to 8 MiB without an acknowledgement, which a slow link would restart every 5 s.

**Test.** `TestEarlierRunFillsNoSendWindowOfARelayThatHasLeftIt` and `TestEarlierRunFillsNoSendWindowOfARelayThatFollowsAnotherPublisher` in internal/publishercore.
