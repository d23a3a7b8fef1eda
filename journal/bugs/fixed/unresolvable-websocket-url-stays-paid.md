# A relay whose WebSocket host name does not resolve is neither ejected nor suspended

Status: fixed

**Found by.** An independent test of the core's promises.

**Promise.** A relay that loses at least 10%, by any cause and over TLS or WebSocket, is ejected. One whose name nobody resolves is suspended instead.

**Symptom.** A relay registered a working TLS address, and a WebSocket URL whose host name did not resolve. Half of its subscribers used WebSocket.
After six epochs and three verdicts of `unpaid` it was active, had kept 69% of its pay, and `relay quality` called it `clean` in every other epoch.
Where all used WebSocket it served nobody, and kept 58%. With a name that resolved to a closed port it was ejected and kept nothing, as it
was with the unresolvable name in the second release. After `relay leave` it still held its position eight epochs later, as in
[unroutable-relay-never-leaves](unroutable-relay-never-leaves.md).

**Cause.** Since [sentinel-without-dns-burns-pay](sentinel-without-dns-burns-pay.md), one failed lookup of either endpoint sets `lacksRoute`
(internal/audit/engine.go). The juror then votes a shared outage, which never ejects, and the sentinel claims no path fault of that epoch and
leaves the sample out of the quality. The suspension that should follow needs failed handshakes, but `attemptHandshake`
(internal/auditnode/handshake.go) dials only the TLS address.

**Fix.** Once a juror's samples prove more than the allowed loss, and one lacked a route, its handshakes also need a route to the WebSocket URL.
Under rules 3 the next case has `follows_missing_route`, so the juries on the suspended relay need one too. In the reproduction the relay was suspended at
the end of its second epoch, and stayed so. With a notice it lost its position then.

Trying the URL in every handshake was rejected: one that nobody uses would then keep a relay suspended after any outage.

**Cost.** The relay is suspended and not ejected, as for its TLS address. It kept 73% of its pay until then, and `relay quality` still counts no failed sample.
A relay that is suspended for its TLS address needs a route to both of its addresses to return.

**Test.** `TestRelayWithoutARouteToItsWebSocketURLIsUnreachable` in internal/audit, `TestHandshakeNeedsOnlyARouteToTheWebSocketURL` in internal/auditnode,
and `TestOnlyTheSuccessorOfAMissingRouteFollowsOne` in internal/ledger/state.
