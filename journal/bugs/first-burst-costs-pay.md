# With a deadline of 500 ms or less, a publisher's first burst can cost a relay some pay

Status: open

**Found by.** The runs of the fix of [publisher-burst-convicts-shared-relay](publisher-burst-convicts-shared-relay.md).

**Promise.** A relay that forwards every batch at once loses no pay.

**Symptom.** In that entry's network, with a deadline of 500 ms, the relay that carried both streams lost 9 of 60,000 in one of four runs.
With 250 ms five relays lost 0.4% to 2.3% of their pay, in two of two runs, so more than the first burst may be late. With one publisher for each stream
none lost any, in one run on a less loaded machine.

**Cause.** Not traced. A relay checks for a late link every 250 ms, so it dials a peer up to that long after half of the deadline. The start of
the first burst is then already late.

**Not fixed.** No fix was tried. The publisher could give a steady stream's frames priority over a burst, or the relay could dial when the late frame arrives.

**Test.** test/reproductions/core/first-burst-costs-pay.sh.
