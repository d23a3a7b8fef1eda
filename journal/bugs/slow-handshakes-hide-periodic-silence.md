# With slow handshakes, a relay that is silent for seconds at a time is ejected late or not at all

Status: open

Known issue (Droppers): Slow handshakes, as on a busy host, let a relay that is silent for seconds at a time outlast three epochs. `reference` ejected 9 of 12 droppers in time, in four runs.

**Found by.** The scenario `reference` on real processes.

**Promise.** A relay that drops at least 10% is ejected within three epochs.

**Symptom.** Its three `on_off` droppers are silent for 3 s of every 15, and skip what was published meanwhile. The scenario uses about 25 of 32 cores, so a busy
machine slows every handshake. No run ejected an honest relay.

| `reference` on real processes | runs | ejected within 135 s | audit messages | delivery p99 | deliveries per CPU-second |
|---|---|---|---|---|---|
| a889453 | 1 | 2 of 3 | 0.80% | 0.55 s | 4,325 |
| 7b5df67c, same machine | 1 | 1 of 3 | 1.32% | 3.8 s | 3,364 |
| 7bd1f7f3, a machine with no other work | 3 | 8 of 9 | 0.83% to 0.99% | 1.4 to 2.0 s | 3,199 to 3,274 |
| The same without [the ring of relays](fixed/first-burst-costs-pay.md) | 3 | 9 of 9 | 0.83% to 0.88% | 1.0 to 1.2 s | 3,554 to 3,571 |

Two runs of the third row exited with 0, and all of the fourth. The judge of audit traffic has not changed since a889453, nor has that of these droppers. In virtual time, with
only the scenario's rate changes, the audit is no worse than it was:

| `site_rtt_ms` | ejected in time at a889453 | now |
|---|---|---|
| 20, as shipped | 300 of 300 | 300 of 300 |
| 200 | 60 of 60 | 60 of 60 |
| 600 | 27 of 60 | 34 of 60 |

**Cause.** What regressed is processor time. The scenario's deadline of 3 s turns the ring on, which raises a relay from 0.059 to 0.077 cores. At a889453 it used 0.036, against 0.071 at 7b5df67c on the
same machine. The rest of that rise was not measured by cause. Subscribers open more connections to other relays, and relays exchange proofs after each change of a route.

Slow handshakes then weaken the evidence. A sample that opens during a silence scales the skipped messages from its opening span to its window, and that span was ten handshakes (`getOpeningSpan`
in internal/audit/sample.go). In a logged run on an overloaded machine, most such samples counted 0.01 to 0.3 messages of a window of 4. Those whose silence a control confirmed counted all 4, but as a path fault. The sentinel therefore
recorded downtime, for which [a jury has too few samples](path-fault-droppers-stay.md). In the second row it had 157 skips in 1,633 samples of the relay that stayed, and no proof of dropping. The relay that stayed at a889453 also had only a record of downtime.

**Tried.** Skipping the signature check of a ring copy that the relay already stores saved about a tenth of one relay's profile, and nothing measurable in a run of 50 relays (0.069 cores, against 0.064, on a busy machine). It was not kept.
The span is now four handshakes, of which a control has the last two to date the lost messages. With `site_rtt_ms` = 600 that changed little: 23 of 36 droppers stay, against 25. A sample then costs 20 messages, of which 11 are in flight
at its close, and the sentinel affords about 140 for each dropper and epoch. Whether a relay can exploit the span by delaying its own handshakes was not tested.

**Test.** `TestPeriodicSilenceIsEjectedDespiteSlowHandshakes` in internal/sim/trials, an expected failure in virtual time.
