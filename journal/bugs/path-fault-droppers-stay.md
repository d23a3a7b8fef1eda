# A relay that is late, silent or refuses for a tenth of its traffic is often not ejected

Status: open

Known issue (Droppers): A relay that is late, silent or refuses for a part of its traffic can outlast three epochs: in the trials about 3% of them at exactly 10% loss, and a quarter when 5% of the relays do so at once; 16 relays in the full-scale run on real machines, three of which failed 95% of their deliveries; and most in small networks or with short epochs.

**Found by.** The statistical trials; see [path-fault-limits](../path-fault-limits.md).

**Symptom.** Five of 100 relays deliver late for 15% of the time. None was ejected within three epochs, in four seeds.
Of five that were silent on their quietest streams, at most one was. Five that skipped 15% of their batches were all
ejected.

**Cause.** A bad path of the auditor's own could cause these faults, so a sentinel's record proves nothing, and each
juror needs its own samples and controls. The panels' share of the 1% audit budget buys too few of them below about 600
relays or 20 million deliveries an epoch, or when many relays drop at once.

**Not fixed.** The journal entry above lists what was tried. Telling 1% from 10% at an error of 1e-4 takes about 64
samples, so the smallest networks cannot keep both promises. Larger ones could, with another design of the jury: each of 21 seats now
pays for a whole proof.

**Tried since, without a gain.** Jurors give up to half of their samples to streams that are wholly down, and start at once. That
only pays for the second proof that [a partition's excuse](fixed/partition-convicts-honest-relay.md) needs: `silent-droppers` has 8 of 64
outcomes, as before. `streamjury status` warns below the size above. That size is measured for one dropper, and is no exact limit, which
would depend on the number of droppers and on their streams.

**With [counting juries](../counting-jury.md),** a seat no longer pays for a whole proof, but an ejection needs two juries. Of 10 droppers at once among 600 relays, 58% have
their outcome, against 18% before. Of 30 it is 23%, against 12%: two juries for each exceed the audit budget. The paragraphs above describe rules 3.

**Test.** `TestOpenBugs/path-fault-droppers-stay` in internal/sim/trials, an expected failure in virtual time.
`TestSmallNetworkKeepsItsPromises` is its control.

**Total loss with short epochs.** On real processes with 40 s epochs and a loaded machine, an unreachable relay was ejected after 2.62, 2.94, 3.09, 3.15 and 3.21 epochs, and
once had no case within four. See the [fault check](../fault-check-rules-4.md). The expected failure covers only partial loss.
The relay without a case may have had no subscriber, and was then never sampled; such a relay now is. Since then, four runs of four ejected it after 2.62 to 2.74 epochs.

**Since [time-to-ejection](../time-to-ejection.md),** 176 of 180 are ejected in time at full scale, and 105 of 240 with 30 at once among 600 relays. That entry computes why the latter stays far from 97%.

**With the real issuer and [the budget for waves](../audit-waves.md),** it is 176 of 180 at full scale, and 91 of 150 with 30 at once.

**With [fewer spenders](../audit-spenders.md),** it is 176 of 180 at full scale, and 102 of 150 with 30 at once.

**With true liars** it was 25 of 36 at 10% loss and 38 of 180 with 30 at once. The [sequential search](../sequential-search.md) and [sized juries](../jury-sizes.md) give 35 and 138. The pool is empty at the end of such a wave.

**On [196 machines](../full-scale.md#the-second-run-of-three-epochs)** 16 of 149 stayed. Three close every subscription whose key is old (`close_old/key_age`). Each had two juries of 48 messages a seat, in which most seats abstained; start there.
