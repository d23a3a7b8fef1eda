# A relay can recognize samples by their start mode

Status: open

Known issue (Droppers): A relay that drops only subscriptions that start at the latest value, or at a cursor, serves every auditor. It loses pay only where accounts are billed.

**Found by.** A review, from reading. The trials' `start_selective` dropper shows it.

**Promise.** A relay that drops at least 10% is ejected within three epochs, unless it knows every auditor's address.

**Cause.** Every sample opens with `StartNew`, or as a backup link. Watchlists and the gateway usually start at a cursor or at the latest value.

**Built for skips, and removed.** In the commit "Start a sentinel's rapid samples in every mode", those samples draw one of the three modes, in proportion to a quarter plus the samples of that mode that had a skip. The cursor is the head that an
earlier sample saw, while its backlog is smaller than the window. Such a sample counts only skips, because a backlog may delay the feed or have left the relay's history. P2 already assumes that an honest relay ignores the mode.
A record of skips needs no juror's observation, so jurors keep one mode.

These are 12 droppers of 10% among 100 relays, in four seeds. All subscribers have the dropper's mode, which makes it fail the fewest samples.

| ejected in time | `start_new` | `start_after` | `start_latest` | audit messages |
|---|---|---|---|---|
| Modes for rapid samples alone | 12 | 0 | 0 | 0.92% |
| Also for the fresh samples that carry a proof on a small budget | 12 | 12, within 1,697 s | 12, within 343 s | 0.60% |
| Both, only once a test without them has refuted the reports | 12 | 12, within 669 s | 12, within 411 s | 0.64% |

Both working forms fail `TestJuriesWithLimitedTicketsEjectAgedAndLateDroppers`: two of its six `old_subscriptions` droppers stay, where one may. The modes do not seem to be the cause. In twelve other seeds the sentinel accused that dropper
after more than 600 s twice without them, and once with them, and such a case can miss its three epochs. Any change of the sentinel's draws can thus fail that test, until its aged test is faster.

**Wrong guess.** That issuers must report the audience's modes. Equal shares dilute a dropper's loss to a third, but only until its first skip.

**Not built.** Downtime needs jurors in those modes, whose brief samples would cost a third more, and a rule for the delay that a backlog causes. A relay can also single out long backlogs, which no sample affords.

**Tests.** `TestSamplesUseEveryStartMode` in internal/audit and `TestRelayThatSkipsForOneStartModeIsEjected` in internal/sim/trials, expected failures.
