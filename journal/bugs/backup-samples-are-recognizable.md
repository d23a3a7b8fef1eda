# A relay can recognize a sample that ages as a backup link

Status: open

**Found by.** A log of the frames that relays received; see [unlisted-adversaries](../unlisted-adversaries.md#what-a-relay-sees-of-a-sample).

**Symptom.** A subscriber opens a backup link with a head proof from its primary. A sample that ages as a backup link has no primary,
and shows none. A juror's ticket can also be half an epoch older than a new subscriber's.

**Partly fixed.** A sample's age is now random, its later links show a head proof, and a sentinel renews its ticket as a subscriber does.
Fresh samples open as subscribers do, and some aged ones always age on the live feed.

**Not fixed.** No fix was tried for the rest. A backup sample could first take a frame from a control, for three more messages. A relay that
serves those samples is caught only by the ones that age on the live feed: `old_feeds` had its outcome in 16 of 32 virtual runs of
`unlisted`. A relay can recognize jurors by their addresses anyway.

**Test.** `TestBackupSampleHasAHeadToProve` in internal/audit, an expected failure.
