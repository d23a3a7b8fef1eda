# Juries on downtime exceed the issuer's limit on audit keys

Status: fixed

**Found by.** The trials, once they ran the issuer's own planner.

**Promise.** A relay that drops at least 10% is ejected within three epochs.

**Symptom.** `path-faults-60 --divisor 10 --seed 20270111`:

| issuer | in time |
|---|---|
| Its limit lifted | 24 of 24 |
| As it is, when jurors used any key again | 26 of 36; 77 of 102 in 17 runs |
| As it is | 56 of 102 in 17 runs |
| As it is, if jurors used no key again | 9 of 60 |

**Cause.** Relays may hold unexpired tickets for at most a quarter of a target's capacity, 4,000 by default, and a ticket outlasts both juries. Each jury takes about 2,700. A juror that is refused takes the key of
its last sample that ended without loss. A dropper can recognize that key, and one that selects by key never fails it.

**The honest relay goes first.** Jurors used to repeat a failed key too. That ejected 8 of 9 `subscriber_selective` droppers, against 0 of 9 now, but by counting one key's loss many times. An honest relay
whose 1% falls on certain keys could fail in the same way, so the bound on a seat's error did not hold. None of 24 such relays was ejected in `outage-bad-path-overload`.

**Fix.** [Each auditor has its own keys](../../audit-keys.md), and no key serves twice. The same command then gives 96 of 102.

**Test.** `TestColludersCanNeitherFloodATargetNorExhaustItsJurorsKeys` in internal/sponsor/granting.
