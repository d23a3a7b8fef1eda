# A relay that starts from an old disk image vouches for an earlier end

Status: open

**Found by** reading the run file's code, in an independent test of the clients.

**Symptom.** A relay confirms a run, and then starts from an earlier image of its disk. It shows the `RunEnd` before that run as a witness. If every
relay that confirmed the run does so or lies, and the next publisher lacks that run's state directory, a subscriber that missed the run reports no gap.

**Cause.** The relay cannot detect it. Take two histories: in one it stops when the image is taken, and nobody publishes; in the other it confirms
a run, and the image is restored. At the next start its disk, its clock and its routes are the same in both, and so are the answers of the relays that
missed the run. The first is a restart, which must cause no gap. Only state outside the image could tell them apart.

**Attempts.** The mark that detects a [rollback of the release](outdated-run-file-hides-run.md) is restored with the image. An age limit would give
a false gap after each longer outage, and miss a recent image. Inode numbers and change times survive a block-level restore. A counter on the ledger
would need a transaction before each run's first acknowledgement, which stops takeovers during an outage. The last three were compared on paper.

**Upgrade.** Delete `runs.json` from a relay's data directory when you restore its disk.

**Test.** `TestRelayWithAnOutdatedRunFileIsNoWitness` in internal/relay is an expected failure.
