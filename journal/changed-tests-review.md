# Review of the tests that changed after the second release

An independent review of every modified or deleted test and fixture from a889453 to cc8f1e2. The checkers have their own entries, which
begin with `lenient-` in [bugs](bugs).

No stored fixture of a released format was rewritten or deleted. Eight vectors in internal/subscribercore/testdata were regenerated. They
record the core's steps for the browser's port, and no release reads them.

## Changes that follow from a fix

| test | change | fix |
|---|---|---|
| state: `downtime_test.go`, `TestNoExitAvoidsTheNotice` | One long stop suspends instead of ejecting. Refusals and repeated stops still eject, and `long_absence_test.go` has the removed cases | [long-pause-ejects](bugs/fixed/long-pause-ejects.md) |
| state: `TestMaintenanceReleasesNoMoneyWhileItCanBeContested` | Pay stays held for 4.5 epochs, from 12. This is a weaker guarantee, and is recorded as a cost | [dead-relay-cannot-leave](bugs/fixed/dead-relay-cannot-leave.md) |
| state: `relays_test.go`, `fees_test.go`, `TestFalseFlagCostsALeavingRelayNothing` | Withdrawal is one epoch later. The refusal just before it is still asserted | [early-withdrawal](bugs/fixed/early-withdrawal.md) |
| state: `fees_test.go`, `limits_test.go` | 101 records for 100 fees; an unpaid later copy is refused | [resent-transfer-applies-twice](bugs/fixed/resent-transfer-applies-twice.md) |
| `TestSilenceWithinTheGraceIsPaidDespiteElections` | 10 s of silence before the outage, from 20 s. The former 50 s in all exceeded the grace by more than one interval | [late-round-pays-dead-relay](bugs/fixed/late-round-pays-dead-relay.md) |
| `TestBackupRetainsARecentBurstThatNobodyHasRequested` | The documented 23 MiB, from 8 MiB. The burst of 32 MiB still exceeds it | [history-capped-below-documented-size](bugs/fixed/history-capped-below-documented-size.md) |
| issuer, withholding: expected `delivery_loss_ms` | 18,472 from 24,522, and 13 from 30. One lost message may claim a tenth of the allowed loss, from 0, and still burns nothing. Two expectations use the product's constant, but these exact values pin it | [allowed-loss-costs-pay](bugs/allowed-loss-costs-pay.md) |
| `TestJurorVotesOnceOnWhatItSaw` | A juror without a sample abstains | [juror-votes-without-sample](bugs/fixed/juror-votes-without-sample.md) |
| `TestBooksAgreeAfterWithholdingAnEjectionAndARefund` | Quality reports add up | [standby-report-erases-failures](bugs/fixed/standby-report-erases-failures.md) |
| `TestConnectionLimitClosesAtOnceAndRecovers` | Replaced. The limit is still asserted | [anonymous-connections-exclude-admin](bugs/fixed/anonymous-connections-exclude-admin.md) |
| `TestClaimOutlivesARestartInEachStage` | Replaced by a crash at every tick, which is stricter | [issuer-crash-pays-dropper](bugs/fixed/issuer-crash-pays-dropper.md) |
| weighting | Free accounts have a weight where a position has no billed one | [one-billed-subscriber-stops-audit](bugs/fixed/one-billed-subscriber-stops-audit.md) |
| view: the model | Only a sponsor's routes list the issuers | [issuer-list-blinds-relays](bugs/fixed/issuer-list-blinds-relays.md) |
| `start_before_first_run` | The first run is certain. `first_run_is_hidden` has the other case | [first-run-silent-loss](bugs/fixed/first-run-silent-loss.md) |
| `TestRollingUpgradeFromTheFirstRelease` | The old release must refuse the directory, which is stricter | [old-release-reruns-activated-log](bugs/fixed/old-release-reruns-activated-log.md) |

The simulators' limit on one epoch's charge exempts carried service, but they bound the sum over all epochs. The court's tests of the state
run under rules 3, and recorded digests and exports pin rules 2.

## Changes that lost coverage

| test | change | judgment |
|---|---|---|
| `TestOpenBugs/allowed-loss-costs-pay` | Few billed accounts replace a rise and fall of the load | Justified: the burst of 1% of the preceding epoch exceeds 1% after the fall. That workload still leaves 93.7%, and the six other patterns 99.99%. A control with the fall and independent loss was added. The simulated link is unchanged, so the trials still count that relay as honest |
| subscribercore: random faults | The limit of three counts only links that carried a batch | It follows from [partition-stalls-subscribers](bugs/fixed/partition-stalls-subscribers.md), but these runs no longer bound dials or idle links |
| test/upgrade: stored devnets | A first run precedes the subscriber | It avoids the gap that is a cost of [first-run-silent-loss](bugs/fixed/first-run-silent-loss.md). Only the history checker's upgrades still have a subscriber that waits for that run |

## New tests

A search of the new tests found none without an assertion, and no limit on speed outside virtual time.

- The two tests of file ownership pass without root, but show their bugs only as root.
- The upgrades from an earlier release are skipped in a checkout that lacks its commit.
- The three expected failures on real sockets, in test/datapath, failed as expected in 12 runs of 12 at a load average of over 100.
  `TestOpenBugs` has a fixed seed and virtual time. The run on three machines passes whether or not its bug occurs.
