# A relay that starts from an old disk image vouches for an earlier end

Status: fixed

**Found by** reading the run file's code, in an independent test of the clients.

**Symptom.** A relay confirms a run, and then starts from an earlier image of its disk. It shows the `RunEnd` before that run as a witness. If every
relay that confirmed the run does so or lies, and the next publisher lacks that run's state directory, a subscriber that missed the run reports no gap.

**Cause.** The relay cannot detect it. Take two histories: in one it stops when the image is taken, and nobody publishes; in the other it confirms
a run, and the image is restored. At the next start its disk, its clock and its routes are the same in both, and so are the answers of the relays that
missed the run. The first is a restart, which must cause no gap. Only state outside the image could tell them apart.

**Attempts.** The mark that detects a [rollback of the release](outdated-run-file-hides-run.md) is restored with the image. An age limit would give
a false gap after each longer outage, and miss a recent image. Inode numbers and change times survive a block-level restore. A counter on the ledger
would need a transaction before each run's first acknowledgement, which stops takeovers during an outage. The last three were compared on paper.

Making no restarted relay a witness is simpler than the fix, but gives a gap after every upgrade or crash of a relay between two runs.

**Wrong guess.** That only the next publisher is misled. On real processes three restored relays also proved a closed stream's end, and confirmed a
superseded publisher that was still running. By reading, an image from before the stream made a relay a witness that it had no run.

**Fix.** The host's memory is state outside the image. The relay keeps the digest of its run file in `/dev/shm`. A file without that digest, or a missing one,
makes it no witness of an end, nor of any stream that it has when it first reaches the ledger. It sets `may_have_forgotten`, and a running
publisher treats it as a replaced relay: it counts again once half of the route has shown no takeover, and otherwise after an uncertain run.

**Cost.** A reboot, a new container and a host without `/dev/shm` look like a restore. One such relay between two runs gives a possible gap, as every
restart did in the second release, and so does a majority before a closure. During a run, a majority that is rebooted or down at once gives a possible gap after 5 s; a `Close` in
those 5 s fails. Each data directory leaves one symbolic link until the next boot.

**What no relay can detect.** A machine that resumes from a snapshot of its memory has the inputs of one that was paused. A host whose relay ran elsewhere
meanwhile, and that has not rebooted, has those of a plain restart. Both count as relays that lie.

**Test.** `TestRelayWithAnOutdatedRunFileIsNoWitness` in internal/relay, and internal/publishercore/forgotten_run_test.go.

**Changed test.** The history checker's `gaps` permitted no gap within a run, so it reported this one on seed 626921849, where four relays returned on old disks
together. Had they confirmed a standby's run just before their kill, every party would have the same inputs. It now permits an uncertain gap that spans such a return, if a majority of
the route is down or returning then. `TestGapWithinARunNeedsAnOldDiskAndALostMajority` holds the limits.

**Independent check.** That permission was looser than the promise. It passed five planted gaps: after disjoint outages, after an outage that followed the redial, before the publisher's 5 s had passed, two for one
return, and one twice. The majority must now be lost at one instant, each return explains one gap, and no gap may repeat between two deliveries. On real processes the stricter check reported a gap that the subscriber
gave twice before commit 1c5a7f1.

It also reported documented gaps that the wide period had covered by chance, or that the check had never permitted. So a move now counts like a return, as in docs/publisher.md. A relay also
counts as not answering behind a half-open link, and for a grace after it joins the route.
