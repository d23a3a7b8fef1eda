# A leaving relay could never withdraw if its streams closed after a verdict of downtime

Status: fixed

**Found by.** An independent check of the promises.

**Symptom.** A leaving relay got the verdict `unpaid`, and the sponsor closed its only stream while the successor case waited. Six epochs later
the relay was reachable, the case still waited, and `notice_ends_at` was still being renewed.

**Cause.** The notice was renewed until the case had a jury, which needs a stream, and a leaving relay gets none.

**Fix.** Rules 3 renew no notice of a relay that has no stream left.

**Cost.** A leaving dropper whose streams all close escapes a case that has no record.

**Test.** `TestNoticeEndsWhenNoStreamIsLeft`.
