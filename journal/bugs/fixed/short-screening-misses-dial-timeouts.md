# With short epochs and no sentinel, a relay that answers no connection is paid in full

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that forwards nothing does not keep collecting its share, and the peers' audit works without a sentinel.

**Symptom.** A firewall discarded every packet to a relay's port (`T` = 20 s, deadline 5 s). Its peers flagged it, but the case expired with no juror's sample.
In two of three runs it was active after 4.7 epochs, with all of its pay. In the third, the next case suspended it after 4.6 epochs.
It was suspended within two epochs when the firewall reset the connections, and with `T` = 60 s.

**Cause.** Such a sample needs the connect timeout of 5 s and then the stream's deadline, but a screening lasted `T/2`. A seat also abstained after one
epoch, even while its samples were running.

**Fix.** Under rules 3 a panel that samples lasts for at least that timeout, the accused's longest deadline and 5 s, up to `2 T`. A seat without a hint does not
abstain while samples run, until it must vote. The reproduction's relay was suspended after 59 s.

**Rejected by argument.** A handshake while no sample has ended would be faster, but would show the juror's audit address to every relay of a slow stream.

**Cost.** A screening's colluders can delay it for longer if `T` is under about 30 s. A deadline near `2 T` still outlasts every panel.

**Tests.** `TestScreeningOutlastsASampleWhoseDialTimesOut` in internal/ledger/court, and `TestSeatAwaitsSamplesThatOutlastAShortEpoch` in internal/audit.
