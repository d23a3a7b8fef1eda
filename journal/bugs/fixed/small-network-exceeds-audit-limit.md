# A silent relay raises a small network's audit traffic over 1%

Status: fixed

**Found by.** The trials of the [counting juries](../../counting-jury.md).

**Promise.** Audit messages stay under 1% of the deliveries of any three epochs.

**Symptom.** The trials' pilot, with 400 deliveries/s and one silent relay, in virtual time with seeds 0 to 19:

| relays | runs over 1%, of 20, and the worst: with a sentinel | without |
|---|---|---|
| 10 | 1; 1.01% | 11; 1.11% |
| 40 | 0 | 4; 1.11% |

Other seeds, some with 5 to 7 relays for each stream, reached 1.17% without a sentinel and 1.06% with one. An earlier build of the counting juries reached 1.19%.

**Cause** (read, not traced). Panels, peers, reports and receipts each have a bound of their own, and nothing bounds their sum. One relay is a large part of so small a network, and its
subscribers' reports and receipts come on top of the juries.

**Fix.** Each peer could owe 180 messages, ten times its budget here, and the panels' overdrafts were forgiven. A peer now stays within its share of every three epochs, and
[the pool](../../audit-pool.md) is charged for overdrafts and for receipts.

**Test.** `TestPilotWithoutASentinelKeepsAuditTrafficUnderItsLimit` in internal/sim/trials.
