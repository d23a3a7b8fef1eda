# A flagger lost money although a sentinel also accused

Status: fixed

**Found by.** An independent test of the money rules.

**Symptom.** A case with a sentinel's accusation expired without a panel, and its flagger forfeited a tenth of the deposit.

**Cause.** `GetFlagGain` looked for other evidence only before it took a whole deposit.

**Fix.** In a case of rules 3 it does so for the tenth too.

**Cost.** None.

**Test.** `TestFlaggerLosesNothingWhenASentinelAlsoAccused`.
