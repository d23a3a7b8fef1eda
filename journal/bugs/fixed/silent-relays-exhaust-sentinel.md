# Silent relays exhaust the sentinel's budget, and it finds the last of them too late

Status: fixed

**Found by.** The virtual runs of [departed-subscriber-voids-silence-watch](departed-subscriber-voids-silence-watch.md).

**Symptom.** Four of 80 relays on quiet streams forward nothing (`T` = 40 s). About one in a thousand was first accused after over 55 s, too late for
its watch. Audit messages reached 1.09% at a steady load.

**Causes.**

1. A silent sample costs about 10 messages and lasts 17 s, but reserved 3. The sentinel opened up to 2,400, and its budget forgave up to 14,000
   messages of debt. Without a surplus it then sampled no unreported relay.
2. The audit of a relay could end while its only sample was open, which discarded the result.
3. A silent sample of a quiet stream loses too few messages to obtain another.
4. A full budget allowed only one sample of each relay in two epochs.

**Fix.**

1. The sentinel opens a sample only if its budget covers the failure of all open ones, and reserves what that relay's samples have cost so far.
2. An audit lasts until its samples have ended.
3. A relay that sends no frame gets 40 samples an epoch, as from a juror, whatever its score.
4. A surplus buys two samples of each relay an epoch, if the refill covers them.

| virtual runs | droppers not ejected in time: before, after | audit messages, worst three epochs: before, after |
|---|---|---|
| These four relays | 1 of 1,200, 0 of 800 | 1.09%, 0.60% |
| `pilot` | 0 of 1,000, 0 | 0.78%, 0.78% |
| `pilot-load-change` | 8 of 1,000, 7 | 0.90%, 0.86% |
| 16 shipped scenarios, 16 runs each | 393 of 821, 385 of 827 | 0.94%, 0.97% |
| Of those, `honest-outages` and `honest-shared-outage` | | 0.80%, 0.77% |

No honest relay was ejected. The shipped scenarios' count includes droppers that need only lose pay.

**Failed attempts.**

- A sweep that continues without a surplus: 208 of 508 droppers of `small-network` were late, from 163 of 513.
- A debt of up to a whole bucket: the sentinel was idle for two epochs after the first silent relays, and still reached 1.01%.
- Taking the cost of a failure from the bucket at each opening lowered every rate. The pilot's median ejection rose from 346 s to 364 s.

**Cost.** A network without droppers spends more of its share on the sweep. A relay that nobody reports [can still be late](../unreported-silence-is-ejected-late.md).

**Tests.** `TestSilentRelaysDoNotOverdrawTheSentinelsBudget` and `TestSentinelFindsSilentRelaysThatNobodyReports` in internal/sim/trials.
