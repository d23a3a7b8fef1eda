# A relay can recognize samples by their start mode

Status: open

Known issue (Droppers): A relay that is silent, late or refuses only for subscriptions that start at the latest value or at a cursor, or skips only for those with a long backlog, serves every auditor. It loses pay only where accounts are billed.

**Found by.** A review, from reading.

**Promise.** A relay that drops at least 10% is ejected within three epochs, unless it knows every auditor's address.

**Cause.** Every sample opened with `StartNew`, or as a backup link. Watchlists and the gateway usually start at a cursor or at the latest value.

**Fixed for skips.** A sentinel's rapid samples, and its fresh ones once it has confirmed steady skips, draw one of the three modes, in proportion to a quarter plus the samples of that mode that had a skip. The cursor is the head that an
earlier sample saw, while its backlog is smaller than the window. Such a sample counts only skips, because a backlog may delay the feed or have left the relay's history. P2 already assumed that an honest relay ignores the mode.
A record of skips needs no juror's observation, so jurors keep one mode, and such a relay is not slashed.

These are 12 `start_selective` droppers of 10% among 100 relays, in four seeds. All subscribers have the dropper's mode, which makes it fail the fewest samples.

| ejected in time | `start_new` | `start_after` | `start_latest` |
|---|---|---|---|
| Modes for rapid samples alone | 12 | 0 | 0 |
| Also for the fresh samples that carry a proof on a small budget (kept) | 12 | 12, one after 1,697 s | 12 |

Audit messages were at most 0.60%. They were up to 0.92% while the droppers stayed.

**Wrong guess.** That issuers must report the audience's modes. Equal shares dilute a dropper's loss to a third, but only until its first skip.

**Not fixed.** Downtime needs jurors in those modes, whose brief samples would cost a third more, and a rule for the delay that a backlog causes. A sample with a long backlog costs that backlog.

**Tests.** `TestSamplesUseEveryStartMode` in internal/audit, an expected failure for the samples that count downtime. `TestRelayThatSkipsForOneStartModeIsEjected` in internal/sim/trials covers the fixed part.
