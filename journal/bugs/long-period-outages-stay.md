# A relay whose outages recur every two to three epochs is not ejected

Status: open

Known issue (Droppers): A relay whose outages start over two epochs apart is unpaid for them, but stays. So does one that stops its process for most of each outage, with a period of over about an epoch.

**Found by.** An independent review of the [counting juries](../counting-jury.md).

**Promise.** Repeated downtime ejects, once it exceeds one excused outage in three epochs by a tenth of the time.

**Symptom.** A process is down for `T` and up for `T`, while a sentinel accuses it throughout. It gets no verdict. With keepalives that cycle is ejected, but
one that is down for `T` and up for `1.2 T` is not. Rules 3 ejected these. The stopped relay loses its streams after `T/4` of each absence, so it fails about 15% of the time.

**Cause.** A confirmation shows that an outage overlapped `[u, v]`, and not when it began. It may have begun at `u - T`, so the next excused one may begin at `u + 2 T`,
where the follow-up window ends. No jury is drawn while the accused is absent.

**Not tried.** A second confirmation of the same outage, late in it, would move the window by up to `T`. Absences that the ledger records, each confirmed by one cheap jury,
would date an outage exactly.

**Test.** `TestRepeatedAbsenceEjects` in internal/ledger/state, an expected failure.
