# Changes to refills, restores, the publisher's timeouts and stored data

A tester's report on e2a13e08, with real processes on a machine whose load was 60 to 180. The scripts are in test/reproductions/clients.

## Finds

| Bug | What went wrong | Runs |
|---|---|---|
| [upgrade-beside-dead-relay-drops-values](../bugs/fixed/upgrade-beside-dead-relay-drops-values.md) | A regression: no upgraded relay became a witness, so a successor dropped confirmed values | 2 of 2; not with 77964582 or the fix |
| [distant-ledger-delays-many-streams](../bugs/fixed/distant-ledger-delays-many-streams.md) | A regression: 3,000 streams started in 58 s, not 12 s. With the fix it is 21 s | 2 of 2 |
| [idle-successor-restores-replaced-value](../bugs/idle-successor-restores-replaced-value.md) | Open: an idle successor defeats the rule for witnesses | 2 of 2, and with 77964582; not in 2 controls |

## What held

- **Skipped IDs.** One backup was restored twice under rules 5, with a lost name created again each time, and with three relays and the sponsor daemon of 77964582. A running wildcard publisher confirmed on the new IDs,
  and wildcard subscribers of both versions got those messages and gaps. Settlements, a closure with its refund, restarts, a rebuilt archive, the released commands and `verify` worked.
- **Timeouts by silence.** A publisher of 300 streams went through a paused majority, a blocked majority, two killed relays and 8 s without any connection. All 13,500 messages were confirmed, and delivered once, without a gap.
  One paused ledger node delayed 3,000 streams as much as with 77964582.
- **Slow links, after the second fix.** `restart-on-slow-link-gives-gaps` passes at 10 and 2 Mbit/s, and `lease-renewal-never-completes` at 5 Mbit/s.
- **An idle publisher after a restore.** Its standby, which had started during the outage, kept all 300 streams.
- **A closed publisher's values** outlasted the upgrade beside a dead relay.

The changes to the archive, service levels, claims, the replay and the alerts were read, and their tests run. No network ran for them, and the reading found no fault.

## Tests

Each of these passed at least three times under load, and failed with its fix undone:
`TestRelayThatCopiedAnOutdatedPeerIsNoWitness`, the three of shared_link_test.go, `TestStreamThatIsCreatedAfterARestoreHasAHigherIDThanEveryLostOne`, `TestRestartedPublisherKeepsItsSponsor`, `TestFailedSystemCallKeepsTheArchive`,
`TestFailedSaveLosesNoMeasurement`, `TestClosureUnderRules5ChangesNoInferredReason`, `TestSessionDiscardsOldestReplayBeforeItsFirstMessage` and `TestRetriesOfOneDeniedTokenCountOnce`.
`TestRetentionChangesNoAnswerThatItDoesNotRefuse` fails that way too. The relay's refill tests passed ten times, and `TestPagesOmitOnlyWhatTheRetentionHasPassed` and `TestIssuerReportsTheLossOfItsAddress` three times, without a planted bug.

| Changed test | Verdict |
|---|---|
| `TestFormerCounterSubmitsAQuarterOfAnEpochAfterThePresentOne` | Stricter about the order, and fails without its fix. It now bounds the former counter's delay by the ledger's deadline, not to two ticks |
| `TestIdlePublisherLeavesTheStreamToItsStandbyAfterARestore`, `TestInputHistory/UnicodeForm` | Stricter: expected failures became requirements. The first fails without its fix; the second was read |
| The expected failure of `stream-after-restore-misses-lease` | Rightly replaced, since a new ID needs no longer run |
| `IssuerDeniesTokens` and its test | Narrower by design: under 20 different tokens no longer alert |
| Two publisher tests wait for the run's first heartbeat | Only their set-up changed |

Seven earlier changes are judged in [loosened-checks](../loosened-checks.md#later-changes-of-checks).

## Leads

- A subscriber of a lost stream's name exits with a gap after a restore, although the name has been created again. That follows from the new ID, and the guide now says so.
- With three relays, of which one is dead, a restarted one can never have a majority of witnesses. A crashed publisher's successor then drops the values with a warning (read). So it does with five, if two restart together beside a dead one.
- At a round trip of 1 s to the ledger, a publisher of 77964582 started all 3,000 streams provisionally. The present one was not run there.
- During an upgrade, two nodes with a retention can give different reasons for the first retained epoch (read).
