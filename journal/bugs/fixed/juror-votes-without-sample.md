# Jurors vote on a sponsor's record without sampling the accused

Status: fixed

Found by a review of the promises, which say that a jury re-audits.

**Cause.** On a short budget a seat on a record got 2 messages. Any seat voted after `T/120`, whether or not it had a sample.

**Fix.** A juror votes only after a sample of its own has ended, or is still running at the deadline. One that gets no ticket
abstains. Under rules 3 the ledger gives each such seat the cost of one sample. There are two exceptions, in which a record would
otherwise be void: the accused is off its streams, or a ledger on rules 2 pays for no sample.

The sample's result does not decide the vote. The record stays evidence, because a dropper that serves every relay's address
would otherwise never be ejected. A sponsor's false record therefore still ejects, without a slash.

**Cost.** About 200 more messages for each record in a small network, and up to a heartbeat interval on quiet streams.

**Tests.** `TestJurorVotesOnARecordOnlyAfterItsOwnSample` in internal/audit, and `TestSeatsCanAffordSamplesOfTheAccused` in
internal/ledger/court.
