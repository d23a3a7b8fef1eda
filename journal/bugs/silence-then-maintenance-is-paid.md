# A short silence that is followed by maintenance is paid

Status: open

Found by reading the withholding rules, and reproduced by an independent test of verdicts and pay.

**How it showed.** A relay sent keepalives but was silent on its data port for 9 s of a 60 s epoch, and then began maintenance. It had served for
5.2 s, and kept the pay for 14.3 s.

**Cause.** Three allowances each cover such a silence.
- A sentinel claims path faults only after an accusation, which needs a span longer than an excused restart: 8 s here. Its first failed
  sample ends a deadline after the silence begins, and it discards those that end after the relay has left the stream.
- An issuer excuses a receipt's outage for a tick and a grace at a removal, because a receipt does not date its outage.
- The ledger subtracts one more grace of the maintenance from every claim.

**Considered, not built.** Removing the ledger's grace does not change this case, which has no billed subscriber. It would also cost an honest
relay that returns within the epoch, because the issuer then excuses no removal. A fix needs receipts and claims that say when their outage
was, and a sentinel that claims an outage too short for an accusation.
