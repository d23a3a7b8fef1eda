# A page with an embedder policy waits 5 s for a frozen relay behind a shared proxy

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** A page keeps a relay that hangs from blocking the others behind the same proxy, and a backup takes over in about a second
(docs/browser-subscriber.md; docs/subscriber.md, What to expect).

**Symptom.** One of five relays is paused. In a page with `Cross-Origin-Embedder-Policy: require-corp`, which `SharedArrayBuffer` needs, the
subscription whose primary is that relay opens after 5 s. Without the header it takes 0.6 s.

**Cause.** `sendHttpProbe` (web/subscriber/src/driver/handshake_queue.ts) is a `no-cors` request. The policy blocks its response, because the relay sends
no `Cross-Origin-Resource-Policy`, and a failed probe permits no abort.

**Fix.** A relay's WebSocket endpoint answers with `Cross-Origin-Resource-Policy: cross-origin`. The response holds only a fixed error text.

**Rejected.** Taking a failed probe for an answer. One that `connect-src` forbids fails at once, and would make a page on a slow path abort its handshakes.

**Cost.** None. Such a page still waits 5 s if the other relays are of the second release, or if the proxy removes the header.

**Test.** `TestBrowserWithAnEmbedderPolicyLeavesAFrozenHandshakeAfterAProbe` in test/datapath.
