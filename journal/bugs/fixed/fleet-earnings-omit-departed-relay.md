# An owner's past earnings omitted its withdrawn relays

Status: fixed

Found by a tester of the settlement, on real processes.

**Symptom.** `relay earnings --owner` for a closed period fell from 4,000 to 2,000 after one of two relays had withdrawn.

**Cause.** The owner's relays came from the live state. `relay quality`, `case list` and the selection by `--owner-key` used the same list.

**Fix.** Reports list the live relays, then the removed ones. Commands that change or show a relay use removed ones only if the owner has no other.

**Cost.** One more query. `relay earnings` and `relay quality` with only `--owner-key` keep asking for `--relay-id` after all but one relay have left, because the
remaining one's report would pass for the owner's.

**Test.** `TestAnswersAboutClosedPeriodsOutlastRemovals` in internal/cli.
