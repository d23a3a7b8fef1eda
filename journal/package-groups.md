# Groups of packages, and generated lists of bugs

**Problem.** `internal/` was one flat list of 42 entries, which showed nothing of the architecture. Two packages were named `durable`. The files
that changed most since a889453 were `journal/README.md` (213 commits) and `README.md` (197), because a test required a line in each for every bug.

**Choice.** Ten groups in one order, each of which imports only earlier ones; `test/layout` checks it. The move was one script, and changed no
public import path. `machine/durable` became `machinestore`.

| Proposed | Done | Why |
|---|---|---|
| `genesis` in `protocol` | In `ledger` | It imports `court` and `beacon`, so the lowest group would have depended on the ledger. |
| `issuerclient` in `sponsor` | In `stream` | My first guess. The new check found that the audit's driver imports it, while the issuer imports the audit. |
| Split `state`, `node`, `audit` and `issuer` in the same change | Left to each redesign | A split of a type is not mechanical. |

**Bugs.** A list of fixed bugs repeats a directory listing, so there is none: the 456 files are in `bugs/fixed`. An open bug's entry in the known issues
is a line of its own file, from which `docs/known-issues.md` is generated. That loses the order by severity within a group.

Programs outside the repository that were built with an overlay against `internal/issuer`, `relay`, `relaynode` or `wire` need the new paths.
