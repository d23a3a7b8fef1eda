# A page with many streams can stall when a second relay behind its proxy fails

Status: open

**Found by.** An independent test of the clients.

**Promise.** A backup takes over from a stopped relay in about a second (docs/subscriber.md, What to expect).

**Symptom.** Five relays are behind one proxy, with a round trip of 20 ms. The proxy's connections to one are refused for 250 s, and another is then killed. In three
of seven pages with 30 or 60 subscriptions, 7 to 15 subscriptions received nothing until the run ended, 45 or 70 s later. One of the three had the fix for
[slow reconnection](page-with-many-streams-reconnects-slowly.md). Two pages of the second release resumed within 10 s. A Go client took under a second, and so did a
page whose two faults were 2 s apart. Five of the seven pages shared one overloaded run, in which other streams stalled for up to 8 s too.

**Cause** (by reading). The redials of the first relay fail for so long that Chromium delays every handshake by seconds. They fill `HandshakeQueue`
(web/subscriber/src/driver/handshake_queue.ts), and the wait in it counts toward a link's connect timeout. A handshake with a healthy relay is therefore closed
before its delay ends. Handshakes overlap only after one has succeeded.

**Partial fix.** After a failure the queue takes the newest handshake with the URL that has failed least. That alone left stalls of 29 and 34 s, because
each turn was aborted before the browser's delay had passed. So once a handshake has taken a second to be accepted or refused, each turn starts all that wait for its URL, and
is not aborted for 5 s. In one run at a load average over 100, every subscription of three pages then resumed, within 7, 7 and 12 s. A page without either change
had one that stalled for 55 s. web/subscriber/test/handshake_queue.test.ts tests both rules.

**Cost.** On a path whose handshakes take a second, a frozen relay holds up the others behind its proxy for 5 s.

**What remains.** The failover still takes several of Chromium's delays of 1 to 5 s, and not a second. A page would have to avoid the failed
handshakes, as by redialing a dead relay only after it has answered an HTTP request. A `no-cors` request cannot tell that answer from a proxy's error page. Not tried.

**Test.** test/reproductions/clients/page-starves-after-second-relay-fails.sh shows what remains. In one run 7 of 30 subscriptions took over 3 s, and none in the control.
