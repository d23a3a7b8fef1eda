# A relay that learns of a publisher's next run too early never confirms again

Status: fixed

**Found by** one run of the history checker (`TestShortRunKeepsEveryPromise`), on real processes.

**Symptom.** A publisher had nothing confirmed for 60 s after every fault had ended, and did not exit. Four of its five relays forwarded nothing, and
one of them lost pay for it. The publisher had started a minority run on two relays, lost both connections, and started its next run when a third relay answered.
A script with that schedule showed it at its first attempt: `publish` exited with 5, with 1 of 5 acknowledgements.

**Cause.** A subscriber of the third relay showed the next run's proof to the other four, which lacked the last batches of the minority run. A relay discards the batches of a run below
its highest, except in a gap. The publisher held the next run back until they had acknowledged those batches (`maySendGeneration`), so no gap ever opened.
Their run files showed it: all had the next run's first batch as a proof, and none was a witness.

The peers did not help either. A follower discarded the same batches, took the next run's first frame for an omission by the peer, and required three peers to confirm that gap. Only one had the run.

**Wrong guesses.** The key rotation, the election and a false fork. The rotation only caused the minority run.

**Fix.** A publisher holds back no run that the relay has already shown. A follower accepts a gap at once if that peer has sent the whole range. In both cases the
relay then has a gap, which the publisher or a peer fills. The script then passed.

**Cost.** Such a relay receives those batches twice.

**Test.** `TestRelayWithAProofOfTheNextRunConfirmsMessages` in internal/publishercore, and `TestRelayWithAProofOfTheNextRunFollowsItsOnlyCurrentPeer` in internal/relay.
