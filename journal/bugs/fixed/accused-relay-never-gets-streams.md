# An accused honest relay whose streams closed got no others, and its case and held pay stayed

Status: fixed

**Found by.** An independent check of the promises.

**Symptom.** A relay's port was blocked until the sentinel accused it, and the sponsor then closed its streams. Six epochs later it was active
and present, with no stream and no income. Its case still waited, and none of its held pay had been released.

**Cause.** Two rules waited for each other. The court ordered no panel for a relay without streams, and requeued the case without limit.
Rebalancing gave no position to a relay under audit.

**Fix.** Under rules 3 an active relay without streams is not under audit, so it gets a position. If there is none, its case expires
after three epochs. So does a case of downtime against a relay that stays away; a charge of dropping waits for its return.

**Cost.** A dropper whose streams all close, in a network that has no other for three epochs, escapes a case that has no record.

**Test.** `TestAccusedRelayWithoutStreamsGetsOthers`, `TestCaseThatNoPanelCanHearExpires`.
