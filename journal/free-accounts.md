# Free accounts and the audit's weights

## Problem

The audit weighs a relay's streams by rate times reported subscribers. Where a sponsor bills no account, anybody sets
those counts. A relay whose 1% of loss falls on one stream exceeds 1% once somebody takes idle tickets on that stream.

## No weighting prevents it

Take a relay R that fails every subscription of stream s, and serves its other streams perfectly. The ordinary subscribers
of s have 1% of R's deliveries. M further free accounts hold tickets of s with R as their primary, enough to make it 10%.

- In run A the M accounts never dial R. They read s from their backups, renew their tickets and report loss.
- In run B they are honest subscribers. They dial R, which fails them, so they do exactly the same.

The runs differ only in packets between R and those accounts. Issuers, auditors, other relays and the ledger see the
same in both. R is not trusted, and in B it can say whatever it says in A. The accounts can too, because a relay signs
nothing for a subscriber that it fails. Every rule therefore ejects R with the same probability in both runs. P3 needs
at least 0.99 in B. If P2 left out tickets that are never used, it would need at most 1e-6 in A.

So the promises are consistent only if a ticket is assigned whether or not its holder dials the primary. That is how loss
is defined: a subscriber that gets its messages elsewhere is still assigned. R's loss is then 10% in both runs. The attacker
does not even need idle tickets, because run B costs it no more than run A.

## What still holds

Loss is a mean of the streams' losses, so no weights raise it above that of the worst stream. A relay that loses at most 1%
on each stream is safe from any number of accounts. Free accounts decide only which real failures count, and create none.
Where the sponsor bills, an account's cost tells A from B, and the issuer caps the free accounts that count.

## Options rejected, by argument

| option | why |
|---|---|
| Count a ticket only when its primary confirms a connection | A dropper confirms none of those that it fails. |
| Count it when any relay does | The accounts of run A are connected to their backups. |
| Cap a stream's weight, or its growth | The cap also holds in run B, and shelters a relay that drops its busiest or newest stream. An attacker waits out a cap on growth. |
| Weigh by rate or by pay alone | It ejects, without any attacker, a relay whose 1% falls on a fast stream with few subscribers. |
| Eject only when every stream exceeds 1% | It is safe, and a dropper serves one stream well. |
