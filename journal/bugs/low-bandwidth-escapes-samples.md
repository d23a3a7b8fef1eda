# An unchanged relay with a low `bandwidth_mbit` passes every sample

Status: open

Known issue (Droppers): A relay whose `bandwidth_mbit` is far below its load closes its subscribers' connections, and passes every sample. It loses pay only where accounts are billed.

**Found by** a tester of limited tickets, on real processes.

**Symptom.** With 8 relays, a sentinel and 20 s epochs, one with bandwidth for a single subscription made an eighth of another's deliveries. It passed all 18 samples of seven epochs, and had no case. It kept all of its pay
where no account was billed. With every account billed, it kept 17% in the first epoch and 1% in each of the next five. With 14 relays and 60 s epochs it had no case in four epochs either.

**Cause.** The relay always serves the first stage of a ticket, and sheds the latest stages first, so a sample displaces a subscriber. An aged sample of a busy stream waits as a backup link, whose refusal is excused.

**Rejected, by reading.** None was built.

| change | why not |
|---|---|
| Age on the live feed once the relay refuses backup links | The sample still has an earlier stage than the subscribers, and displaces one |
| Let the sentinel show the unlimited stage at once | Ties go against the new subscription. A relay that sheds one subscriber in a thousand would fail every such sample, and lose that share of its pay |
| Let the relay refuse samples as often as it sheds subscribers | That corrects only a mistaken setting. A dropper keeps running the fourth release |

An unbiased sample of the last stage needs relays that shed by a keyed hash of the subscriber, and then all honest relays upgraded. That is untried.

**Test.** `relays/low-bandwidth-escapes-samples` in test/reproductions, an expected failure.
