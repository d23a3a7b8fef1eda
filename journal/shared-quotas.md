# Sponsors share one quota

## Problem

Each sponsor covered 75% of a relay, so two made it liable for 150%. Rules 3 excused the refusals afterward, from the reported audiences. Those include best-effort tickets, so idle
tickets at two sponsors excused a dropper a third of its deliveries. The [bug's file](bugs/fixed/sponsors-exceed-capacity.md) has three earlier quotas, which all refused subscribers.

## Model

[docs/admission.md](../docs/admission.md#quotas) describes it. `figures.ListQuotas` is a query, so it changes no route and no state. Two members must give the same answer.

## Options

| Option | Why not |
|---|---|
| A fixed part by pay | A relay may drop best-effort tickets unpunished. A sponsor with 1% of the pay would be unpoliced past 120 subscribers on an idle relay. |
| Quotas in the routes | Each assignment or audience report would resend the hundred routes of a relay. |
| The least part of the last three epochs | It needs no reports and is exact, but a new sponsor has no covered subscriber for half an hour. |
| Reservations by transaction | Exact, but state for each relay and sponsor, and no growth without the ledger. |

## Wrong guesses

An independent review of the design found both.

- That a sponsor may grow into all room that no other holds. Four that grow at once then reach 165% of the quota. The free room is divided by their deficits.
- That an unconfirmed audience counts as 0. A sponsor without the ledger would keep its last quota while the others were given it. Both sides now assume its part by pay.

## Costs

- With several sponsors each counter visits every position every `T/20`, in pages of 20,000. One answer for all relays blocked the ledger for 48 ms at full scale.
- An issuer that restarts while the ledger is down assumes that it has its relays alone.
- The ledger does not count released tickets, which a holder may go on using for up to `3T`.
