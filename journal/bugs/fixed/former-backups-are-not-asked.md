# A concealed batch was a gap once the honest relays had left the route

Status: fixed

**Found by** the stream simulation, in 1 of 250,000 clean histories (seed 198625).

**Cause.** A lying primary concealed a run's last batch. The next publisher moved the stream before the subscriber had noticed, and only the backups that left had the batch. The subscriber forgot those at once.

**Fix.** It remembers them until its head reaches a frame that was published after they left, and asks them before it reports a gap. One that is dead delays that gap by 5 s.

**Test.** The vector `former_backup_supplies_what_the_primary_concealed` in internal/stream/subscribercore.
