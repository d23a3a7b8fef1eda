# Honest relays are suspended and unpaid under a flooding cartel

Status: not reproduced

**Found by.** A simulator run of 220 relays on a busy machine, with a cartel that floods and chases honest relays, and some of those isolated.

**Symptom.** Five honest relays were suspended although available, and six kept 0% to 31% of their pay. A flooded relay failed 11.4% of its
deliveries.

**Attempts.** None of these runs suspended an honest relay. The first two shared 32 cores with a load average of up to 280, and precede
other fixes of the audit and the relay.

| run | p99 of delivery | worst target failed | lowest honest pay |
|---|---|---|---|
| `cartel-flood` with four chased targets, and 5% each isolated from peers, sponsor and ledger | 12.5 s | 21.9% | 91.7% |
| `cartel-flood` | 7.9 s | 9.6% | 97.5% |
| The same code as those, 30 relays, with the flood; without | 0.14 s; 0.07 s | 0.8%; 0.5% | 99.99% |
| `cartel-flood`, later | 1.2 s | 1.0% | 99.99% |
| The first row's scenario, later | 0.46 s | 0.7% | 99.99% |
| `cartel-flood` under rules 4, at a load average of 400 | | | 99.99% |

**Likely cause.** The loss follows the machine's delay, and not the flood's size. The simulator runs relays at a lower priority, and a flooded
one needs the most CPU. A relay that is late for its subscribers and for jurors' handshakes is unavailable, whatever the reason. The
original size was not run again.
