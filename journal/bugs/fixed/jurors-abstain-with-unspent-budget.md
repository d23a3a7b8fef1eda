# Jurors abstain with a part of their budget unspent, and a dropper outlasts three epochs

Status: fixed

**Found by.** A rerun, on a busy machine, of the reproductions of [a fast stream](fast-stream-escapes-peer-audit.md) and of
[a crashed sentinel](crashed-sentinel-stops-peer-audit.md). Each failed once, with a case still open.

**Symptom.** A relay dropped 30% of 1,000 messages/s, without a sentinel, at `T` = 20 s. Of 26 runs, 23 ejected it within 23 s, and the
others after 40, 42 and 75 s. In the slowest, the flag and the screening took 2 s. Three juries took 21, 20 and 16 s, and the waits for
the bucket between them 6 and 11 s. The crashed sentinel's reproduction did not fail again in 42 runs, so the cause of its failure is not
established. It fails in the same way once its publisher writes larger batches, as a publisher that is short of CPU does.

**Cause.** A seat's rate was planned to spend 96% of its budget in an epoch, if every opening took place and cost its estimate. The estimate
assumes a round trip of 70 ms, which is half of a fast stream's sample. With shorter ones, or few Poisson openings by chance, jurors abstained
with 6% to 59% unspent, although half of their samples had failed. The next jury starts without that evidence, and with a smaller budget.

**Fix.** Once a jury seat has seen a relay fault, its rate is at least that which spends the remainder by its vote, at the measured cost
of its samples. That cost counts at least the issuer's price of a ticket. The budget and the threshold are unchanged, and the test allows
any rate that depends only on earlier samples.

**Attempts.** Runs of 300 that took over three epochs, in virtual time, with the publish times rounded to bursts. The second column has
half of the bucket, as after a sentinel's crash.

| seat's rate | 30% of 1,000/s, every 40 ms | 12% of 250/s, every 25 ms |
|---|---|---|
| Unchanged | 50 | 73 |
| Continues past the epoch, and so is charged a second allowance | 12 | 46 |
| Catches up with the planned curve | 12 | 24 |
| Scaled by the measured cost | 6 | 28 |
| The fix | 1 | 11 |

On real processes all 32 runs of the fast stream then took at most 23 s, and all 16 of the crashed sentinel at most 21 s.
What remains is [a budget that is too small](../jury-cannot-afford-fast-stream.md).

**Cost.** A jury that reaches no verdict returns less to the bucket, so the next waits longer. In `trials --divisor 10`, the worst audit
share of `no-sentinel` went from 0.64%, 0.59%, 0.51% and 0.63% of messages to 0.68%, 0.61%, 0.44% and 0.61% in seeds 1 to 4, and the worst share of
bytes from 0.97% to 1.03%. Its delays stayed within their intervals. No juror erred in the honest experiments, and no honest relay was ejected.

**Test.** `TestSeatThatSawLossSpendsItsBudgetBeforeItAbstains` in internal/audit.
