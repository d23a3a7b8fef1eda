# Which losses a subscriber charges to its primary

## Problem
Reports and withholding receipts count the batches that the primary lacked and a backup delivered. After an outage of the
subscriber's own link, whichever relay reconnects first delivers the backlog, and that must cost the primary nothing.

## Options
| Rule | Result |
|---|---|
| Every first copy from a backup | Not built: it charges the subscriber's outages, and half of all batches with a live backup. |
| Only omissions on an open connection | Not built: a relay that refuses or goes silent loses nothing. |
| Omissions, and timely copies from a backup that the primary does not match within the stream's deadline | Chosen. Matching is timed on one monotonic clock. |

`TestHonestPrimaryIsNeverAccused` runs an honest primary among misbehaving backups, with an outage of the subscriber. It found three ways in
which the chosen rule still accused that primary:

| Cause | Change | Accusing seeds afterward |
|---|---|---|
| The primary's backoff or dial timeout dated from the subscriber's outage | Redial it once, as soon as a backup delivers | 9 of 1,000 |
| It resumed above a range that was still being repaired, so it was never asked for it | It resumes at the delivered head | |
| Its connection had died unnoticed beside a live backup | Test the connection | 0 of 10,000, with the previous row |

The first test of the connection was a redial. That gave a dropper on a slow stream a second chance at each batch: of about 100
dropped batches, 51 were counted. A ping now comes first, and only its timeout causes a redial.

The model of delivery found the same confusion in 1 of 10,000 seeds. A relay failed twice during one outage of the subscriber, with a
delayed frame in between, and a range that it held became a gap. Such failures are now forgotten when the last connection is lost.

## What forms one outage
A delivery by the primary first ended an outage. But a loss is counted a deadline late, or when its repair arrives, and by
then the primary delivers again. One outage of 8 batches became many, of which 3 batches counted once and 5 counted five
times. Losses that are adjacent in the stream now form one outage. The history checker led to this, with a newly assigned
honest relay that lost 142 of its pay of 185.

## Reports
A holder of a report right reports once in two epochs, after losing on average 2% of an epoch's batches. The threshold is
random and without memory, so a relay cannot stay just below it. The subscriber estimates the stream's rate itself, because it never reads the ledger.
