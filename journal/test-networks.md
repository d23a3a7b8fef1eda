# The ways of assembling a test network

**Problem.** Five places start a network: `devnet`, `ledgertest`, the simulator's runner, `test/robustness/cluster`, and the benchmarks. Tests add fixtures of their own.
The plan was one assembler.

**Finding.** Their set-up is the same few transactions, 40 to 70 lines in each. The rest is what makes each one necessary:

| Place | Runs | Needs that the others lack |
|---|---|---|
| `devnet` | The product, in one process | It ships, and resumes from its files |
| `ledgertest` | Ledger nodes in the test's process | Hooks for clocks, dialers and modified nodes |
| `sim/runner` | Simulator roles on many machines | Keys derived from a plan; thousands of joins in batches |
| `cluster` | Any release's binary, through its commands | Proxies, disk images, and no import of the daemons |
| `bench` | Production nodes pinned to cores | Profiles on a signal, and limits that no command sets |

One assembler would need an option for each of those needs, and `ledgertest` fails through `testing.TB`, which the others cannot use. It was not built.

**Merged.** Five builders of the binary are now `binarytest`. The gateway's tests and the history checker share daemons, monitors and member files in `cluster`.
That removed 118 lines and added 135, so it leaves each piece of logic in one place and saves nothing. `test/upgrade` keeps its own processes, because its stored networks fix the addresses and directories.
