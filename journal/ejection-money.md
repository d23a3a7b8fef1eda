# What an ejection costs

**Problem.** Four requirements pull against each other:

1. A sponsor's word alone never slashes.
2. Unavailability, which includes lateness, ejects without a slash.
3. Every ejected dropper loses money, also one that hides from jurors or leaves.
4. A sponsor gains nothing from a false record.

The ledger cannot tell a dropper that hides from jurors from the victim of a false record. The earlier rules chose 3
over 1: they slashed a leaving relay on a record alone, and took "restitution" from any other's stake, up to half of it.
They still missed 3 and 4.

## What the trials measured

The figure "droppers with less money than at their first drop" left out `late` and `fake_outage`, and counted droppers that
were never ejected. Its misses were therefore mostly failures of detection, while the real failure of the money rules
was not counted. The new figure takes all ejected droppers.

`bin/streamjury-sim trials --pattern '^(mixed|untuned-tiny-bursts|untuned-nearly-idle)$' --runs 4`, seed 1, at c701234 and
its parent, both with the new figure:

| Workload | Ejected droppers | Lose money, before | After | Old figure, before | After |
|---|---|---|---|---|---|
| mixed | 1,195 | 84.2% | 100% | 99.4% | 99.5% |
| tiny bursts | 970 | 90.0% | 100% | 89.2% | 89.2% |
| nearly idle | 1,110 | 81.0% | 100% | 97.0% | 99.3% |

The worst honest relay kept 99.55%, 99.44% and 99.37% of its pay. `join_and_leave` lost money in 100%, 95% and 100% of 80
trials; those that did not were never ejected.

## The rules

Each closes a hole that `internal/ledger/state/ejection_test.go` showed under the old rules.

| Change | Hole |
|---|---|
| Hold all pay for four epochs, and burn it | Without a slash, the released pay could be taken back only from the stake |
| Hold seat fees and rewards too, and burn what an ejected relay earns | A dropper with most of the stake ended with 2,000,160 of 2,000,000, from juries alone. It keeps its seats until the epoch ends |
| A bond of one jury's fees, apart from the stake | A dropper with no pay yet broke even |
| Charge the sponsor for a relay that is not slashed, and burn that | A false record late in an epoch saved it 906,667 of that relay's 1,000,000 |

| Alternative (reasoned, not built) | Why not |
|---|---|
| Take the jury's fees from the stake | A slash on a sponsor's word, however small |
| Hold less for a relay with a large stake, as before | Sound only if the stake can be taken |
| Spare the held pay when the ledger's own absence record ejects | A dropper would go absent before the sentinel's record |

## What it costs

Every relay waits 40 minutes for its pay; [settlement](settlement.md) had rejected that as needless. A relay that stays
down for longer than permitted loses four epochs of pay and the bond, and so does the victim of a false record. The bond is
money at risk without a first-hand finding, but it is fixed at 42 and does not grow with the stake. A dropper that is
accused after more than four epochs, or never, keeps what was released. A sponsor that also runs relays can earn
seat fees in a case that it opened.
