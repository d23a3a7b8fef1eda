# A page with many streams stalls for most of a minute after its network returns

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** The browser subscriber behaves as the Go one (docs/browser-subscriber.md), and streams flow wherever publisher, relay and subscriber reach one another.

**Symptom.** A page in Chromium has 60 subscriptions on five relays, and its connections are refused for 60 s. Afterwards every relay answers at once, but over half of
the subscriptions stay stalled for 20 s, and the last for 45 to 57 s. With 30 subscriptions the last takes 21 s, and with ten 6 s. A Go client with 30 takes under 3 s,
and so does the page after an outage of 2 s. It is a regression: the second release, which has no `HandshakeQueue`, resumes all 60 within 2 s.

**Cause.** Each subscription redials by itself, so the page's failed handshakes grow with its subscriptions. Chromium delays every WebSocket of a page by up to 5 s
while its recent failures far outnumber its successes. The median handshake on loopback took 1.3 s after the outage, against 13 ms. Chromium's part is inferred from these times.
`HandshakeQueue` (web/subscriber/src/driver/handshake_queue.ts) runs one handshake at a time for each origin, so the delays add up. The wait in that queue counts toward
a link's timeouts, which `LinkQueued` prevents in Go, so waiting links dial backups and are closed during their handshakes.

**Without an outage.** The queue alone makes a page with 50 subscriptions need 144 handshakes and 36 s to open them through one proxy at a round trip of 100 ms, where 50 handshakes
take 15 s. Over a quarter of them exceed the default `openTimeoutMs`. That was one run, and has no script.

**Fix.** After a handshake that took over 500 ms has opened, the queue starts all that wait for the same URL together, so their delays overlap. The 60 subscriptions
then resumed within 5 and 6 s in two runs, and within 11 s behind one proxy. Chromium's source confirms the cause: `CalculateDelay` in
services/network/websocket_throttler.cc doubles the delay for each pending handshake, and for each failure per success.

**Rejected** (by reading). Always starting one URL's handshakes together. Sixteen that are pending at a frozen relay would delay every other by 1 to 5 s.

**Cost.** A relay that freezes just after a slow handshake holds up the others behind its proxy for 5 s. The wait in the queue still counts toward a link's
timeouts, and the case without an outage was not run again.

**Test.** web/subscriber/test/handshake_queue.test.ts.
