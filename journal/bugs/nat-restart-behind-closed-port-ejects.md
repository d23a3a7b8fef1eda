# A relay behind a NAT without loopback that restarts behind a closed port is ejected

Status: open

Known issue (Honest relays): A relay behind a NAT without loopback that restarts while its port is closed stays present, and so is ejected where it should be unpaid.

**Found by.** A tester of the fixes of the audit. The IDs are those of the [lists for testers](../testing/README.md).

- Severity: low to medium. Open. A regression of 16a09702, whose journal entry states it as a cost.
- Promise: operator.md: a relay is unpaid until it reaches itself or a publisher connects. Its table of risks permits the ejection, because the relay sends keepalives.
- Trigger: the relay cannot dial itself, and restarts while its port is no longer forwarded, as after a router's reset.
- Expected: it is absent and unpaid, as with a loopback or with release 77964582.
- Got: it is ejected, and forfeits its held pay.
- Cause: the stored `confirmed-address` counts after a restart without any new evidence. Without it such a relay never returns from a maintenance.
- Runs: 3 of 3. A relay of 77964582 is not ejected, in one run.
- Control: the NAT loops back; it is not ejected.

**Tried.** Undoing [the fix](fixed/nat-relay-never-returns.md) that causes it was rejected: that bug suspended such relays for good in plain use.

**Test.** `relays/nat-restart-behind-closed-port-ejects` in test/reproductions, an expected failure.
