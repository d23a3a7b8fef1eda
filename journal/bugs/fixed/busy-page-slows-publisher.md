# A slow page slows the publisher

Status: fixed

Found by an independent test of the browser subscriber.

**How it showed:** 100 MB that were offered over 10 s took 25 s beside one page with a busy main thread.

**Cause:** a page closes its socket when too many messages wait, but a busy main thread or a slow link leaves them in TCP. The relay then asked for
backpressure, as for any reader.

**Fix:** a feed whose WebSocket request had an `Origin` header causes no backpressure.

**Rejected:** exempting every WebSocket feed. `subscribe --websocket` is promised backpressure, and sends no such header.

**Cost:** such a page gets a gap once its backlog exceeds what the relay can retain, as its guide says.

**Test:** `TestSlowPageCausesNoBackpressure` in internal/relay.
