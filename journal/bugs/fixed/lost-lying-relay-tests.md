# The tests of relays that lie were deleted

Status: fixed

**Found by.** A review of the checks' history.

**Symptom.** With wire version 2, test/datapath lost eleven cases of a relay that lies about its head or a repair, subscribers that
join during a run, and every late or slow relay.

**Fix.** test/datapath/lying_relay_test.go has them again, as filters on a relay's frames. The case that counted the copies of a loss
report has no successor, because a report now goes to one backup. A new subscription may start early, but must miss nothing.

**Test.** Each of these bugs was planted in internal/subscribercore with a build overlay, and failed the tests beside it.

| planted bug | failing tests |
|---|---|
| The start follows an acknowledgement instead of its proof | `TestFirstRelayCannotHideMessagesByLyingAboutItsHead`, `TestSubscribersThatJoinAmongLiarsLoseNoMessage` |
| One backup's answer proves a gap | `TestOneHonestRelaySufficesForRepairs` |
| A relay that is behind counts as exhausted | `TestRepairWaitsForRelaysThatAreBehind` |
| No backup gets a live feed | `TestBackupCannotHideMessagesByLyingAboutItsHead`, each `TestSubscriberPasses…` of that file |
| No loss is reported | `TestPrimaryThatLiesAboutItsHeadIsReported` |

**Result.** The product passed every case.

**Independent check.** The tests passed twice at a load average of over 100, and a subscriber that ignores lateness fails `TestSubscriberPassesLatePrimary`.
internal/audit has its soundness test again: with a fifth of the loss allowance, the tests of the sentinel's and the jurors' evidence both fail. Two
deleted tests have no successor in test/datapath: every relay refuses repairs, and a subscriber's own network is slow.
