# A restarted publisher needs over 5 s when relays restart with it

Status: open

Known issue (Stalls and wrong reports): At full scale, publishers that restarted together with a tenth of the relays took up to 8 s to publish again. The simulator allows 5 s.

**Found by** two [runs on real machines](../full-scale.md#what-the-full-run-found). The publisher logs that the ledger has not registered the run for 5 s.

**Cause.** Not traced. A network of 100 relays on one machine did not show it.

**Test.** `scenarios/full.toml` exits with 1, with messages missing from 1,383 to 1,385 s. It has no reproduction on one machine yet.
