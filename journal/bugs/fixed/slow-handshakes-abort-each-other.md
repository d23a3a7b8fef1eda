# On a slow path, a page aborts its own handshakes with relays behind one proxy

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** The browser subscriber behaves as the Go one, and relays behind one proxy should share its host name
(docs/browser-subscriber.md).

**Symptom.** Five healthy relays are paths of one proxy, and a WebSocket handshake takes 1.8 s, as on a satellite link. In Chromium
`Subscription.open` took 9.5 s in two runs, and failed after its 20 s in a third, as it did with twelve relays. It takes 8.8 s at 1.1 s
a handshake, and 2.7 s at 0.6 s. With a port for each relay, or with the bundle from before b833f0f, it takes 1.9 s.

**Cause.** After 500 ms the subscription dials a backup, and `advanceQueue` (web/subscriber/src/driver/handshake_queue.ts) aborted the
primary's handshake for it. A turn grows only with the least abort count of the waiting URLs, and the widening search keeps adding
untried ones. Every relay is therefore aborted at 0.5 s, and again at 1 s, while the links' connect timeouts run.

**Fix.** Time alone cannot tell a slow path from a frozen relay. After 500 ms the page sends a `HEAD` request to each waiting URL, which a
browser does not queue behind handshakes. It aborts a handshake only for a URL that has answered, and only after four times that answer's
duration. Each abort in a row doubles that time, because a proxy may answer the request itself. A relay closes the connection after its answer.

**Cost.** One request for each waiting URL while a handshake is overdue. A frozen relay blocks the others until its connect timeout if
the page's `connect-src` policy forbids the request, or if six such requests hang on an HTTP/1.1 proxy.

**Test.** `TestBrowserOnASlowPathAbortsNoHandshakeBehindASharedProxy` in test/datapath, and web/subscriber/test/handshake_queue.test.ts.
