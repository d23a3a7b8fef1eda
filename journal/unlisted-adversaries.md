# Adversaries that no table lists

## Problem

The audit was designed and tuned against one table of adversaries, so its results on that table say little about a relay
that reads the manual. This check, made by a model, devised others from the requirements and `docs/`. It also read the
simulator and the subscriber's report policy, but not the audit, the court, withholding, the issuer or this journal.

Trials have a tenth of full scale: 600 relays, 600 s epochs, the cartel's storm, and every account billed. The samples are
small: they find a strategy that usually succeeds, and cannot show 99%.

```sh
streamjury-sim trials --pattern '^unlisted$' --divisor 10 --seed 7 --runs 10
streamjury-sim trials --pattern '^unlisted-' --divisor 10 --seed 7
```

## Droppers

[The scenarios' reference](../scenarios/README.md#dropper-strategies) defines them. Pay is the median of those that were not ejected.

| strategy | the documented rule that it exploits | required outcome, when found | pay kept |
|---|---|---|---|
| `old_feeds` | On a fast stream an aged sample waits as a backup link | 1 of 6, which was held | 81% with skips, 96% with silence |
| `established_only`, every 900 s | Reports start the samples, and time lowers suspicion | 0 of 6 | 46%, 92% |
| The same every 300 s | | 1 of 6 | 68%, 95% |
| `unsampled_ages` | Samples have two ages | 6 of 6 | |
| `report_exhaustion` | A subscriber reports once in two epochs | 6 of 6 | |
| `rotating_streams` | Reports name a stream | 6 of 6 | |
| `mixed_faults` | Each class of fault has its own 1% | 6 of 6 | |
| `barely_late` | A control must be a deadline ahead | 6 of 6 | |
| `excused_gaps` | One outage of `1.25 T` is excused | 6 of 6, all unpaid | 69% |
| `outage_when_accused` | The same | 6 of 6 | |
| `brief_maintenance` | Maintenance ends samples and interrupts a case | 6 of 6 | |

`mixed_faults` and `barely_late` had 5 and 4 of 6 with seed 1, before juries on path faults were resized.

Neither failing strategy knows an address, and both serve a new subscription for at most `T/5`, so P3 covers them.
`old_feeds` needs much less: with an age of 30 s, 4 of 12 were ejected with a sentinel and 0 of 8 without.

One run of real processes (60 relays, 60 s epochs, 22,000 deliveries/s, no cartel, before the juries were resized) ejected
none of `old_feeds`, `established_only` and `barely_late`, which lost 15%, 22% and 28%.

### What a relay sees of a sample

That run also logged the frames that relays received from each new key.

| | subscribers | sentinel | jurors and peers |
|---|---|---|---|
| Primary links that open with new messages, no head proof and a limit of 48 batches | 705 of 705 | 914 of 914 | 722 of 722 |
| Primary links that ever send `Renew` | 598, after a median 4.6 s | 29 | 0 |
| Other links with a head proof | 162 of 165 | 0 of 536 | 0 of 462 |
| Their first `SetMode` | At any time | 113 of 113 at `T/4` | None |

A sample on a primary link starts as a subscriber does. A juror's ticket can be older: some had 97 s left, and no
subscriber's had under 120 s. A sample that ages as a backup link, and every control, is recognizable from its first frame.

## Cartel tactics

| experiment `unlisted-` | tactic | when found | the cartel's cost |
|---|---|---|---|
| `inflated-audience` | Idle free tickets on a few honest relays whose 0.9% of loss is on their quietest streams | **5 honest relays ejected** in 3 runs | Its false flags |
| `no-sentinel` | `outage_when_accused` before a jury that must see the skips itself | 0 of 9 ejected, at 43% loss | It keeps 44% of its pay |
| `refused-jurors` | 15% of the relays block other relays' handshakes, so that any outage looks shared | 4 of 9 relays that refuse for 60% of the time ejected | None |
| `refused-sentinel` | They refuse only the sentinel, whose accusations then compete for panels | 0 of 9 | All its pay |
| `provoked-flags` | No sentinel; members fail peers' samples and serve their own jurors | 18 of 18 droppers ejected, the last after 1,652 s. Honest relays lose up to 11,518 in a run | No pay |
| `decoys` | Members lose 0.9% for subscribers and 2% for the sentinel | 18 of 18, with a median of 319 s and the last after 762 s | No pay |

With seed 1 and no tactic, 8 of 9 refusing relays were ejected, and the droppers' median was 162 s.

`inflated-audience` only combines two listed rows. Single runs ejected 4 honest relays with no account billed, 2 with a
tenth, 3 with all, and 4 with billed liars; spread liars ejected none. The tickets must be idle: if their holders
subscribed, the relay would really lose over 1%.

None of these experiments broke P4: the worst three epochs had 0.87%.

## The fundamental limit

These serve every auditor, so only their pay can be taken. The target at 10% loss is 70%, and was set on `random`.

| strategy | loss | pay kept, when found |
|---|---|---|
| `random` (seed 1) | 10% | 63% |
| `on_off` with two silences an epoch, which receipts count once | 10% | 99% |
| `subscriber_selective` with silence, likewise | 11% | 92% |
| `hot_streams`, whose subscriptions weigh at most 100 messages | 10%; 50% | 91%; 68% |
| `old_subscriptions` above 400 s, which recognizes auditors by age alone; skips (seed 1) | 10% | 66% |
| The same with total silence | 82% | 31% |

## After the first fixes

The same commands and seeds, so these figures are not independent of the fixes.

| adversary | when found | afterwards | state |
|---|---|---|---|
| `inflated-audience` | 5 honest ejections | 0 | Fixed: a position counts only within chance of its stream's median one |
| `no-sentinel` | 0 of 9 | 9 of 9, after up to 1,603 s | Fixed: a charge of dropping outlasts an outage |
| `established_only` every 300 s | 1 of 6 | 5 of 6 | Open |
| `established_only` every 900 s | 0 of 6 | 0 of 6 | Open |
| `old_feeds` | 1 of 6 | 2 of 6; with silence it keeps 99.98% of its pay | Open |
| `old_feeds` with skips at 120 s; at 30 s; at 30 s without a sentinel (seed 1) | 0 of 12; 4 of 12; 0 of 8 | 4 of 12; 5 of 12; 0 of 8 | Open |
| `refused-jurors`; `refused-sentinel` | 4 of 9; 0 of 9 | 7 of 9; 0 of 9. The rest keep a median of no pay | Open |
| `provoked-flags` | Honest relays lose 11,518 | 10,153 | Open |
| `decoys` | Median 319 s | 325 s | P3 holds; the target for the delay does not |
| Pay of `on_off`, `subscriber_selective` and `hot_streams` at 10% | 99%, 92%, 91% | 98%, 93%, 86% | Open |

A second run of the 60 real relays ejected `barely_late` after 167 s, and again neither of the other two. Its audit
traffic was **1.33%** in the worst three epochs, against 0.69% in the first run; four fifths were sampled deliveries.

Long samples were then aimed at the streams that reports name. With the new seed 31, `old_feeds` with skips met its outcome
in 10 of 12 trials at 120 s, 11 of 12 at 30 s, and still 0 of 8 without a sentinel. No real run followed.

The liars' next step is to spread over every position of their victims' streams, which a temporary change of the trials'
placement tried, with 55% of the relays lossy and two runs each. Free liars ejected nobody, whatever share was billed.
Billed liars on three victims **ejected 2 honest relays**, and on twelve victims none. They raised audit traffic to 1.27%.

## Wrong guesses

- Using up the reports only delays an ejection, to a median of 440 s with seed 1.
- `unsampled_ages` was expected to be invisible, and was ejected even with subscriptions of 150 s.
- Maintenance erases no evidence, with or without a sentinel.
- `refused-jurors` first had no effect, because the cartel flagged its own members, which then behaved as accused.

## Not tried

- Dropping only for subscribers that ignore a probe, or whose key a colluding backup has seen. Both recognize every auditor.
- Exits that release held pay, and replacing the node key during a case. The rules suggested no gain from the first, and
  the trials do not model the second.
- The cartel's gain from flags leaves out members that have a strategy, so it is 0 in four of the experiments above.
