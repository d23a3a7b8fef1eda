# Juries on downtime exceed the issuer's limit on audit keys

Status: open

Known issue (Droppers): A follow-up jury is refused fresh keys and uses old ones again. About a quarter of the relays with partial path faults then outlast three epochs, and the seats' samples are no longer independent.

**Found by.** The trials, once they ran the issuer's own planner.

**Promise.** A relay that drops at least 10% is ejected within three epochs. A seat errs with probability at most 0.0365.

**Symptom.** `path-faults-60 --divisor 10 --seed 20270111`:

| issuer | in time |
|---|---|
| Its limit lifted | 24 of 24 |
| As it is | 26 of 36 |
| As it is, if jurors used no key again | 9 of 60 |

**Cause.** Relays may hold unexpired tickets for at most a quarter of a target's capacity, 4,000 by default, and a ticket outlasts both juries. Each jury takes about 2,700. A juror that is refused takes the key of
its last finished sample. A dropper that selects by key then fails that sample every time or never, and can recognize the key. An honest relay whose 1% falls on certain keys can fail one key often enough
for a vote, so the bound on a seat does not hold there. None of 24 such relays was ejected in `outage-bad-path-overload`.

**Not built.** The limit keeps colluding jurors from filling a relay's connections, so raising it needs a review. A juror could return the keys of its finished samples, or the relay could limit the open connections.
Until then, a juror that never used a failed sample's key again would keep the bound, and lose more power.

**Test.** `TestTwoJuriesGetAFreshKeyForEachSample` in internal/sponsor/granting, an expected failure.
