# A hanging relay's loss is not claimed beyond 16 subscriptions of one client

Status: fixed

**Found by.** A review of the subscriber's dial limits.

**Symptom.** A relay accepts connections and answers nothing. Of a client's subscriptions to it, all but 16 at a time counted no loss. With 600
billed subscriptions of one client at such a relay (`T` = 30 s), receipts withheld 22%, 68% and 87% of its pay in three epochs.

**Cause.** A client runs 16 handshakes with one relay at once. A subscription excuses its primary while its dial waits, because the wait is
the client's own when thousands reconnect. Here the relay's unanswered handshakes caused it.

**Fix.** A relay hangs once a handshake is overdue and it has accepted none since that one began. The dials that wait for it then count as
started. They count as queued again as soon as it accepts one, so an honest relay does not pay for the time that the queue takes to drain.
One run of the same network then withheld 81%, 99.7% and 99.7%, and nothing from the other relays.

**Cost.** None measured. A handshake is overdue after 2.5 s, or up to 5 s while all of the host's are slow, and loss that falls due before
that is still excused. The browser's subscriber excuses no wait.

**Test.** `TestDialIsNotQueuedWhileItsRelayHangs` in subscriber.
