# Operators' tools: upgrades, cold volumes, restores

Each `NAME.sh` shows a bug of 03eb5fd5. Run it as root from a built checkout, in its own network and mount namespace. The scripts need Go, jq, setpriv and /dev/fuse.
The first two build befb9ec and 77964582 from the git history, unless `RELEASE_DIRECTORY` has `COMMIT/bin/streamjury`. Each repeated at least twice, and passed with `CONTROL=1`.

## Finds, worst first

| Script | What goes wrong | Cause |
|---|---|---|
| activation-history-replays-differently | After a pause of the ledger at the activation of rules 4 under 77964582, each upgraded node exits, and `verify` and incremental backups fail | `activateEvidence` changed pay without a new rules version |
| silent-relay-at-activation-replays-differently | `verify` rejects the history if an idle relay was paused at that activation | `TakeOpenTenures` changed too |
| hung-cold-volume-blocks-catch-up | A lagging node never catches up | The catch-up waits for `Compact`, which has no timeout |
| hung-cold-volume-is-unreported | No alert, frozen disk metrics, no compression, and no exit on SIGTERM | One blocked loop does all of that |
| root-restore-leaves-unreadable-cold-files | After a restore by root under umask 027 the ledger stays down | Cold files keep root as their owner |
| one-cold-volume-fails-backups | 11 of 24 backups fail while one node lacks its cold volume | The state is sent before the first record is read |
| hung-cold-volume-fails-exports | An export does not fail over from a silent node | Both timeouts are 30 s |
| salvage-ignores-cold-directory | A salvage needs the old absolute path | The command lacks the setting |
| unit-makes-cold-directory-read-only | A retention cannot work under the unit (its mount was emulated) | No `ReadWritePaths` |
| sole-survivor-has-no-incremental-backup | No incremental backup after a restore to one member | `confirmHead` ignores `members` |

## What held

- Power loss (a shutdown of ext4 on loop devices without a log flush) on data, cold and backup volumes, also during catch-ups and after restores, and partitions during catch-ups: 17 steps, and none of 1,108 acknowledged transfers was lost.
  After a partition healed, the empty node served within 1 to 18 s.
- Nodes of 77964582 and 03eb5fd5 together, under rules 4 from the genesis, with switches both ways, wipes, member changes and restores: 22 steps, none of 1,197 lost.
  A mixed ledger also agreed on 24,550 transactions, most of them random, and two histories of 77964582 with 22 pauses each verify.
- A budget's change of month: `budget show` and both months' statements agree, and the limit starts again.
- `sponsor sla` showed 60% for a stream whose relays ran for about 40% of the time, with a delay: it stayed above 94% for the outage's first minute. It still lists a closed stream.
- All three cold directories lost: one `ledger repair` from a backup healed every node.
- A devnet made no system call outside the units' `@system-service`. The Compose and Kubernetes files were only read.
- A restore of 1,001,504 records (488 MB) took 10 s, and 57 s more until the ledger served, against 18 s for a wiped node. The machine's load was over 150. The guide does not mention that replay.

## Leads

- The cause of `outage_makes_payment_unprovable` also seems to fail `export --since` after a long outage: "its beacon key was made under rules 1". Both fault runs showed it, and their only other failures were that bug's proofs.
- The repair above left 13 files in the cold directories, where the markers need about 6. Superseded copies are never removed.
- `verify --follow` needs a writable temporary directory, which the image lacks (read).
- `ledger restore` and `ledger salvage` take no context, so the first SIGINT probably has no effect (read).
- Not tried: `sponsor sla` beside a dropping relay, a real systemd or container engine, EIO, and the relay operator's commands beyond `join`, `list` and `earnings`.
