# A relay can recognize a sample that ages as a backup link

Status: open

Known issue (Droppers): A relay can recognize a sample that ages as a backup link.

**Found by.** A log of the frames that relays received; see [unlisted-adversaries](../unlisted-adversaries.md#what-a-relay-sees-of-a-sample).

**Symptom.** A subscriber opens a backup link with a head proof from its primary. A sample that ages as a backup link has no primary,
and shows none. A juror's ticket can also be half an epoch older than a new subscriber's.

**Partly fixed.** A sample's age is now random, its later links show a head proof, and a sentinel renews its ticket as a subscriber does.
Fresh samples open as subscribers do, and some aged ones always age on the live feed.

**Tried and failed.** A head proof from a control would pass the test below and hide nothing: the ticket's slot shows that the link is a backup, and a relay
can serve all of those. So we removed backup samples, and let every sample age on the live feed. These are 24 virtual runs of `unlisted` with two droppers of 12%:

| dropper | not ejected in time, of 48: as now, without backup samples | audit messages, worst three epochs |
|---|---|---|
| `old_feeds` | 16, 27 | 0.61%, 0.59% |
| `old_subscriptions` | 0, 33 | 0.47%, 0.52% |

Ageing on a live feed costs so much that the sentinel takes too few aged samples.

**Not fixed.** A relay that
serves those samples is caught only by the ones that age on the live feed: `old_feeds` had its outcome in 16 of 32 virtual runs of
`unlisted`. A relay can recognize jurors by their addresses anyway.

The refusal of a backup link is also excused, which [an unchanged relay can use](low-bandwidth-escapes-samples.md).

**Test.** `TestBackupSampleHasAHeadToProve` in internal/audit, an expected failure.
