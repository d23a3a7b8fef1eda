# Paying for time that the ledger did not see

## Problem

Rules 1 extend each relay's last known state over a ledger outage. With every process down for 20 epochs, a sponsor paid 60,000 for service worth 500
(`TestUnobservedTimeCostsTheSponsorNothingWithoutEvidence`). A restore charged the whole time since the backup in the same way, and a relay that was absent
when the outage began lost all of it.

## Options (reasoned; only the last was built)

| Evidence | Why not |
|---|---|
| None: the time is unpaid | Streams are promised to flow without the ledger, and relays would have no reason to keep that promise |
| A keepalive before and after | A power failure looks the same |
| The relay's claim of its uptime | Free to forge, and after a restore it pays for streams that the lost history had closed |
| **The publisher's report** | Chosen. It sees each relay's acknowledgements for each stream, and its sponsor is already trusted about its own streams |

The evidence arrives after the first seal. Delaying settlements for it would stop the ledger's time for everyone, and still miss a late publisher. The missed
epochs are settled at once without pay, and the reported time joins the current epoch. A watermark for each position makes reports repeatable,
and limits a leaked publisher key to paying the relays that held the positions, for the outage alone.

A relay's pay clock also waits for its first keepalive after the outage. Without that, a relay that never returned would be paid whenever an epoch ended within its grace.
The same wait closes a second case: repeated leader changes restart every relay's grace, which kept a dead majority paid for ever.

The evidence was first kept in memory alone. In the `ledger-outage` scenario one of two publishers is killed during the outage, and honest relays kept 84% to 93% of
their pay. The publisher now saves it every T/20 while the ledger is down, and the lowest relay kept 97.3% (one run each).

## Withholding that pay

The report shows that a relay took the publisher's traffic, not that it forwarded it. At first, receipts for a wholly unobserved epoch found no pay of that epoch,
and were refused after two epochs. The opposite error existed too: a relay that was down during a ledger outage was unpaid for it, and then lost it again to receipts.

| Option (reasoned; only the last was built) | Why not |
|---|---|
| Credit reported pay to the epochs of the service | One record for each relay and missed epoch, without a bound |
| Move the unobserved share of each claim to the paying epoch | Separates a claim for an outage from the unpaid time that offsets it |
| Apply old claims at once to the current epoch | Ten epochs of allowed loss meet the deductible of one, and a burn is final |
| **Join the epochs, and defer deductions to the last settlement** | Chosen. One record, one deductible, and no dependence on the order of claims and reports |

`TestReceiptsWithholdThePayForALedgerOutage` covers both orders. The first version booked the whole deduction to the last epoch, whose net earnings
then wrapped below zero in `TestBooksOfRandomHistoriesReconcile`; it is now split over the epochs that paid. Issuers had to change too: they gave up after two epochs, or when the transaction expired.

## What remains

Evidence that is lost is unpaid: a publisher that is not running, or a stream that closes before the report. An issuer that restarts during the outage
loses its claims, and a report that arrives after the joined epochs have ended is paid beyond their reach.
