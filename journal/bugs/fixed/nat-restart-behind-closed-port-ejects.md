# A relay behind a NAT without loopback that restarted behind a closed port was ejected

Status: fixed

**Found by** a tester of the fixes of the audit, in 3 of 3 runs. It was a regression of [nat-relay-never-returns](nat-relay-never-returns.md).

**Symptom.** The relay cannot dial itself, and restarts while its port is no longer forwarded. It stayed present, so it was ejected where it should be absent and unpaid.

**Cause.** The stored `confirmed-address` counted after a restart without any new evidence, and nothing could refute it.

**Fix.** Until a client has connected, the daemon withdraws a stored address while it has streams and a sentinel or a panel has seen it fail. Auditors dial it then, so with an open port
a client arrives, which confirms the address for good. Otherwise the relay is absent, and its silence is exempt. It tries again after four epochs, when the court has forgotten that outage.

**Rejected.**

- Undoing the earlier fix suspends such relays for good after a maintenance.
- A timeout for the first publisher makes a relay with only idle streams absent.
- A retry as soon as the streams are gone turns one outage into many, which eject.
- Counting flags would let a cartel make the relay absent.

**Cost.** Once the port is open again, the relay returns only at its next retry or restart. Each retry leaves its streams one relay short until the next accusation.

**Tests.** `TestStoredAddressIsWithdrawnWhileAnAccusedRelayHasNoClient`, and `relays/nat-restart-behind-closed-port-ejects` in test/reproductions.
