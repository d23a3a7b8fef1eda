# `relay leave` printed a `withdrawable_epoch` that was one too early

Status: fixed

**Found by.** An independent test of the books.

**Symptom.** A relay left in the second half of an epoch. Its withdrawal in the printed epoch was rejected.

**Cause.** The stored epoch counts from the request, and is replaced when the notice ends.

**Fix.** Queries derive the epoch from `notice_ends_at`, under all rules. The history is unchanged. A renewed notice still moves it.

**Cost.** None.

**Test.** `TestWithdrawableEpochIncludesTheNotice`.
