# One frozen relay blocks a page's connections to all relays behind the same proxy

Status: fixed

Found by an independent test of the browser subscriber.

**How it showed:** with one of five relays frozen, most of a page's ten subscriptions took 5 to 20 s to open. They now take at most 0.7 s.

**Cause:** a browser runs one WebSocket handshake at a time for each address and port, so every dial waited behind those of the frozen relay.

**Fix:** the page orders its own handshakes with each host and port (web/subscriber/src/driver/handshake_queue.ts). It aborts an overdue one
when a waiting URL [answers a probe](slow-handshakes-abort-each-other.md), and tries the URLs that were aborted least first.

**Limit:** a page cannot see that two host names have one address. Aborting handshakes across host names would slow every page on a slow path.

**Tests:** `TestBrowserReachesTheOnlyRelayThatAnswersBehindASharedProxy` in test/datapath, and web/subscriber/test/handshake_queue.test.ts.
