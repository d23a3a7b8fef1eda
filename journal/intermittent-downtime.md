# Ejecting for partial downtime with one jury

## Problem
A relay that failed a tenth of its traffic with silence, refusals or lateness was ejected in none of the trials, and total silence in 9 of
23. The [ledger's arithmetic](downtime-arithmetic.md) excuses whatever one interval of 1.25 T can cover, so it needed a chain of juries
that fit neither three epochs nor the budget. Screenings, with about 17 samples a seat, also dismissed such relays.

## Design
No batch arrives in time during an outage, so failures with a timely batch between them are separate outages. A juror leaves out the two runs
of failures with the most evidence, and tests the rest against the allowance with the same e-process.

| option | result |
|---|---|
| Leave out the worst interval of 1.25 T | Needs no assumption about outages, but by our estimate three times the samples. Not built |
| Eject as soon as the proof is complete | An overload of a few minutes would eject. Not built |
| Eject once the proved downtime has also outlasted 1.25 T | Chosen. The ledger delays the jury, so the wait costs few samples |

Samples of several jurors cannot be pooled, because each votes on its own. The cost of a sample was therefore the only lever.

## Steps
3,000 relays with one dropper of each of 15 kinds, 2 to 6 runs, while other code changed. Compare only within a row.

| change | effect |
|---|---|
| Samples end at their first batch, and follow the accuser's hint | About 4 messages a sample. A proof took about 20 failed samples and 1,000 messages a seat |
| Their windows last at least T/20 | About 900 messages. We had expected half |
| Windows of 6 messages, not 3 | No difference |
| The sentinel proves intermittent declared gaps itself, and no jury samples between its records | Ejection after about 830 s for 5,000 messages, from 1,450 s and 100,000 |
| The sentinel's own samples end at their first batch, and its e-value holds their rate | Accusation of silent `subscriber_selective` after 240 to 371 s, from 337 to 798 s |
| One jury follows a total outage to the end | About 900 s, but 1 of 15 such droppers stayed. We infer that jurors leave meanwhile, and a second jury has no time. A first verdict after T/2 now records the start |
| Twice the allowance while the budget is ample | The first juries took the bucket, and later ones waited for up to 800 s. All now get 1,700 |
| Handshakes keep pace with the samples | 100 of 100 scripted seats saw a flapping shared outage, from 81 |

[guarantees.md](../docs/guarantees.md) has the results. On real processes, `intermittent-downtime.toml` ejected declared gaps after 298 s, a total
refusal after 456 s and 25% silence after 569 s, with 200 s epochs.

## Wrong guesses
- We computed 11 failed samples for a proof. The two runs that are left out are the heaviest, the loss of a sample varies, and the mixture of tests costs two more.
- Merging failures that are less than a deadline apart looked like a free margin for a recovery. At a jury's rate it merges about 40% of them (computed).
- Half an allowance was meant to give half a jury's power. Such juries proved only excused downtime, so they now wait for all of it.
- Lateness counted only when two frames in a row were late, because the control opened after the first. Slow streams need a control from the start.
- The protocol said that jurors report a shared outage even after it has ended, and a test with scripted jurors relied on that. The real juror surveyed only at its vote.
- An absence ended a jury without guilty votes. With juries that sample for an epoch, withheld keepalives would have erased every proof.
- With 10 s epochs, nine juries in a row each followed a dead relay for T/2, and the time between them kept it excused.

[path-fault-limits.md](path-fault-limits.md) continues with the misses that remained.
