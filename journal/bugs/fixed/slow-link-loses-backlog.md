# A subscriber on a slow link abandons its own backlog

Status: fixed

Found by an independent test of the data path.

**How it showed:** On a 16 Mbit/s link a subscriber got about half of 17,940 lines after a burst, and gaps.

**Cause:** A backup with a shorter history made the rest of the backlog a repair. The primary answers a repair only after its
backlog, so the request timed out, and closing the link released the backlog.

**Fix:** A live batch that advances the head restarts the timeout of that relay's repairs. It does not stop the other relays
from being asked, so a slow relay holds nothing back.

**Cost:** None known.

**Test:** `slow_link_keeps_its_backlog` of `TestBacklogScenarios` in internal/subscribercore.

**A suspected regression:** the finder's control run, with a slow reading program, later timed out twice on a loaded machine. That program sleeps 5 ms after
each line, and has 145 s for 18,000. On a core shared with 16 busy loops it read 100 lines a second, while the subscriber kept its pipe full. With a longer
timeout it got every line, and no gap.
