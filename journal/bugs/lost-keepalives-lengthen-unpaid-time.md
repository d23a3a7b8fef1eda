# A relay that stops just after a ledger fault is unpaid from before its stop

Status: open

**Found by.** The history checker's `epoch_unpaid_time`, on an overloaded machine.

**Promise.** A relay's unpaid time never exceeds its real downtime.

**Symptom.** A relay was paused 2.7 s after the last keepalive that the ledger recorded, and was unpaid for 1.4 s more than its pause. Another was killed
0.3 s after a restore had ended, before any keepalive was recorded, and was unpaid for 0.13 s more than its 19 s of downtime.

**Cause.** Unpaid time starts at the first missed keepalive, and the ledger cannot tell a lost one from one that was never sent. A node that is cut
off from the majority acknowledges keepalives for up to 2.5 s, and loses them. The first relay used such a node, as far as the export's presence
reports show. A relay that keeps running reaches another node within the grace and loses nothing, so the excess is below one grace for each stop.

**Not fixed.** No fix was tried. An acknowledgement after the commit would shorten the excess but not remove it, and a later start of the unpaid
time would pay every stop for longer.

**Test.** `TestAcknowledgedKeepaliveIsRecorded` in internal/ledger/node is an expected failure that shows the lost keepalive.
`TestShortRunKeepsEveryPromise` logs unpaid time that this bug explains.
