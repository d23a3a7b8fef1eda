# A passing read error discarded an intact log, snapshot, archive or membership record

Status: fixed

**Found by** a review of the causes of the storage bugs, by reading the code.

**Symptom.** One `EIO` at a start dropped the rest of the log or quarantined the snapshot. An unreadable `introductions` or membership file counted as
empty. An unreadable hash, or one `EIO` in a table, deleted the archive. A salvage without a log ended silently at an unreadable record. An append
into an unreadable block zeroed the records before it.

**Cause.** Each reader took a failed read for proof that the bytes are bad.

**Fix.** The start fails and names the file. The archive is rebuilt only if the failed read fails again at the next start, and waits for an unreadable
hash. The salvage fails. No write zeroes bytes before its offset. See [read-errors](../../read-errors.md).

**Cost.** A bad sector in the log, the snapshot or the end of the history now needs the administrator, which reverses
[unreadable-block-stops-node](unreadable-block-stops-node.md).

**Test.** `TestUnreadableFileFailsTheStartAndLosesNothing`, `TestUnreadableMembershipFileFailsTheStart`, `TestPassingReadErrorKeepsTheArchive`,
`TestUnreadableHashKeepsTheArchive`, `TestUnreadableRecordIsNotTheEndOfTheSurplus`, `TestAppendKeepsTheEarlierRecordsOfAnUnreadableBlock`.
