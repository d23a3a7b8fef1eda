# A relay that was silent at the activation of rules 4 changes the replayed history

Status: fixed

**Found by.** A tester of the operators' tools, at 03eb5fd5, which was never released.

**Symptom.** `verify` rejected a history of 77964582 in which relays without a position were paused at the activation.

**Cause.** The conversion from rules 3 had begun to settle such a relay's undecided time.

**Fix.** As for [activation-history-replays-differently](activation-history-replays-differently.md), with the same cost and test.
