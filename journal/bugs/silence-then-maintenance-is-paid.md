# A short silence that is followed by maintenance is paid

Status: open

Known issue (Droppers): A short silence before maintenance is paid.

Found by reading the withholding rules, and reproduced by an independent test of verdicts and pay.

**How it showed.** A relay sent keepalives but was silent on its data port for 9 s of a 60 s epoch, and then began maintenance. It had served for
5.2 s, and kept the pay for 14.3 s.

**Cause.** Three allowances each cover such a silence.
- A sentinel claims path faults only after an accusation, which needs a span longer than an excused restart: 8 s here. Its first failed
  sample ends a deadline after the silence begins, and it discards those that end after the relay has left the stream.
- An issuer excuses a receipt's outage for a tick and a grace at a removal, because a receipt does not date its outage.
- The ledger subtracts one more grace of the maintenance from every claim.

**Failed attempts.** Three changes were tried together, on real processes: the sentinel counted samples that ended after the relay had left the stream, it
claimed without an accusation, and the ledger subtracted no grace. The relay kept the same pay in two of two runs. The first sample opened 2 s after
the first loss report, and fell due 5 s later. At most two failed, far from a proof, and their deadlines lay in the maintenance, where an
honest relay fails too.

**Not fixed.** Only subscribers witness a silence that ends before a sample can fall due. The word of free ones must take no pay, or liars could burn
that of honest relays. With billed ones the relay kept the same pay, in one run. Shortening the issuer's excuse would charge an honest relay for a
removal that is still propagating, so a fix needs receipts and claims that say when their outage was.

**Failed attempt with dates.** A receipt's `duration_ms` and the lease's last grant already date the end of its outage. A build excused only the time up to those, and subtracted no grace in the
ledger. One run each, with 5.0 s of service before the silence:

| subscribers | after the silence | build | withheld |
|---|---|---|---|
| Free | Maintenance | With dates | 0 |
| Billed | Maintenance | With dates | 3.0 s, which leaves 11.3 s, above the script's 11 s |
| Free | The relay serves again | Unchanged | 0 |
| Billed | The relay serves again | Unchanged | 3.7 s |

With free subscribers the maintenance is thus not the cause, and no format of receipts can help. With billed ones the gain is 3 s. It takes away the presence grace that a removal is promised,
and fails three tests of that, so it was not kept.

**Test.** [silence-then-maintenance-is-paid.sh](../../test/reproductions/core/silence-then-maintenance-is-paid.sh). The simulator and the trials report it for `join_and_leave` with `maintenance_early`.
