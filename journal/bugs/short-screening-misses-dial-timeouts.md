# With short epochs and no sentinel, a relay that answers no connection is paid in full

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that forwards nothing does not keep collecting its share, and the peers' audit works without a sentinel.

**Symptom.** A firewall discarded every packet to a relay's port (`T` = 20 s, deadline 5 s). Its peers flagged it, but the case expired with no juror's sample.
In two of three runs it was active after 4.7 epochs, with all of its pay. In the third, the next case suspended it after 4.6 epochs.
It was suspended within two epochs when the firewall reset the connections, and with `T` = 60 s.

**Cause.** Not traced. A screening lasts `T/2`, and such a sample probably needs longer: the connect timeout of 5 s, and then the stream's deadline.

**Test.** test/reproductions/core/short-screening-misses-dial-timeouts.sh.
