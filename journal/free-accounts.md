# Free accounts and the audit's weights

## Problem

The audit weighs a relay's streams by rate times reported subscribers. A relay whose 1% of loss falls on one stream exceeds 1%
once somebody takes idle tickets on that stream.

I first believed that this needed a sponsor that bills nobody. The trials showed otherwise: liars that chose the primaries of 12
relays, some with 0.9% of loss on their quietest streams, ejected honest relays at every share of billed accounts. There were three causes.

- The trials had their own copy of the issuer's cap, which applied to a stream and not to each position.
- The cap let free accounts at least double a stream's weight, even where every real account was billed.
- Nothing capped billed accounts, or any account where nobody was billed.

## The rule

Package `weighting` now serves issuers and trials.

1. **No position stands out.** A keyed hash spreads a real audience evenly, so a position counts up to three standard deviations above the
   median position. An attacker must then inflate half of a stream's positions. Of 70,000 simulated honest positions, 25 were capped.
2. **Free accounts count up to twice what the billed audience predicts,** at the median stream's ratio. Where that stream has no free
   account, they have no weight and no report right on any stream with a billed subscriber.

Rule 1 compares the positions that subscribers drew, not those that they got. Otherwise it would cap the only relay with a WebSocket URL,
or with spare capacity. An account's concurrent subscriptions take the positions in turn; 64 of them on one primary would look like an attack.

`streamjury-sim trials --pattern unlisted-inflated-audience --divisor 10` is the third row. The others change only who is billed. There are
600 relays, and 15% of the accounts lie. The last column uses seeds that nothing was tuned on.

| real accounts billed | liars | honest ejections before, 1 run | after, that run | after, 5 runs |
|---|---|---|---|---|
| None | Free | 4 | 0 | 1 |
| A tenth | Free | 2 | 0 | 0 |
| All | Free | 3 | 0 | 0 |
| All | Billed | 4 | 0 | 0 |

With the liars spread over all positions of their victims' streams, two runs each, free ones ejected nobody at any share of billed accounts.
Billed ones that aimed at 3 relays ejected 2. Only the third row is closed by the rule. The others are made costlier, and the next section shows
that they cannot be closed.

The rule also stops `phantom_audience` from diluting its loss with tickets on its own positions. Of 18 such droppers, with none, a tenth and all of the
accounts billed, 4, 11 and 12 were ejected in time before, and all are now, within 303 s. One that inflates a whole stream was not measured.

## No weighting prevents the rest

Take a relay R that fails every subscription of stream s, and serves its other streams perfectly. The ordinary subscribers
of s have 1% of R's deliveries. M further accounts hold tickets of s, evenly over its positions, enough to make it 10%.

- In run A the M accounts never dial R. They read s from their backups, renew their tickets and report loss.
- In run B they are honest subscribers. They dial R, which fails them, so they do exactly the same.

The runs differ only in packets between R and those accounts. Issuers, auditors, other relays and the ledger see the
same in both. R is not trusted, and in B it can say whatever it says in A. The accounts can too, because a relay signs
nothing for a subscriber that it fails. Every rule therefore ejects R with the same probability in both runs. P3 needs
at least 0.99 in B. If P2 left out tickets that are never used, it would need at most 1e-6 in A.

So the promises are consistent only if a ticket is assigned whether or not its holder dials the primary. That is how loss
is defined: a subscriber that gets its messages elsewhere is still assigned. R's loss is then 10% in both runs. The attacker
does not even need idle tickets, because run B costs it no more than run A.

The argument applies whenever P3 covers run B, which leaves these cases:

| the M accounts | run B is |
|---|---|
| Billed | A stream whose paying audience grew. The attacker pays for every account, on half of the positions. |
| Free, and nobody is billed | The same, at no cost. |
| Free, and a share b of real accounts is billed | A stream whose audience is 1/b times its billed part, as usual, while in run A it was all billed. So any rule lets free accounts multiply such a stream's weight by 1/b, which at a tenth is the whole distance from P2 to P3. Ours allows twice that, and more on small streams, for chance. |
| Free, on half of the streams of a sponsor that bills everybody | A sponsor that bills a share b of the accounts of those streams. |
| Free, on a stream without billed subscribers | A free stream of that sponsor. It counts like the median billed one at most. |

## What still holds

Loss is a mean of the streams' losses, so no weights raise it above that of the worst stream. A relay that loses at most 1%
on each stream is safe from any number of accounts. Accounts decide only which real failures count, and create none.

## Options rejected, by argument

| option | why |
|---|---|
| Count a ticket only when its primary confirms a connection | A dropper confirms none of those that it fails. |
| Count it when any relay does | The accounts of run A are connected to their backups. |
| Cap a stream's weight, or its growth | The cap also holds in run B, and shelters a relay that drops its busiest or newest stream. An attacker waits out a cap on growth. |
| Weigh by rate or by pay alone | It ejects, without any attacker, a relay whose 1% falls on a fast stream with few subscribers. |
| Report the stream's mean, or its median, at every position | Small audiences are uneven by chance, so it misweighs honest relays without any attacker. |
| Replace an outlier by the median instead of capping it | It looks better against a flood, but an attacker stays just under the bound. |
| Count loss only by its billed share | With a tenth billed, a 10% dropper shows 1%. |
| Cap the count that weighs loss, but not the one that sets the allowance | Phantoms then dilute every dropper's loss, on any stream. |
| Eject only when every stream exceeds 1% | It is safe, and a dropper serves one stream well. |
