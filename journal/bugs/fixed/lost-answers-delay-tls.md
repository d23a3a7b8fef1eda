# A client whose datagrams are lost is slow to turn to TLS

Status: fixed

**Symptom.** A Go client whose path drops large datagrams waits 26 s before it uses TLS, and again after each restart of the issuer meanwhile. While a starved issuer answers over a second late, a client that loses datagrams can also take over 90 s to join.

**Found by.** The history checker's probe `joins`, with seed 910403 and `--probe-duration 100s`: 1 of 1,012 clients that got only small datagrams had no ticket after 90 s. Seed 910402 passed.

**Cause.** The client cannot tell a lost answer from a wait in the issuer's queue.

**Tried.** The issuer follows the second copy of an answer with a part that has no content, and a client that has no other part turns to TLS. Earlier clients ignore that packet. In five runs of
the probe the slowest such join then took 7 to 19 s in place of 78 to over 90. In three more runs on starved processors, 14 clients that lost 30% of their datagrams still failed,
probably because each slow offer renewed the [deferral of TLS](../../../docs/admission.md#overload).

**Fix.** A packet of a type of its own follows the third and each later copy. A client that has it, and no new part a second later, turns to TLS. The wait without any such packet
[adds up over attempts](large-datagram-loss-blocks-join.md), and so over restarts of the issuer.

**Wrong guesses.** Failing at that packet alone gave up an answer whose parts arrived one in each copy, and also failed when the packet overtook a part.

**Cost.** One small packet from the third copy on. A client that loses three copies in a row sends no datagram for an hour. The starved issuer with 30% loss was not measured again.

**Test.** `TestTLSSoonFollowsLostAnswers` in internal/stream/issuerclient.
