# A jury acquits a relay that closes each connection after its acknowledgement

Status: fixed

**Found by.** An independent test of audits and verdicts, on real processes.

**Promise.** A relay that loses at least 10%, by any cause, is ejected within three epochs.

**Symptom.** A proxy before one of eight relays closed each WebSocket connection after the `SubscribeAck`, so half of its audience got no batch from it.
The stream had 170 batches/s and the default deadline, and `T` was 20 s. The sentinel withheld the relay's pay and accused it in every epoch.
Five juries in a row acquitted it, and no juror had a failed sample. A relay that closes before the acknowledgement is ejected in 2.5 epochs.

**Cause.** A sample confirms an outage with a dial half a deadline after a control's frame. The head in that dial's `SubscribeAck` is then hundreds of batches further.
`ticket.Series.ObserveHeader` counts them against the sample's ticket, which covers 24, although the sample has received none. `runSample` (internal/audit/auditnode/sample.go) then calls `EndEarly`,
which discards the unconfirmed outage. The seat counts only its served samples. The modelled samples of internal/audit have no ticket limit, and so do not show this.

**Tried.** A diagnostic build did not count an acknowledgement against the ticket during an outage. Its first jury ejected the relay, in two of two runs.
It was not kept. By reading, an honest relay counts the batches that a broken connection has lost against the ticket, and then acknowledges the redial and pauses its feed.
That build would count the pause as an outage. A confirming dial with a new key and ticket would tell the two apart, and was not tried.

**Wrong guess.** The first proxy closed after the first WebSocket message with a `SubscribeAck`. On a resumed link that message holds the backlog too, so the relay delivered in time.

**Test.** test/reproductions/core/close-after-acknowledgement-acquits-relay.sh.

**Fix.** An acknowledgement whose head lies beyond the last ticket no longer ends a sample that is confirming an outage. The outage counts if the relay closes that link too, and not if it keeps it open, as one that pauses the feed does. `TestRelayMayPauseButNotCloseALinkWithoutATicket` has both. The script ejected the relay with `T` = 40 s. With its own 20 s every jury confirmed the loss, but the follow-up window was too short. A relay that closes the first link, and is silent on the resumed one, still voids such a sample.
