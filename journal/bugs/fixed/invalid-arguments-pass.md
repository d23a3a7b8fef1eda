# Three commands mishandle an invalid argument

Status: fixed

**Found by.** An independent test of the operator's tools, commands and books.

| symptom | cause | fix |
|---|---|---|
| `ledger restore --lost-members` accepted a mistyped ID, and kept the lost member as a voter | The IDs only filtered the members | It refuses an ID that the history never gave out |
| `verify` of a missing file exited with 1, as for a bad export | The error was not marked as one of usage | It exits with 2 |
| `stream list --runway-below 0` listed every stream | The API reads 0 as no filter | It exits with 2 |

The same test found that the upgrade steps set `membership_file` before the new binary was installed, although the second release refuses that setting. They now set it afterwards.

**Cost.** A member that was added after the backup must be left out of `--lost-members`.

**Test.** `TestRestoreRefusesALostMemberThatNeverExisted` in internal/ledger/machine/durable, `TestMissingExportAndZeroRunwayAreUsageErrors` in internal/cli.
