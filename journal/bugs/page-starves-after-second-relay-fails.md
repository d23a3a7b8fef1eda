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

**Test.** None yet. One run with a single page of 30 subscriptions and no added delay resumed within 4 s.
