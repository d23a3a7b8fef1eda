# Review of the loosened checks

Many checks were loosened, and many limits documented, after a run had failed. A model that wrote none of them judged each against the [promises](../docs/guarantees.md), at rules 5.
A check that permitted a broken promise was restored, and what then failed is an open bug with an expected failure. No product code changed. The host's load was about 200, on 32 cores. "Read" means that nothing was run for that row.

## The simulator and its scenarios

| Check | Commit | Verdict | Run |
|---|---|---|---|
| The rate of `recognized-auditors-partition` was doubled | 03eb5fd5 | **Restored.** [Receipts break P4](bugs/receipts-exceed-audit-budget.md) | Real processes: 1.25%, and no other violation. Three seeds at each rate in virtual time |
| A silent relay that enters maintenance early may keep that pay | 03eb5fd5 | **Restored.** Such a relay cannot be ejected, "so it loses pay instead", but nothing was required of it. [It keeps the pay](bugs/silence-then-maintenance-is-paid.md) | Planted violations; the trials' tests |
| A record's wait for a follow-up jury does not count toward P5 | 03eb5fd5 | **Restored for records of skips,** which must replace that jury. Upheld for declared loss: P5 bounds what "false flags" cause. That wait is [a bug of its own](bugs/record-waits-behind-follow-up-jury.md) | A planted violation; the court's test |
| `full.toml` and its tenth end before the steps to the `published` load | 03eb5fd5 | **Restored** as `full-published.toml`, since both loads "must hold". The steps were best effort; here every message is owed | Only its plan. It needs a cluster |
| The judge of P9 rejected two kinds of permitted gap | | **[Corrected](bugs/fixed/simulator-rejects-permitted-gaps.md)** | Five planted violations |
| A missing message is a warning if its stream had no reachable honest relay | 6722aede | Upheld: no gap "while one reachable relay of the stream is honest". A silent skip is still a violation | Its planted violations |
| Silent skips count published messages, not scheduled ones | 935c962d | Upheld: P9 covers a message "that the publisher saw confirmed" | Its tests |
| After a silence of all issuers a join may take as long again | 666889e3, df11a815 | Upheld: P9 covers what "lies above a subscription's start", and P7 needs parties that "reach one another". No promise bounds a join | Its tests |
| P4 divides by the deliveries of a window one epoch earlier, if they are more | 5e224ed6 | Upheld: "after a fall in load, the window also includes the epoch that funded it". The divisor is three epochs' deliveries, less than those of all four | Read |
| A dropper's loss leaves out planned faults | 03eb5fd5 | Upheld: P3 counts loss "outside excused downtime". A window that is mostly disturbed counts whole | Its planted violations |
| `websocket_only` may be held | 03eb5fd5 | Upheld: P3 starts at a loss of "at least 10%", and 11% is still a violation | Its planted violations |
| `overload.toml` has other phases, and the script on goodput is gone | 420b1e36 | Upheld: no promise names goodput past saturation, and the new last phase owes every message. **No test would notice a fall in goodput;** only the benchmark shows it | Read |
| The full scenarios' devices arrive over 60 s, each with its own client | 9adeb83c | Upheld: that is the set-up, and harder than shared requests. Runs that were cut short, or left out noisy machines, show only what they ran | Read |

## The trials and the audit's tests

| Check | Commit | Verdict | Run |
|---|---|---|---|
| 3 of 32 seeds may miss a dropper of 30% of a fast stream | 0516e253 | **Restored** as an expected failure, since P3 needs "99% of trials". [The bug](bugs/jury-cannot-afford-fast-stream.md) is wider than its test showed | 17 of 96 seeds miss; the first 32 happen to have 3 |
| Two tests give a seat 1.6 times the budget | fd7c6ec3 | **Restored.** Each now has an [expected failure](bugs/fixed/failed-lookups-exhaust-small-seat.md) | 57 of 100 cases miss, and 8 of 50 |
| A sentinel may file any number of records of declared loss | fd7c6ec3 | Upheld: they must still eject "within 3 epochs" | Read |
| The test of small seats and permitted faults was deleted | c7ada26a | Upheld: `TestTwoJuriesEjectNoRelayForPermittedFaults` runs the same relays against the new juries, also with 120 messages | Read |
| Declared gaps in epochs of 40 s may miss 13 of 32 | 0b931771, 4a959447 | Upheld: any miss is the expected failure of an [open bug](bugs/short-epochs-hide-partial-downtime.md), and 13 only keeps it from growing | 7 of 32 miss |
| The demo without a sentinel may miss 3 of 300 | e5457188, 5e224ed6 | Upheld: "at least 99% of trials". Any miss is still an expected failure | Its tests |
| A violation in any of eight seeds shows an open bug; colluders refuse for 30% of the time | b33caba3, 016eadc9 | Upheld: one violation breaks a promise, and the former case must now pass | Its tests |
| Honest peers may lose three deposits in four seeds | 03eb5fd5 | Upheld: the promise is to "bound what an honest flagger can lose", and an acquittal costs the deposit | Seeds 1 to 8: one lost 28. The former check, of seed 1, passes too |
| A shared outage allows a second jury | 03eb5fd5 | Upheld: the case must still end without an ejection, and both juries together stay under "1e-4 per jury" | Read |
| The lowest honest pay leaves out relays with planned outages | 43e55f04 | Upheld: P8 lets an outage cost "its pay for that time", and a bad path to the sentinel looks like a dropper, which "loses pay instead". **The price is high:** see the run | Two relays whose path refuses 30% of the sentinel's samples delivered 99.9%, and kept 17% and 27% of their pay |
| The trials omit faults that virtual time lacks | eb08a15f | Upheld: they list those, and ran no such scenario before. They are no evidence for those faults | Read |

## The history checker

| Check | Commit | Verdict | Run |
|---|---|---|---|
| The probes of `withholding` start at two fixed phases | 60948cb5 | **Restored.** "Downtime is excused only if it is unpaid", and [an epoch's end hides some](bugs/epoch-end-shortens-claimed-outage.md) | The model claims 1.68 s for 4 s. Three networks, with six partitions at the avoided phases, passed narrowly |
| `withholding` counts a deduction from a joined epoch | 96594fb9 | Upheld: the relay lost that pay, after the outage began | Its planted violation |
| `fees` ignores a replaced publisher key, and its last report | f0e08dbb, 03eb5fd5 | **Restored.** Free units must suffice for honest use, and it hid that [such a key could not report an outage](bugs/fixed/replaced-key-cannot-report-partition.md). That is fixed, so nothing fails | The probe `confirmations`, with 24 replaced keys, and a network of episodes, with 5 |
| `gaps` permits a possible gap at a start without the ledger | d4e68926, 0e8944a1 | Kept to bound an **[open bug](bugs/start-without-ledger-gives-gap.md),** which now has an expected failure | The publisher's model |
| `gaps` permits one after a crash or a restore, and at a closure without an issuer | d4e68926, 0e8944a1 | Upheld: confirmed messages may be lost there, and the subscriber must be "told of the gap". A restore's gap at a start lasts the guide's 30 days | Read |
| `gaps` permits one at every start after a crash, a takeover or a provisional run | d4e68926, 0e8944a1 | **Tightened.** That gap now ends 5 s after a restart on the same directory delivers, 40 s of the ledger's running time after a replaced publisher's exit or a provisional start, and otherwise 40 s after `max_offline` and its margin | Six planted violations. One network of 120 faults, without a restore, passed, but old disks excused 66 of its 73 such starts. In the new probe `crashes`, none of 225 began with a gap from 0 |
| A publisher that started in an outage may fail after a restore | eb91d3cf, b3efb5e2, 2b11e965 | Upheld: it confirmed nothing, and says so. P9 covers only what it "saw confirmed" | Its planted violation |
| `sightings` permits pay for the ends of a stop | 679092cc, 6c0de4ce, c38482eb | Kept to bound an **[open bug](bugs/ends-of-a-stop-are-paid.md),** which now has an expected failure: P6 pays "only for time that it served" | 28 s of each of two stops are paid |
| `sightings` replaces the bounds on carried and reported service | 3fd2ec3a | Upheld: it bounds both, and each share, by the evidence in the export | Read |
| `unobserved_time` includes two slots between late rounds | 442f0463 | Kept to bound an **[open bug](bugs/restart-loses-unreported-keepalives.md),** which now has an expected failure | Three nodes |
| An old disk's outage lasts while all the nodes that the relay knows restart | 432dff4a | Upheld: the relay delivered nothing then, and P8 lets that cost "its pay for that time" | Its planted violations |
| A dead relay's suspension needs no jury | d41a6a3c | Upheld: P1 is about an "ejection", which never rests on "a missing keepalive" | Read |
| Refunds of a second sponsor, and `runway_ms`, are not compared | f0e08dbb, c99e3bcb | Upheld: the model has no account for the former, which `conservation` still counts. The latter is no money | Read |
| No stream flows during an upgrade, and no full run has the four probes | d4e68926, eb91d3cf | **Restored:** `live_upgrade` now starts from the fourth release, and a full run has six networks. Upheld for the cut-over from wire 2, and for the probes, which were never in a full run | One network: 156,650 deliveries, 17 settlements, no violation |

## Other tests

| Check | Commit | Verdict | Run |
|---|---|---|---|
| `TestRemovedRelayAndStreamStayQueryable` has a timeout for each step | 03eb5fd5 | Upheld: every assertion remains, and no promise bounds the time for 1,800 epochs | Five passes with the race detector, of 40 s each |
| The test that a prompt offer ends the deferral of TLS was replaced | 03eb5fd5 | Upheld, and stricter: the old one required a timeout that was a bug | The new one fails if a prompt offer, or the expiry, no longer ends the deferral |
| A case of a slow clock became an expected failure | 03eb5fd5 | Upheld: it was filed as a bug, and the new test is deterministic and allows no error | Five runs |
| Three vectors of the subscriber were regenerated | 03eb5fd5 | Upheld: they record the core's steps for its port, and their tests' assertions did not change | Each has as many deliveries and gaps as before |
| Only packages with goroutines or sockets run with the race detector | 71be6b6f, 69fb77de | Upheld: the state's concurrent code has its own run with it. The simulations' workers have none, and are not in the product | `TestRunIsReproducibleFromItsSeed` passes with it |
| 262 tests were deleted or renamed, with the vectors of wire 2 and 12 scripts | Up to 77964582 | **Six tests were ported,** and all pass. See [below](#deleted-tests) | Read |
| Skips | | Upheld: none hides a failure, and CI installs `promtool`. In a shallow checkout the upgrade tests skip, and CI would still pass | Read every `t.Skip` |

## Later changes of checks

A tester that wrote none of these judged them.

| Check | Commit | Verdict | Run |
|---|---|---|---|
| Four of eight seeds may eject a silent relay late | 4788177c | Kept to bound an [open bug](bugs/reported-silence-is-ejected-late.md); the audit's limit now holds in eight seeds, not one. **The bound is loose:** 8% of runs are late, a run is judged only up to its first late relay, and only the scenario's end limits the delay | Read |
| `gaps` permits a second gap to a resumption after a restore | 787f3bee | Upheld: "a subscription that resumes" reports one while a restore's run is the last. Its 40 s date the cursor's message, not the resumption, so a later resumption from that cursor may also have two | Its two planted violations fail if the condition is widened |
| `gaps` permits a gap at a start only while an earlier run may confirm | 04b99773 | Upheld, and stricter: it only adds conditions to an excuse, and changes no random draw | Its six planted violations |
| `TestEndedServiceIsDatedOnce` publishes until 2 ms have passed | 2efcfdac | Upheld: only the set-up changed | Five passes |
| The test of shared signatures repeats an unauthorized transfer of unknown outcome, and gives each query its own timeout | 614548ea | Upheld: the last answer must still be that refusal, and an acceptance still fails | Three passes |
| The stale listing's issuer starts without the ledger, where it lost it | 24513032 | Upheld: the assertions are the same. `TestOnlyACurrentIssuerOverridesAStaleRevocation` still cuts a running issuer, and its answer reads the same flag | Three passes |
| `TestPublisherWithAnOutdatedRouteConfirmsNoAddress` names the dialed address | 84a5cf45 | Upheld for present publishers. **A released one lost the guarantee:** with an outdated route it confirms a mistyped address, which is [the fix's stated cost](bugs/fixed/nat-address-is-never-confirmed.md), and has no test | It fails if the dialed address is ignored |
| `fillHistory` requires all but 1 MiB of 64 to be used, not more than all | 35075b39 | Upheld: the former condition was the bug, and the caller's assertions are the same | Its caller fails without the share for unread batches; eight passes |
| `TestDialsWaitOnlyWhileTheProcessIsOverloaded` and `TestOnlyAConnectedPrimaryWithoutAProvenFaultIsOnlySlow` are deleted | 1142fa90 | Upheld: they tested only the deleted code. **No test replaces the first:** `TestWatchlistRecoversFromACut` has a full link, not a full processor, and the goodput of `overload.toml` without the pacing is unmeasured | That successor fails with an unlimited budget |
| `TestRelayKeepsAPeerBetweenBurstsThatBlockItsPublisherLink` waits until the peer has sent each heartbeat | b669fd05 | Upheld: the assertions are the same, and the wait cannot miss a heartbeat, because a counted connection already has its feed. By reading, **it now makes no copy late, so no test guards [the new rule](bugs/fixed/one-late-copy-ends-a-peer.md)** | Six passes under load |
| `TestReportsStartRapidSamplesUnlessAllRelaysGetThem` became two tests | 8097bbdf | Upheld: a lone relay needs three reports, not six. Reports of all relays may now start tests, which an account bounds, for both allegations | Read |
| One report of an outage no longer starts a search | 8097bbdf | **Weaker, by design.** It must now allege 2.5% of the deliveries, which `TestOutageReportOfAMajorSubscriberStartsASearch` still requires. Relays whose few victims report once are [not tested](sequential-search.md#what-is-left) | Read |
| Failed samples outrank 4 reports at a low budget, not 150 | 8097bbdf | **Weaker.** It requires a rate of 0, not a tenth, but no test still ranks failures above many reports | Read |
| Periods of loss have three failed samples, not one | 8097bbdf | **Weaker.** The rate is checked after each period, but one failure in 200 samples no longer keeps an audit running. That is 0.5% of loss, for which nothing is promised | Read |
| The test of large subscribers lost its check that a further report starts no second search | 8097bbdf | Upheld: `TestServedSamplesEndATestAndRaiseTheNextThreshold` bounds the repeats | Read |
| `TestRelayThatInflatesItsSamplesSpendsOnlyItsOwnRate` sends ten reports | 8097bbdf | Upheld: only the set-up changed, and the rate must still be positive | Read |
| `idle-tickets-eject-honest-relay` has a tenth of lossy relays, not three tenths | 8097bbdf | Upheld: the bug and its check are the same, and the control keeps three tenths. The former trigger stopped working because of [a regression](bugs/waves-of-skippers-stay.md) | Waves of real droppers showed that |
| The colluders of `colluders-fake-shared-outage` refuse half of the time | 49c82545 | Upheld: it keeps an open bug visible. **No test requires the former case to pass** | Read |
| `released-jurors-eject-moved-relay` activates rules 5 first | ae8de1f1 | Upheld for the documented upgrade. Under rules 4 the fault remains, which a test of the state requires | Read |
| The tests of wildcards ignore `ErrStaleListing` | b458c823 | Upheld: that event did not exist when they were written. One test requires it, and a new one its absence | Read |
| The probe of withholding partitions no relay that was assigned in the last epoch | c1bedaa9 | Upheld: the bound is the same, and such a relay may have no subscriber to claim. The run that failed was not repeated | Read |

## Deleted tests

These are the test and fuzz functions of befb9ec whose names 77964582 lacks. Each old body was read. So were about 50 successors; the others were judged by their names.
This command lists them:

```sh
list_tests() { git grep -hoE '^func (Test|Fuzz)\w*' "$1" -- '*_test.go' | sort -u; }
comm -23 <(list_tests befb9ec) <(list_tests 77964582)
```

| Mechanism | Tests | Verdict, and the tests that guard its promise now |
|---|---|---|
| A publisher without relays, or without the time | 3 | **Ported.** No test read its warnings, or replaced a dead majority under an unconfirmed message. `TestStartWarnsWithoutRelaysAndProceedsWithOne`, `TestProvisionalRunIsDeliveredAtOnceAndConfirmedWithTheLedger`, and `TestStreamSurvivesTheReplacementOfADeadMajority`, which now permits no gap |
| The lock of a publisher's state directory | 1 | **Ported.** A run's end at a restart depends on that lock: `TestStateDirectoryAdmitsOnePublisherAtATime` |
| The migration of a relay's first view cache | 1 | **Ported:** `TestViewCacheOfTheFirstReleaseReplacesTheCurrentOne` |
| A juror that is cut off or paused | 2 | **Ported:** `TestJurorCountsNoDowntimeWhileItsOwnUplinkIsDown`. Also `TestPauseOfTheAuditorDoesNotExpireASamplesTimer` and `TestLedgerOutageAcquitsNobody` |
| A browser at a vacant position | 1 | **Ported** for a join: `TestBrowserOfAVacantPositionGetsAPrimaryWithAWebSocketURL`. A renewal now keeps its position, and no relay is liable |
| Small seats with failed lookups | 3 | Loosened, and [restored above](#the-trials-and-the-audits-tests): `TestSmallSeatEjectsARefusingRelayOfAFastStreamDespiteFailedLookups`, `TestFailedLookupsShieldNoRefusingRelay` |
| Claims that issuers forwarded to an account's issuer | 2 | Gone, and **the promise is weaker:** [a change of the counter loses claims](#a-test-is-possible-and-has-not-been-written). A crash loses none: `TestReceiptCountsOnceAfterACrashAtAnyTick`, `TestAccountAddsAtMostItsLimitOverAllRelays` |
| Different primaries for one account's subscriptions | 2 | Gone, and no guide promised it. `TestOtherAccountsTicketsDoNotMoveAPrimary` requires the present rule |
| Tests of surviving mechanisms | 27 | Renamed or adapted, and as strict: for example `TestTwoJuriesEjectForLastingLoss`, `TestOldStateDatesNoTransactionAndRenewsNoLease`, `TestLongTicketOutlastsTheIssuer`, `TestVersion2And3ExportsReplayExactly`, `TestWireMatchesVersion3Vectors`. `TestRelayWithAWrongAddressIsUnpaidUntilItIsCorrected` requires the address check to fail, and no longer `/readyz`, as the guide now says |
| Elections of runs among relays, witnesses, minority runs, agreement on moves | 71 | Gone: [the ledger orders the runs](registered-runs.md). `TestHistoriesKeepThePromise` checks that no confirmed message is lost silently, and that clean restarts and moves have no gap; `TestCheckerFindsEachPlantedBug` proves it. Also `TestPublisherThatReachedNothingYieldsToALaterOne`, `TestCleanRestartIsQuickAndHasNoGapWithAMinorityDown`, `TestFullGenerationContinuesWithoutAGapOrProvisionally`, `TestRelayCannotSupersedeWithAnInvalidProof` |
| Branches, forks and exchanges of proofs | 38 | Gone: a frame states that an earlier run may confirm. `TestHistoriesKeepThePromise` in the profile `overlaps`, `TestTakeoverOverlapsUntilThePredecessorEndsItsRun`, `TestLogMatchesAList` |
| Run files, sequence files and closure notices | 26 | Gone: the run log has each end. `TestRestartsBetweenRunsAndBeforeTheClosureAreNoGap`, `TestClosedStreamThatItsRelaysForgotEndsWithAGap`, `TestClosureThatOnlyTheIssuerKnowsEndsWithoutAGap`, `TestLastValuesOutlastPublishersAndRelays`. The third release's devnet in test/upgrade has both files |
| Revocation of a stolen key's run | 2 | Gone: the new key numbers above it. `TestRunOfAStolenKeyHidesNoMessage`, `TestSubscriberAndRelayLeaveAFutureRunOfTheReplacedKey` |
| The core's list of service periods | 2 | Moved to the driver, and bounded only by its expiry: `TestServiceExpiresByWholePeriods`, `TestManyPeriodsOfServiceFitTheFreeFeeUnits` |
| An auditor's token bucket | 6 | Replaced by an account, with stricter tests: `TestAccountBoundsEveryWindowAtAnyChangeOfLoad`, `TestAccountSustainsNearlyItsWholeShare`, `TestDebtIsRepaidUntilItsChargeLeavesTheWindow`, `TestRelayThatInflatesItsSamplesSpendsOnlyItsOwnRate` |
| Silence watches, juries by handshake, retractions, reused audit keys | 20 | Gone: two juries count samples. `TestLeastSeatEjectsARelayThatServesNobody` (which permits 5% of misses, where one seed permitted none), `TestTwoJuriesEjectNoRelayForPermittedFaults`, `TestTwoJuriesRarelyOverlookTheSmallestSharedOutage`, `TestRelayWithoutARouteIsAccusedButNeverEjected`, `TestJurorWithoutSamplesAbstainsOnce` |
| The issuer's limit on requests | 2 | Replaced by queues: `TestOneSourceTakesNeitherAQueueNorAllTurns`, `TestRenewalsPassAStormOfJoinsWithoutStarvingIt` |
| Claims that several issuers added up | 12 | Gone: one counter weighs all receipts. `TestReceiptCountsOnceAndOnlyAgainstItsPositionsHolder`, `TestCountersUseTheSameBatchIDs`, `TestBilledSubscriptionClaimsItsCoveredTimeOnce`, `TestAudiencesThatOverlapBetweenTwoTicksClaimAnOutageOnce`, `TestReplacedSubscriptionsOfOneAccountShareItsWeight` |
| Home issuers, and shares of a relay's capacity | 22 | Gone: a counter and quotas. `TestSubscriptionCountsOnceAtAnyIssuerUntilItEnds`, `TestAudienceOfAllIssuersOutlastsTheCounter`, `TestIssuersFillTheQuotaWhicheverOfThemRun`, `TestSponsorsTogetherKeepToARelaysCapacity`, `TestRenewalsAfterARouteChangeKeepToTheQuota`, `TestVacancyMakesNoOtherRelayLiable`, `TestOnlyRules3ExcuseSubscribersPastTheCapacity` |
| Relays that reported their own downtime | 7 | Gone: members report sightings by slot. `TestLateRoundLengthensNoPaidStop`, `TestReportsKeepTheirSlotsUntilTheLedgerTakesThem`, `TestKeepalivesToNodesWithoutAQuorumAreReportedLater`, `TestStoppedRelayIsNotPaid` |
| Two expected failures of the ledger | 2 | **The bugs became [limits](#outside-the-promises-assumptions-or-with-a-checked-argument-that-no-fix-exists),** which ordinary tests bound: `TestLyingLeaderObtainsAtMostTwoValuesOfARound`, `TestRestartsBesideADeadVoterBlockOnlyWithoutARunningMajority` |
| A leader that contradicts a committed entry | 1 | Still reported, and no longer stops an intact node: `TestContradictionOfACommittedEntryStopsOnlyARecoveringReplica` |
| Dry runs under rules 1 | 2 | The command needs rules 3, and says so: `TestChangesUnderOutdatedRulesNameTheUpgrade` |
| Excuses of the history checker | 7 | Gone with the excuses, so the checker is stricter: `TestEachCheckFindsItsViolations` |

Four ported tests fail with a planted bug, and the juror's has a control. The test of the dead majority has neither.

| Deleted script | Guard |
|---|---|
| `lasting-partition-hides-second-run` | `TestHistoriesKeepThePromise`, and its planted bug `ignored-overlap` |
| `replaced-majority-gives-gap` | The same test's profile `clean`, and the ported test above |
| `takeover-needs-stopped-relay` | `TestPublisherThatReachedNothingYieldsToALaterOne` |
| `two-key-replacements-give-gap` | `TestPublisherStartsAfterTwoKeyReplacementsInARow` |
| `new-subscriptions-exceed-bandwidth` | `TestLimitedTicketsPastTheFirstStageTakeBandwidth` |
| `close-after-acknowledgement-acquits-relay` | `TestRelayMayPauseButNotCloseALinkWithoutATicket` |
| `jurors-unpaid-with-empty-treasury` | `TestLevyPaysTheSeatsOfANetworkWithoutForfeits` |
| `repeated-service-reports-cost-fees` | `TestReconnectionsInAnOutageFitTheFreeFeeUnits` |
| `import-recreates-closed-stream` | `TestImportDoesNotRecreateAStreamThatIsClosedWhileItRuns` |
| `large-watch-part-times-out` | `TestFirstViewArrivesAlthoughNoConnectionCarriesAllOfIt` |
| `replay-lengthens-restart` | `TestRestartedRelayGetsRecentHistory` guards the order of the replay. No test limits a real link's rate |
| `goodput-falls-under-overload` | Only its mechanisms, such as `TestWatchlistRecoversFromACut`. Goodput is a speed |

## Limits that were documented after a failing run

| Limit | Open bug, or why it is none |
|---|---|
| P3 is missed for path faults, and on real machines | [path-fault-droppers-stay](bugs/path-fault-droppers-stay.md) |
| P3 is missed without a sentinel | [peers-flag-dropper-late](bugs/peers-flag-dropper-late.md) |
| P3 is missed with short epochs | [short-epochs-hide-partial-downtime](bugs/short-epochs-hide-partial-downtime.md) |
| The targets for the time to an ejection, and for pay | New: [ejection-and-pay-targets-are-missed](bugs/ejection-and-pay-targets-are-missed.md). Also [allowed-loss-costs-pay](bugs/allowed-loss-costs-pay.md) |
| A relay that serves only jurors is paid until the sentinel's first failed sample | [scenarios-miss-droppers](bugs/scenarios-miss-droppers.md) |
| P4's window after a fall in load | None: P4 says so, and no rule keeps 1% of no deliveries |
| P4's other exceptions | [audit-traffic-exceeds-limit](bugs/audit-traffic-exceeds-limit.md), [idle-tickets-raise-audit-budget](bugs/idle-tickets-raise-audit-budget.md), [audit-tickets-exceed-their-price](bugs/audit-tickets-exceed-their-price.md) |
| A record "never waits for the budget" | New: [record-waits-behind-follow-up-jury](bugs/record-waits-behind-follow-up-jury.md) |
| An epoch's end hides a dial's time | New: [epoch-end-shortens-claimed-outage](bugs/epoch-end-shortens-claimed-outage.md) |
| Two slots between late rounds are unobserved | New: [restart-loses-unreported-keepalives](bugs/restart-loses-unreported-keepalives.md) |
| The ends of a stop are paid | New: [ends-of-a-stop-are-paid](bugs/ends-of-a-stop-are-paid.md) |
| Relays of the first two releases are absent from the activation of rules 4 | None: they reach one node, whose word must not move money. Their publishers' reports pay them |
| No confirmation without the ledger; a reused name's possible gap | New: [start-without-ledger-gives-gap](bugs/start-without-ledger-gives-gap.md) |
| `--latest --count` never advances | [Fixed](bugs/fixed/exit-among-last-values-repeats-all.md) |
| A closed stream's refund waits for an outage's reports | None: an earlier refund would leave served time unpaid, or pay more than the deposit |
| A member that breaks Raft's rules | [member-that-breaks-raft-stops-the-ledger](bugs/member-that-breaks-raft-stops-the-ledger.md) |
| A lying leader renews a superseded lease | [Fixed](bugs/fixed/restarted-follower-renews-old-lease.md). The other powers of a lying member came from reviews, and are listed below |
| The bounds of P2 with bad paths, and start modes | [bad-paths-exceed-jury-error](bugs/bad-paths-exceed-jury-error.md), [samples-use-one-start-mode](bugs/samples-use-one-start-mode.md) |
| Lying customers cost pay | [billed-liars-burn-honest-pay](bugs/billed-liars-burn-honest-pay.md). Colluders' delay, forgotten publisher keys and wrong clocks came from designs, and are listed below |

## Known faults without an open bug

These are recorded only in a guide, a journal entry or the costs of a fix. None has an expected failure. The four files in [bugs](bugs) with the status "not reproduced" have none either.

### A test is possible, and has not been written

Each is a stated limit that a model or a small network could show. Nobody has shown that it has no fix.

| Area | Fault |
|---|---|
| Lost messages | A batch that the only honest relay loses twice in a row is a gap. Retained messages and last values vanish if all relays of a stopped stream restart at once, in rare cases without a gap. Those of a service key that nobody escrowed, or older than the last four, are unreadable |
| Ledger | `ledger repair` cannot use a source with a damaged header for a node whose first record is damaged. A majority that starts with its clocks ahead stops the ledger until that time |
| Pay | A change of the counter loses one counter's claims. With over 1,000 relays two counters can apply an account's limit twice. A third maintenance in an epoch is excused only in part, and an absence between two ticks, or an overlap of audiences at a closure, is not seen |
| Pay | An honest relay with a bad path to the sentinel loses most of its pay. The court's levy takes up to 1% of all pay |
| Books | An abridged settlement has no charges for statements. Earnings omit movements of rules 2. The dashboard can name the wrong cause of a fall in pay |
| Commands | A timed-out command can undo a later one for programs that set no `known_change_count` |
| Admission | Another sponsor's idle tickets lower a quota. First-stage tickets can displace a quarter of a relay's bandwidth. Two audiences that jump at once can exceed a quota |
| Streams | Colluders with three quarters of a stream's relays delay it by half of its deadline. A false cursor makes a publisher renumber. A key replacement without a successful `Close` gives a certain gap for unconfirmed lines |
| Stalls | A join waits for up to 2 minutes after a silence of all issuers, and a wholly vacant route waits for an issuer. Two daemons with one relay key can both exit, or hide behind a load balancer. A relay that a panel has seen drop cannot leave while it is unreachable |
| Keys | Owner and sponsor keys cannot be replaced, and a stolen key decrypts recorded batches. A page that pins only the sponsor key trusts replaced service keys. Another sponsor can register a forgotten publisher key |
| Droppers | Closing a sample's first link, and silence on the resumed one, voids that sample |

### A test needs a modified node or relay that does not exist

- One lying member can delay transactions as the leader, flood the log, restart key generation, misdate a round, misstate the totals of `status`, and delay a view.
- Relays that all collude can show an issuer an old frame, and so obtain past payload keys for an admitted account.

### Outside the promises' assumptions, or with a checked argument that no fix exists

A test would assert what is not promised.

- Two lying members, a former majority's keys, a sponsor's false record, and a second outage of an honest relay in three epochs.
- All founders' hosts rolled back at once; one liar's choice between two values of a round; a dead host and two restarts, until `--lost-members`.
- A relay that serves every auditor where nobody is billed. Colluders that forge a fault of a link, with a probability of 2e-5.
- The 1% counts messages; in bytes the audit took 1.4% to 11%. Streams pause for the cut-over from wire 2.

### Seen only at full scale or under overload

They have no reproduction on one machine, and most have no traced cause.

- 273 missing messages of the first full run, and a few in earlier runs whose records were not kept.
- Short reports after a publisher's restart, unobserved time and deductions without a cause, all on saturated processors. A small relay's 3% of withheld pay in a vacancy has a fix that real processes have not confirmed.
- 13 juries against honest relays beside 500,000 devices. The handshakes after a publisher's loss. Messages 31 to 48 s late after 200 times the load. Two ledger nodes that briefly lost their majority at a start.

### Speed, platforms and missing runs

A test asserts no speed, and CI runs on Linux.

- The [missed targets](../docs/benchmarks.md), the longer stall after a kill, and one unexplained slow run of a relay.
- Keepalives wait in TCP's backoff off Linux, or behind a proxy.
- No run had over 196 machines, or the `published` load on more than a tenth of the network.

## Wrong guesses

- That the avoided phases would fail `withholding` on real processes at once. None of six partitions did, so the bug's test uses the model.
- That the trials' omitted pay hid a broken promise. It hid a large loss that the promises permit.
- That a juror with a flapping uplink must accuse nobody, as a sentinel does. A seat checks no path of its own, by design, and votes for downtime: such jurors count among those with [a bad path](bugs/bad-paths-exceed-jury-error.md).
