# A sentinel whose index is outdated stands by for itself

Status: fixed

**Found by.** A tester's lead, reproduced with the sentinel's HTTP service.

**Symptom.** A sponsor removes the first of two sentinel addresses, and the other daemon keeps `sentinel_index = 1`. It still takes loss reports, but samples no
relay that nobody reports, and logs nothing.

**Cause.** It asks each earlier address whether a sentinel runs there, and gets its own answer.

**Fix.** A sentinel's calls to its sponsor's sentinels carry a random process ID. It refuses its own, and from then on uses the index of that address.

**Cost.** One HTTP header, which an older sentinel ignores.

**Test.** `TestSentinelWithAnOutdatedIndexDoesNotStandByForItself` in internal/auditnode.
