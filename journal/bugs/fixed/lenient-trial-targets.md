# The trials had rows without a target, and omitted the cartel's tactics

Status: fixed

**Found by.** A review of the checks' history.

**Symptom.** The path-fault rows among 300 droppers and five mixed experiments had no target, and one experiment had 95%. Honest pay was
judged at the first percentile, and that of relays with a poor link not at all. Seven tactics of the cartel ran only on request.

**Fix.** Every experiment runs by default, and every row that requires an outcome needs it in 99% of trials. The worst honest relay
must keep 99% of its pay, with a poor link too. Droppers that serve auditors have their own rows.

**Test.** Planted violations in internal/sim/trials: `TestEveryExperimentRunsByDefaultAndRequires99Percent`,
`TestUnpaidDropperKeepsOnlyItsEarnedPayAndTheAllowance` and `TestFiguresDetectEachViolation`.

**Result.** Four of the newly judged experiments ran three times each with seed 1, and 39 figures missed their target.

| experiment | misses | bug |
|---|---|---|
| `billed-tenth` | The worst relay with a poor link kept 98.1% | [allowed-loss-costs-pay](../allowed-loss-costs-pay.md) |
| `unlisted-refused-jurors` | The same, at 98.5%; 93% of fake outages had their outcome | That, and [colluders-fake-shared-outage](../colluders-fake-shared-outage.md) |
| `nearly-idle-mixed` | 16 rows, from 0% to 97% | [path-fault-droppers-stay](../path-fault-droppers-stay.md), [confined-loss-escapes-samples](../confined-loss-escapes-samples.md) |
| `no-sentinel-mixed` | 20 rows, from 0% to 78% | The same. None of 6 `audit_aware` droppers was ejected in time, because only a sentinel can see them |

The misses were assigned to these bugs by their symptoms, and not traced. The whole of `make trials` has not run since this change, and
exits with 1 while they are open.

**Independent check.** Each clause holds, with two exceptions in the rows of droppers that serve auditors. They had no target against a slash, so a
planted one passed; `TestSlashOfADropperThatServesAuditorsMissesATarget` now covers it. Their median pay has a target only in `billed-all` and
`billed-tenth`, of 70% and 20%, which is looser than the 64% or 66% and the 0% that the guarantees gave in the second release.
