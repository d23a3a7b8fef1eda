# A page with many streams can stall when a second relay behind its proxy fails

Status: fixed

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

**What remained.** The failover still took several of Chromium's delays of 1 to 5 s. In one run of the script, 7 of 30 subscriptions took over 3 s.

**Fix.** The page avoids the failed handshakes (`RedialGate`, web/subscriber/src/driver/redial_gate.ts). After one has failed, a dial of that URL first sends a `HEAD`
request, which all waiting dials share, and fails with it. A relay answers with 204 and `Access-Control-Allow-Origin`, so the page can tell it from a proxy's error page.
All 30 subscriptions then resumed within the script's first poll of 1 s, and the median handshake took 19 ms. Without the fix the last took 6 s, and that median was 2.8 s. After all five relays had been refused for 45 s, the last
subscription resumed in 2 s, against 11 s beside relays without that answer. One run each.

A failed request may also mean a `connect-src` policy, a proxy that passes only upgrades, or a relay of the second release. So the page tests the request once after a
handshake has opened, and redials as before where that test fails. A URL that it has never reached is taken to answer if any other has. One handshake still goes
ahead without a request after 5 s, and then whenever the outage has doubled, at least every 2 minutes.

**Cost.** One request for each relay that a page uses, and one before a redial. A relay that returns unable to answer it, as after a rollback, is found up to 2 minutes late,
and the page counts that time as its outage. The same holds for a relay that never could answer it, if the page has reached only others. Where the request does not work, or a relay
answers it and refuses handshakes, the delays remain.

**Tests.** web/subscriber/test/redial_gate.test.ts, in which 60 dials of a dead relay cost one failed handshake in place of 60. `TestBrowserRedialsADeadRelayWithProbes` and
`TestBrowserReturnsToARelayThatNoLongerAnswersProbes` in test/datapath.
