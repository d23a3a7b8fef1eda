# A relay behind a NAT without loopback never returned from a maintenance

Status: fixed

**Found by** a tester of the relay operator's tools, who restarted such a relay during its maintenance.

**Cause.** It sent no keepalive until a publisher connected, and got no stream, and so no publisher, while it was absent.

**Fix.** A daemon stores an address that a publisher has confirmed and that it cannot dial. After a restart that counts once a dial has found no other daemon there. A dial that
reaches this daemon or another clears it.

**Cost.** Such a relay sends keepalives after a restart even if its port is no longer forwarded, so an outage of over an epoch then ejects it. Without its data directory it still needs a publisher.

**Wrong guess.** Storing every confirmed address. Any relay that restarts behind a closed port would then be ejected instead of suspended.

**Tests.** `TestPublisherConfirmsAnAddressThatTheRelayCannotDial`, `TestStoredAddressCountsOnlyWhileADialNeitherSucceedsNorFindsAnotherDaemon`.
