# With short epochs, about 2% of silent relays are ejected a few seconds late

Status: open

Known issue (Droppers): With epochs of 40 s, about 2% of silent relays outlast three epochs by up to 20 s, even if subscribers report them.

**Found by** `TestSilentRelaysDoNotOverdrawTheSentinelsBudget`, when a new genesis version changed the draws of its one seed.

**Promise.** P3: ejection within three epochs, in 99% of trials.

**Symptom.** Four of 80 relays on quiet streams send no frame (`quiet_streams.toml`, `T` = 40 s). These are seeds 0 to 99 in virtual time.

| commit | late, of 400 | median, slowest ejection |
|---|---|---|
| 77964582 | 19 | 102 s, 140 s |
| 03eb5fd5 | 5 | 102 s, 137 s |
| 9f612f35 | 9, in 8 runs | 102 s, 137 s |
| With the [sequential search](../sequential-search.md) and [commitments](../jury-sizes.md) | 8 runs | Not recorded; one took over 150 s |

**Cause.** The first accusation takes at least 19 s. The ejection follows the first jury's draw by at least 75 s, because the last jury must count after an excused outage.
That leaves about 25 s, and each of three delays can exceed it. Each explains three of the nine.

| delay | seeds | trace |
|---|---|---|
| The first jury waits for the pool | 45, 49 | In seed 45 the pool held 2,141 of 8,297 messages after two draws, and follow-up juries needed 1,555 of those. The next juries cost 1,049 each, and waited 8 s and 15 s |
| The sentinel accuses after 42 to 52 s | 1, 23, 70 | Not traced further |
| Seats vote innocent although all of their samples have failed | 12, 38, 94 | The least seat affords three to seven silent samples, and `missCount` thins their failures to fewer than its two misses. In seed 38 nine such seats made a fourth jury necessary |

With commitments no first jury waits for the pool. In five of the eight runs, five to seven seats of some jury voted innocent on a relay that sent nothing, and cost a further jury or its time.

**Not tried.** The reserve keeps follow-up juries inside their windows, the least budget keeps P4, and the thinning is the bound of P2. A change to any of them needs the trials at full scale.
[Without reports](unreported-silence-is-ejected-late.md) more relays are late.

**Test.** `TestSilentRelaysDoNotOverdrawTheSentinelsBudget` in internal/sim/trials has the lateness as an expected failure. In each of at least eight seeds it requires the audit's limit, no honest ejection,
and the ejection of the first late relay. At most four of them may have a late one.
