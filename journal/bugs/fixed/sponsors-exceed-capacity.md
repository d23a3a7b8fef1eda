# Several sponsors together exceed a relay's capacity

Status: fixed

**Found by.** A review of [relay admission](../../relay-admission.md).

**Symptom.** Two sponsors' issuers admitted 750 subscribers to five relays with a capacity of 100 each. A full relay refuses or displaces the
rest, and their receipts can withhold its pay. It still admits every sample, so jurors and sentinels are served.

**Cause.** Each sponsor admits up to 75% of the declared capacity, and sees no other's tickets. The ledger moves positions off a relay whose reported
audiences exceed its capacity, but only afterwards, and only if another relay has room.

**Fixed in part: the pay.** Under rules 3 the ledger computes from the reported audiences which share of each sponsor's deliveries a full relay must
refuse, and subtracts it from the receipts' lost deliveries (internal/ledger/state/overload.go). With real processes, `T` = 30 s, and 75 billed
subscribers of each of two sponsors on a relay with a capacity of 100:

| One run each, three epochs | Pay withheld |
|---|---|
| Before | 51%, 63%, 50% |
| After | none |
| After, with pay of 3 to 10 and the subscribers arriving during the first epoch | none |

**Rejected by reading.**

| Option | Why not |
|---|---|
| Excuse all loss of an overloaded relay | A dropper obtains that with idle tickets, or by declaring a capacity just below its audience. |
| Excuse whatever exceeds the capacity | A relay that lowers its capacity to 1 keeps its pay until its positions have moved. Each sponsor therefore counts only up to its 75%. |
| Admit each sponsor up to its share of the pay | A sponsor with 1% of it is refused at 120 subscribers while the relay is idle. |
| Admit up to what other sponsors have left | One public sponsor's idle tickets lock every other out. With a guaranteed share beside it, the sum exceeds the capacity again. |

**Failed attempts at admission.** Three quotas were tried on the issuers' lease tables, without a ledger. Three sponsors share five relays with room for 500. They ask in turn, and quotas follow each report.

| Quota | One sponsor asks for 375 | They ask for 375, 375 and 100 |
|---|---|---|
| An equal part | 165, while the relays are idle | 165, 165, 100 |
| Its own tickets and a third of the spare room | 375, after four reports | 375, 115, 0 |
| The greater of both | 375, after four reports | 375, 165, 100, which exceeds the capacity |

The first two refuse subscribers for whom a relay has room, the second for another sponsor's idle tickets. The third needs tickets to be revoked, which idle tickets could then do to real
subscribers. Each is worse than this bug, in which a relay refuses only when real connections fill it.

**Cost.** With two sponsors or more, the ledger visits every stream and relay twenty times an epoch. Idle tickets that exceed a relay's capacity
at two sponsors let it refuse, without loss of pay, the share of real subscribers that they would have displaced. An honest relay under
real connections gives the same reports.

**Fix.** Under rules 4 the sponsors [share one quota](../../shared-quotas.md), and the excuse is gone.

**Tests.** `TestSponsorsTogetherKeepToARelaysCapacity` in internal/sponsor/audience, `TestQuotasAndHeldTicketsNeverPassTheCapacity` in internal/ledger/figures, and
`TestIssuerKeepsToItsQuotaBesideAnotherSponsor` in internal/daemon/sponsornode.
