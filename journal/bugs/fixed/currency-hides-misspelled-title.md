# A currency before a number hides a misspelled title from an import

Status: fixed

**Found by.** An independent test of the books.

**Symptom.** A column `min_stake` with `USD 5000` was ignored without a warning, so the stream got `min_relay_stake` 0.

**Cause.** The fix of [grouped-digits-hide-misspelled-title](grouped-digits-hide-misspelled-title.md) required a digit before the first letter.

**Fix.** Under a title that resembles a missing setting, a digit anywhere in the value is an error.

**Cost.** A column `Publisher` that holds `Channel 4` must be renamed.

**Test.** `TestMisspelledTitleIsAnErrorInEveryNumberFormat` in internal/streamlist.
