# Operators' tools: read errors, past answers, stored data and alerts

A tester's report on 130dd531, with real processes on a machine whose load was 100 to 200, so no duration here is a measurement. The scripts are in test/reproductions/tools.
Each showed its bug in two of two runs.

## Finds

| Bug | What went wrong |
|---|---|
| [failed-stat-deletes-archive](../bugs/fixed/failed-stat-deletes-archive.md) | A failed `stat`, listing or lock, with any error but `EIO`, deleted the intact archive |
| [failed-save-drops-service-levels](../bugs/fixed/failed-save-drops-service-levels.md) | A full disk discarded the samples of `sponsor sla` |
| [retention-erases-reasons](../bugs/fixed/retention-erases-reasons.md) | The first retained epoch got a false reason |
| [earlier-reason-changes-at-closure](../bugs/fixed/earlier-reason-changes-at-closure.md) | A closure under rules 5 changed the reason of an epoch of rules 4 |
| [retention-fails-dashboard-pages](../bugs/fixed/retention-fails-dashboard-pages.md) | The dashboard refused old settlements, and with a short retention every relay and stream |
| [activation-drops-empty-deposit](../bugs/activation-drops-empty-deposit.md) | Two lines of 0 leave past statements at the activation |

## What held

**Read errors.** A FUSE file system failed the opens, stats, listings and reads of each file in turn: 278 starts (one `EIO`, or `ESTALE` from then on), 73 salvages, 110 repairs and 48 restores.
Apart from the first find, nothing was quarantined or removed, and no salvage or restore succeeded with another result. A repair counts a part that it rewrites after one failed read as damaged.

**Cold volumes and catch-ups.** Three nodes with a retention and about 270 MiB of history ran 11 steps: all cold volumes hung, with a restart; one hung during moves, and during another node's catch-up;
30% of a data disk's calls, and half of all cold volumes', failed; and an empty node was cut off three times in each of two catch-ups. None of 559 acknowledged transfers was lost, and no archive was rebuilt.
While all volumes hung, the nodes stayed ready, and served transfers, statements and an existing incremental backup. Old settlements timed out.

**Closed periods.** 16,390 answers to 1,537 questions about 44 epochs came from the commands, each node's API and the dashboard, through a rolling upgrade from 77964582, the activation of rules 5,
rebuilt archives, a wiped node and a restore. Streams closed and reused names, relays stopped, left and withdrew, and the ledger paused. No amount was seen to change. After the activation's own changes no answer did.
Those were the last find, and the holdings of a withdrawn relay that rules 4 had hidden. Under rules 4 the inferred reasons still change, and a relay's joining or removal adds or hides its holdings, as in the release. This run had no case or deduction.

**Stored data.**

| Stored by | Checked with this code |
|---|---|
| Each of the four releases | A devnet with its ledger, relay, sponsor and publisher directories resumes and activates rules 5. Its keys, token and stream URL work. Its export verifies, and a new one extends it. Its backup restores, and its ledger directory is salvaged and repaired. Every number in `epoch show`, `sponsor statement`, `relay earnings` and a balance is the same, after the resumption and after a restore |
| a889453, befb9ec, 77964582 | A killed devnet with an ejection: the case, the relay and its earnings are the same, and the case is explained, proven and verified |
| befb9ec, 77964582 | 136 MiB of history: a rolling upgrade after SIGKILL, a return to the release (also of a wiped node), the activation, a repair, a salvage and a restore keep the balance |
| 77964582 | Cold directories, an incremental backup that is continued, proofs of a payment and a case, `sponsor sla`'s sums, and a gateway's directory. Cursor files of a stream and a wildcard resume at the next message |

Epochs of a889453 and befb9ec gain the reasons that 77964582 infers.

**Alerts.** Prometheus ran the shipped rules on two networks of 10 relays with the default epoch.

- In 20 minutes of normal use, with a budget and a new unfunded stream every 30 s, only `SponsorRunwayLow` and `SponsorStreamsUnfunded` fired: [new-streams-fire-funding-alerts](../bugs/fixed/new-streams-fire-funding-alerts.md).
- 21 of the 41 alerts fired for their faults: `StreamjuryDaemonDown`, `SponsorRunwayLow`, `SponsorStreamsUnfunded`, `SponsorPublisherSilent`, `SponsorStreamsWithoutRelay`, `SponsorStreamsUnavailable`, `SponsorWithoutLedger`,
  `IssuersLackOneCounter`, `PublisherUnconfirmed`, both of the gateway, `LedgerNodeWithoutMajority`, `BeaconStalled`, `LedgerDiskAltersData`, `LedgerMembershipFileUnwritable`, `LedgerClockWrong`, `SharedOutage`,
  `RelayUnpaid`, `RelayNotActive`, `RelayAccused` and `RelayStreamsStalled`.
- `IssuerDeniesTokens` and `LedgerDiskFillsUp` were only pending. The faults of the other 18 were not run. Every metric of the rules and of Grafana exists, except the one that a forged batch creates.

**`sponsor sla`.** With one of five relays dropping 3%, it showed a loss of 0.41% (3 of 726 messages; 0.6% expected).

## Leads

- A port that closes after the start does not fire `RelayAddressWrong`, by design. `RelayStreamsStalled` fired because the publisher's connection was cut too. Behind a firewall that keeps connections, the first alert is probably `RelayAccused`, after 10 minutes.
- A history that an earlier release left in one file, and a new incremental backup, stay uncompressed until that file ends at a segment's boundary, up to 64 MiB later.
- A download does not fail over after its first byte. While half of each cold volume's calls failed, an export was still incomplete after 100 s.
- A node that cannot read its history and has no majority took about 7 s to exit on SIGTERM.
- Not tried: the offline commands on a hung volume, past answers beside cases and deductions, and a gateway's replay after the upgrade.
