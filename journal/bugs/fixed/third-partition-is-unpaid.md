# Short partitions of the ledger stop being paid three epochs after the first

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** Of three partitions of 12 s, 1.75 epochs apart, the third was never listed. Its epochs paid 85,000 and 66,000 of 100,000.

**Cause.** Pay asked for reports only while the court excused all relays. The court stops that for stake that keeps disappearing.

**Fix.** Under rules 5 [pay has its own outages](../../sighting-outages.md), which start anew after each sighting.

**Cost.** Publishers keep reporting while over 15% of the stake flaps.

**Test.** `TestThirdPartitionIsPaid` in internal/ledger/state.
