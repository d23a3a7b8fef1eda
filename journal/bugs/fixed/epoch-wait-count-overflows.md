# `epoch wait` returns at once for the largest count

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** `epoch wait --count 18446744073709551615` exited with 0 without waiting.

**Cause.** The sum of the count and the settled epoch overflowed.

**Fix.** Such a count exits with 2.

**Test.** `TestEpochWaitRefusesACountThatOverflows` in internal/cli.
