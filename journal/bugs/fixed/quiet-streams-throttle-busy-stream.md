# A publisher's quiet streams hold its busy stream far below the declared rate

Status: fixed

Found by an independent test of the clients.

**Promise:** `Publish` waits only while no relay keeps up, or slows to the declared rate for a lagging reader or a slow majority, and
one stream does not stop the others (docs/publisher.md, Confirmation).

**How it showed:** one `publisher.Open` with the default `Config` has sent 40 kB to each of 4,000 streams, and everything is confirmed.
It then offers 1,000 messages/s of 2 kB to a stream that declares 2,000, with healthy relays and no subscriber. `Publish` accepts about
300 a second, and logs nothing. 2 of 2 runs. After only 4 kB to each quiet stream it accepts all 1,000.

**Cause:** confirmed batches stay for the retention time, and count against the `Budget` (internal/publishercore/history.go) as
unconfirmed ones do. A stream evicts only its own, and only down to the free size, so with n streams about 1/(n+1) of `BufferSize`
stays free. That is also the busy stream's window: `admitMessage` (admission.go) refuses while `isFull`, whatever the declared rate.
The window is below the 256 KiB after which a relay acknowledges at once, and a blocked `Publish` sends no `Ping`, so each window waits
for the relay's maintenance interval of 250 ms. By the same code (not run), a short outage of a majority overflows that small share,
and fails every later `Flush`.

**Fix:** batches that every attached relay has acknowledged leave half of the budget free (`releaseReserve`).

**Failed attempt:** applying every limit at each `Ack` evicted a batch as soon as a majority had it, and the slowest relay then had gaps.

**Cost:** one busy stream keeps a quarter of `BufferSize` for a relay that reconnects, not half. Peers fill the rest.

**Test:** `TestConfirmedHistoryOfQuietStreamsLeavesMemoryForABusyOne` in internal/publishercore.
