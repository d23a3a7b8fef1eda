# In a small network a refusing relay is ejected late if half of the lookups of its name fail

Status: fixed

**Found by.** The fixer of [failed-lookups-shield-dropper](failed-lookups-shield-dropper.md), with a stronger trigger.

**Promise.** A relay that loses at least 10%, by any cause, is ejected.

**Symptom.** That reproduction ran once with NXDOMAIN for half of the lookups (`T` = 20 s). After six epochs and two verdicts of `unpaid` the relay was active.
It had kept 2% of five epochs' pay. That run had the [repeated dials](repeated-dial-hides-missing-route.md). Without them a fifth of the lookups
sufficed: the relay stayed in two of two runs, and kept 12% to 14%. The second release ejects it, but also ejects a relay for its auditors' lack of a route.

**Cause.** A failed lookup proves nothing, so half of them halve the loss that a juror can see. A seat of this network, with 1.3 million deliveries an epoch, has under
300 messages. That barely proves intermittent downtime at the full loss.

**Tried.** The [five savings](periodic-failed-lookups-shield-dropper.md) that fixed failures in periods. With them the relay still stayed, and kept 29% of its pay.
These are the modelled seats, of 50, that vote to eject:

| seat's messages | no failed lookup | a fifth | half |
|---|---|---|---|
| 190 | 26 | 9 | 0 |
| 300 | 50 | 50 | 24 |
| 600 | 50 | 50 | 50 |

**Tried later, and not kept.** A juror repeated a first dial without a route up to four times within 280 ms, each as a link of its own, and paid
nothing for a dial without a route. With half of the lookups failing, 10 modelled seats of 190 messages and 50 of 300 voted to eject. These runs on real
processes ejected the relay, at load averages of 17 to over 300 on 32 cores:

| failed lookups | without the change | with it |
|---|---|---|
| None | | 2 of 3 |
| Half, at random | | 3 of 3 |
| [One second in five](periodic-failed-lookups-shield-dropper.md) | 4 of 5 | 1 of 6 |

The last row may be a regression, although the model showed a gain there too. It was not traced. In the two runs without the change that we inspected,
11 and 7 seats of the deciding jury voted to eject, so this network is marginal for periodic failures as well.

**Since.** Jurors [now use their whole budget](periodic-failed-lookups-shield-dropper.md) on this stream. The relay kept no pay, and was ejected in five of five runs, but only by its second jury,
after more than three epochs. Modelled seats of 250 messages on that stream still vote to eject in only 10 of 50 runs. The repeated first dial was not tried again.

What remains is thus the [size that path faults need](../path-fault-droppers-stay.md), of which `status` warns.

**Test.** `TestSmallSeatEjectsARefusingRelayIfHalfOfItsLookupsFail` in internal/audit, an expected failure. It replaces a script that allowed six epochs.

An independent check found that test stricter on time than the former script, but narrower: it has no sentinel, resolver, ticket limit or pay. At f4db6d42 the script ejected the relay
after 4.4 and 5.9 epochs. In a third run, on an overloaded machine, it was active after 6.3.

**Fix.** A seat of a [counting jury](../../counting-jury.md) needs two to eight misses with a route, not a whole proof. `TestSmallSeatEjectsARefusingRelayOfAFastStreamDespiteFailedLookups` requires the two thirds of the seats that failed here.
