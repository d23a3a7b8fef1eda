# A relay whose outages recur every two to three epochs is not ejected

Status: fixed

**Found by.** An independent review of the [counting juries](../../counting-jury.md).

**Promise.** Repeated downtime ejects, once it exceeds one excused outage in three epochs by a tenth of the time.

**Symptom.** A process is down for `T` and up for `T`, while a sentinel accuses it throughout. It gets no verdict. With keepalives that cycle is ejected, but
one that is down for `T` and up for `1.2 T` is not. Rules 3 ejected these. The stopped relay loses its streams after `T/4` of each absence, so it fails about 15% of the time.

**Cause.** A confirmation shows that an outage overlapped `[u, v]`, and not when it began. It may have begun at `u - T`, so the next excused one may begin at `u + 2 T`,
where the follow-up window ends. No jury is drawn while the accused is absent.

**Fix.** A later confirmation of the same outage moves the end of the follow-up window, and an absent relay gets juries until it loses its streams; see
[time-to-ejection](../../time-to-ejection.md). Outages whose last confirmed part is over two epochs before the next one remain excused: an honest outage of any shape may have begun earlier.

**Test.** `TestRepeatedAbsenceEjects` and `TestTotalOutagesOverTwoEpochsApartEject` in internal/ledger/state.
