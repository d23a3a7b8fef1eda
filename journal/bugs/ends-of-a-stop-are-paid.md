# The ends of a stop are paid, and all of a short one

Status: open

Known issue (Droppers): A stopped relay is paid for up to 40 s of each stop, and for all of one under 30 s.

**Found by** the history checker's `sightings`, whose limits were then widened and written into the guides.

**Promise.** P6: a relay is paid only for time that it served. P8: downtime is excused only if it is unpaid.

**Symptom.** With default epochs, stops of 28 s and of 58 s are each paid for 28 s. A publisher's report can also date a return 5 s early, which exceeds two slots with epochs under 150 s.
Receipts of billed accounts can still withhold that pay.

**Cause.** A sighting covers its slot of 10 s and both neighbours, so that a late or lost keepalive costs a running relay nothing. A publisher counts the delay before its redial as service.

**Not fixed.** Some excess is unavoidable: between two keepalives a stop looks like service. That bounds it by one interval, not by three. Shorter slots would cost more keepalives and reports; none were tried.

**Test.** `TestStoppedRelayIsNotPaid` in internal/ledger/state, an expected failure. `sightings` and `stopped_time` keep the excess from growing.
