# The limits of audit tickets disabled real juries

Status: fixed

**Found by** a study of why droppers stayed on real processes, which traced the jurors' samples: 6,018 of 6,610 aged ones were lost, and a relay that failed 96% of its deliveries stayed.
The trials had no ticket limit, and ejected all of them. The fourth cause was found by reading, while the limit was added to the trials.

| cause | fix | ejected of 12 in the trials, without and with it |
|---|---|---|
| An aged sample counted the batches of its time as a backup link, so its ticket ended as its window began | Only a live feed moves the series | The test fails; not counted |
| A control sent one batch, and a sample of lateness needs each | A paired order pays for tickets of 16 batches that name two controls | 7, 12 |
| On a fast stream a redial's head passed the last ticket, which discarded the outage | In an outage the sample goes on, to see whether the relay pauses the link or closes it | 0, 12 |
| A control refused the repair that confirms a declared gap, so no peer or juror counted one | With a limited ticket the sample subscribes before the message, and takes the control's one batch | 0, 12 |

The series now lives in `audit.Sample`, so daemons and trials run the same code, and the trials' relays pause at `ticket.GetBatchLimitAt`.

**On real processes.** `internal/sim/trials/testdata/aged_and_late.toml` at three quarters of its size ran once, on an overloaded machine. The relay that closed old subscriptions was ejected after 1,230 s.
Its seats counted 233 aged samples, all failed, and 40 of 45 votes found downtime. The late relay was ejected after 1,814 s, which is 14 s too late. The third dropper was accused after 303 s, and never got a jury.
The audit took 0.94% of the messages, and no honest relay was ejected. The trials eject 36 of 36 at the full size.

**Options for the control.**

| option | result |
|---|---|
| Every relay sends 16 batches for any limited ticket | A colluder draws them, unpaid, from up to 29 relays |
| Only the first backups of the slot do | Up to 48 unpaid batches a ticket, and each relay must be upgraded |
| The ticket lists its controls | That marks it as an auditor's for the target |
| Poll a control's head | Two messages for each poll |
| A paid ticket for each of two controls | Chosen. A budget buys no more batches than before, and relays do not change |

**Cost.** A paired sample's tickets cost 5 messages, from 3, which is the least that its holder already reserved. Each `Renew` is now charged to the sample. An issuer of an earlier release gives no control tickets.

**Wrong guess.** The trials' paused relay first answered a Ping with the last message that it had sent, and not with its cursor. A relay that skipped everything then looked silent, and 24 of 360 droppers stayed, against 3.

**Tests.** `internal/audit/ticket_limit_test.go` and `internal/sim/trials/limited_tickets_test.go` each fail without any one fix. `TestPairedOrderPaysForTicketsThatNameItsControls` has the colluder's bound.
