# A relay can recognize samples by their start mode

Status: open

Known issue (Droppers): A relay that drops only subscriptions that start at the latest value, or at a cursor, serves every auditor. It loses pay only where accounts are billed.

**Found by.** A review, from reading. No such dropper has run.

**Promise.** A relay that drops at least 10% is ejected within three epochs, unless it knows every auditor's address.

**Cause.** Every sample opens with `StartNew`, or as a backup link. Watchlists and the gateway usually start at a cursor or at the latest value.

**Not built.** Draw a sample's start mode from the audience's, as its transport is. Issuers would have to report the shares, and a sample would pay for the backlog that it requests.

Equal shares of the three modes would need no report, but a relay that fails one mode would then fail a third of the samples whatever its loss: too few for a jury if all subscribers use that mode, and enough to eject
an honest relay if 1% do. A sample also has no cursor. It would have to ask another relay for the head first, at two messages, and a cursor at the head is as recognizable as no cursor.

**Test.** `TestSamplesUseEveryStartMode` in internal/audit, an expected failure.
