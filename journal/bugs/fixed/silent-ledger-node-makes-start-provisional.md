# One silent ledger node makes a starting publisher provisional

Status: fixed

**Found by** the history checker's `gaps`, with seed 920104 at 3dae6462.

**Symptom.** The leader was cut off at 404.6 s, and the others answered again from 406.8 s. A publisher started at 406.5 s, logged "the ledger does not answer" at 408.7 s, and five subscriptions got an uncertain gap.
The manual permits that only while the ledger is down. That run was overloaded, and does not show which nodes the publisher tried. The test needs no load.

**Cause.** A publisher with cached routes waits `ledgerTimeout`, 2 s, for its watches on two random members. `findResponsiveNode` leaves a silent member after half of the watch's heartbeat interval at the earliest, which is 2.5 s with 600 s epochs.
By that arithmetic, one silent node of five affects two starts in five. A node that refuses connections does not.

**Fix.** A publisher that has waited for 1 s asks every member for its status. If a majority has answered after 2 s, it waits up to 5 s, as for a run's requests.
Adding the failover time to `ledgerTimeout` would delay every start during an outage.

**Cost.** A start takes 3 s longer if most members answer and the ledger still does not. Two silent nodes that one watch tries in turn can still use up the 5 s. Seed 920104 was not run again.

**Test.** `TestCleanRestartCostsNoGapWhileOneLedgerNodeIsSilent` in test/datapath.
