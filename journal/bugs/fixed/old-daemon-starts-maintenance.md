# After a move, the old daemon kept putting the healthy relay into maintenance

Status: fixed

**Found by** a tester of the relay operator's tools. The old daemon's link lost 15%, and the relay spent 28% of its time in maintenance. A standby also ended a lossy relay's maintenance.

**Cause.** Any daemon with the node key acted for the relay. Four more faults were found by reading:

- A second daemon's start used up a jury's one announcement of a restart.
- Any publisher's connection confirmed the registered address, even one at a former address.
- The daemon's requests had no `known_change_count`, so a delayed one could undo the operator's.
- In a small network one lossy witness could have 10 of the 16 draws of a link test.

**Fix.** Before each request the daemon reads the change count and its record from the ledger, and requires that the address is confirmed and that no other daemon answers there. It announces
no restart if one does. A publisher confirms [only the address that it has dialed](nat-address-is-never-confirmed.md). One witness counts for at most 9 draws.

**Cost.** Two queries and a handshake for each request. A network of two relays enters no maintenance for a link.

**Wrong guess.** Asking the daemon's view. On a lossy link that may still hold the former address.

**Tests.** `TestDaemonAtAnotherAddressNeitherStartsNorEndsAMaintenance`, `TestDelayedEntryDoesNotUndoTheOperatorsEndOfAMaintenance`, `TestPublisherWithAnOutdatedRouteConfirmsNoAddress`,
`TestOneLossyWitnessIsNoSharedLoss`, `TestOnlyTheDaemonAtTheRegisteredAddressAnnouncesARestart`.
