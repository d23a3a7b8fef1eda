# A client whose datagrams are lost is slow to turn to TLS

Status: open

Known issue (Stalls and wrong reports): A Go client whose path drops large datagrams waits 26 s before it uses TLS, and again after each restart of the issuer meanwhile. While a starved issuer answers over a second late, a client that loses datagrams can also take over 90 s to join.

**Found by.** The history checker's probe `joins`, with seed 910403 and `--probe-duration 100s`: 1 of 1,012 clients that got only small datagrams had no ticket after 90 s. Seed 910402 passed.

**Cause.** The client cannot tell a lost answer from a wait in the issuer's queue.

**Tried.** The issuer follows the second copy of an answer with a part that has no content, and a client that has no other part turns to TLS. Earlier clients ignore that packet. In five runs of
the probe the slowest such join then took 7 to 19 s in place of 78 to over 90. It is not in the product: it adds a special case, and has had no review. Commit dd0eb653 has it. In three more runs on starved processors, 14 clients that lost 30% of their datagrams still failed,
probably because each slow offer renewed the [deferral of TLS](../../docs/admission.md#overload).

**Test.** `TestTLSSoonFollowsLostAnswers` in internal/stream/issuerclient, an expected failure.
