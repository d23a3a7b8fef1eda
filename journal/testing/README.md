# Lists for testers

| File | Content |
|---|---|
| [promises-core](promises-core.md), [promises-clients](promises-clients.md) | Each promise of the brief and the manual at 77964582, with an ID. The [changelog](../../CHANGELOG.md#unreleased) has what has changed since |
| [known-bugs](known-bugs.md) | Every fault that was known at 77964582, with an ID. The table below has their present state, and the [README](../../README.md#known-issues) the open bugs |
| `tester-AREA-COMMIT.md` | What one tester found at that commit, what held, and its leads. Its scripts are in test/reproductions |

## Known bugs that have changed

| State | IDs |
|---|---|
| Fixed | K2, K21 (for an activation of rules 5), K34, K46, K58, K148, K149, K153 to K155, K168, K177 |
| Narrowed | K9, K13, K16, K35, K36, K49, K66, K167 |
| Judged in [loosened-checks](../loosened-checks.md) | K109 to K152, K172 to K182 |
