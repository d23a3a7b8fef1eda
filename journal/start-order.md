# Generations order the publishers' starts

## Problem

Publishers compare generations to learn who started later. But a registered generation could be 30 s ahead, after a restore or a false cursor, and
a provisional run took its own from the clock. It then [blamed an earlier restore](bugs/fixed/provisional-start-blames-earlier-restore.md), or
[yielded to an earlier run](bugs/fixed/provisional-start-yields-to-earlier-run.md). A run also compared only the generation that it signed, and not one that it had
proposed, so [two could stop each other](bugs/fixed/restore-during-takeover-stops-both.md).

## Rules

1. The ledger registers a generation at most 2 s ahead. That is one round, so a stream still has 16 starts a second.
2. A provisional run takes the first generation above that limit: above all that the ledger can have given out.
3. A relay's frame stops a publisher only if its generation is registered, and at least the highest that the publisher has signed or proposed.
4. A start states its own time, in place of one derived from its generation.

| Rules | Histories in which a publisher yields without a successor |
|---|---|
| None | About 1 in 1,000, which the checker omitted |
| 1, 2, and 3 for proposals | 4 of 15,000 |
| And 3 for provisional frames | 0 of 75,000 |

Rule 4 removed the special case for a run that registers again after a restore.

## Options

| Option | Why not |
|---|---|
| Confirm the provisional messages below the restore | A subscriber of a forgotten run would pass them without a gap. |
| Repeat them above it | Subscribers would get them twice. |
| Rule 2 with a lead of 30 s | A provisional run that is cut off would outrank every start of the next 30 s, and fail that publisher's `Flush` when it returns. |
| A registered start takes its generation from the clock | Late in a long round it would use the whole lead, and the next start would wait for a seal. |

## Costs

- A restore is safe if its host's clock has passed the lost ledger's last time. That was always the condition, because a false cursor could use the whole lead, but
  ordinary starts had 28 s more of slack.
- A cursor that is more than 2 s ahead is passed only at its time, in steps of 5 s. Only the last step doubles the wait for the next cursor; at first each did, which stalled such a subscriber for minutes.
  A false cursor that stays ahead thus causes a renumbering every 5 s.
- A stream has 32 starts between two seals, and had 480.
- A provisional run is confirmed at the first seal after its start, at the earliest.
- Of two provisional publishers the earlier gets `ErrSuperseded` only once the later has registered. A registered one always did.

## Wrong guess

That the 30 s were the only cause. With the checker's exemption gone, an earlier run that was cut off still renumbered provisionally above a new one, and stopped it.
