# Pinning rules 3 with recorded calls

**Problem.** Rules 3 were released at befb9ec with one export and one snapshot as fixtures. With each of their 27 flags disabled in turn, those
noticed one. A refactoring could have changed what a stored history replays to, and no test would have failed.

| Option | Result |
|---|---|
| Digests of `statetest.Workload`, as for rules 2 | Freezes the generator too: its comment already forbids any change. Not used again. |
| Seeded exports | They pin the records, the Merkle tree and the beacon, at 0.3 to 0.5 MB for 900 rounds. A random history rarely reaches the case of one bug fix. Two are kept. |
| The calls that the existing tests make | Each flag was added with a test that reaches it. Chosen. |

**Method.** `internal/ledger/state/testdata/record-v3.patch.gz`, applied to befb9ec, logs every call of every `State` in the package's tests: 2,887
traces, 191 MB. Each was replayed at befb9ec for its digest, its statement coverage, and the flags whose removal changes that digest. A greedy
set cover by bytes then chose 72 traces that keep all statements and flags, and a second pass over small traces added 34. The 106 traces have
163,000 calls, take 1.5 MB, and cover 88% of the statements of `state` and `court`. Traces that activate version 4, which befb9ec rejects,
were left out.

**Wrong guess.** I expected the tests' traces to detect all 27 flags. They detected 26. The test of `ignoresRestrictedSentinels` reads the flag's effect
through `GetStatus`, which no record contains. Six random histories with a restricted sponsor were recorded for it, and one of them detects it.

`TestRules3TracesDetectEachDisabledRule` repeats the experiment in every run. `test/upgrade` has a ledger, a backup and a devnet of the same release.

**Transactions.** Rules 3 accepted whatever the compiled schema knew, so a field added for rules 4 would have gained a meaning under them, and a node
of the third release would have refused what its peers recorded. The fields of versions 1 to 3 are now listed, and any other needs rules 4.
