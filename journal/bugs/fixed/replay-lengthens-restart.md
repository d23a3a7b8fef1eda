# A restarted relay delivers nothing until its history has been replayed, and loses that time's pay

Status: fixed

**Found by** an independent test of the promises, under random load and faults.

**Promise.** A restart costs an honest relay at most its pay for that time.

**Symptom.** A relay with billed subscribers carries 16 streams, each of which has sent 8 MB earlier (`T` = 40 s). With a downlink of 50 Mbit/s, a clean restart of 0.8 s cost it the pay
for 20.9 s. With 100 Mbit/s one of 0.6 s cost 2.6 s. Without the earlier messages it lost nothing.

It needs no slow link. On an overloaded host, a relay with six streams of 25 batches a second made no delivery for 6 s after a restart of 1.1 s, while it took 23,000 old batches.
Receipts withheld 33% of an epoch of 15 s.

**Cause.** A relay without history gets each stream from the publisher oldest first, and live batches wait behind that (`getResumePoint` in internal/stream/publishercore/feed.go). `maxReplayBytes`
bounds it to 8 MiB for each stream, but not the sum over a relay's streams. A relay that follows a peer before the publisher has dialed again fetches after sequence 0, which is all that the peer
retains (`startFollowingLocked` in internal/stream/relay/follower.go). Subscribers read from a backup meanwhile, and their receipts count an outage of the primary.

By reading, a replay that outlasts the excused restart of `T/20 + 5 s` also uses up the relay's one excused outage. That was not run.

**Attempt.** With `maxReplayBytes` at 64 KiB the script passed in one run, but the relay's 1,000th live delivery still took 7.5 s, against 3.6 s without earlier messages. That value was not
tested further. It leaves less history for resumed subscriptions when all of a stream's relays restart.

**Fix.** An empty relay gets the latest batch first, from the publisher or a peer. The publisher then sends the history newest first, 32 KiB for each
acknowledgement, and the relay fetches what a subscriber needs sooner from its peers. If no attached relay has the history, it still comes in order.
The same restart then cost no pay, and the 1,000th live delivery took 3.2 s. `TestRestartedRelayGetsRecentHistory` tests both orders.
