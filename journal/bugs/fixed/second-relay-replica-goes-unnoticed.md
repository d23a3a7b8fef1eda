# A second daemon with a relay's key or directory runs unnoticed

Status: fixed

**Found by** reading what `replicas: 2`, or a rolling update, would do.

**Symptom** (read). A relay checked its public address with a handshake for its own key, which a replica passes too. Behind one load balancer the publisher
feeds only one of the two. At another address, the replica's keepalives turn an outage of the original into a relay that is present and unreachable, which is ejected.
Relays and sponsor daemons also took no lock on their data directory.

**Fix.** A daemon answers the check with a random instance ID, and the check has eight connections. If they reach only another daemon, the address stays unconfirmed.
If they reach both, the daemon exits; a confirmed one checks no more, so the newer one leaves. Only a foreign ID counts as a replica, so that a flood
or a proxy that drops connections cannot end a relay. Each directory has a lock file.

A sponsor's daemon asks the registered addresses of its indexes in the same way, again and again, which also finds a forgotten `issuer_index`. Behind one load balancer
the daemon that started later exits. A wrong index only sets a metric: removing an issuer from the list shifts the others' indexes, and must not stop them.

**Cost.** Eight handshakes for each index and check, which is every five minutes after the first few. The simulator counts their bytes as audit bytes, but not as messages.

**Limits.** Two replicas that start together can both exit, or one can confirm before the other listens. A load balancer that hashes the source address hides
a replica from half of the checks, and a publisher's connection before the first check confirms the address.

**Tests.** `TestSecondReplicaBehindTheRelaysAddressExits` and `TestSecondReplicaAtAnotherAddressIsUnconfirmedUntilTheRelayMoves` in internal/daemon/relaynode;
`TestNewerReplicaBehindAnIssuersAddressExits` in internal/daemon/sponsornode; `TestDataDirectoryServesOneDaemonAtATime` in internal/cli.
