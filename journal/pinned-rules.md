# Pinning released rules with recorded calls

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

## Rules 4

**Problem.** Rules 4 were released at 77964582 with no fixture of their own: stored histories executed 42 of their 1,135 statements. The next change set
altered them in place, in the court's admission and in the conversion from rules 3. A tester showed the result on real processes: after a short pause of
the ledger across the activation, every upgraded node exited. The same set made the trust in a live leader depend on rules 4, although members of the
fourth release sign no claims and announce no successor. All of that now needs rules 5.

**Method.** `record-v4.patch.gz`, applied to 77964582, logs the calls of the state's tests, of the trials, and of two small generators. That gave 13,451 traces of 2.2 GB.
Every digest was computed at 77964582. Refused activations of version 5 are left out, because they now succeed.

| Step | Stored | What a changed operator or constant did |
|---|---|---|
| A set cover of the statements | 157 traces, 3.8 MB | 22 of 30 random changes failed a trace. Three survivors were named limits, which no trace reaches |
| A list of the 254 named constants, `constants-v4.txt` | | Any change of one fails |
| Selection by mutation: 521 operators of rules 4's files, switched at run time in one binary; each survivor was tried on the traces that reach it | 165 traces, 4.4 MB | 468 of the 521 failed. **Of 30 new random changes, 26 failed a test** |
| Traces for two of those four, and the tests of rules 5 recorded under rules 4 | 214 traces, 5.7 MB | 476 of the 521 fail |

Of the other 45, 25 are never reached by a call that changes the state; most are in queries and in checks of snapshots. The last 20 run without an effect on any digest. Among
them are two bounds of a jury's fair share, and a follow-up jury's window. So the pin is not complete: gate each change by version, and do not rely on it alone.
The present code replays all 13,451 traces to the digests of 77964582.

**Wrong guesses.**
- That covering a statement pins it. The fair share of a jury ran in hundreds of traces, and was always clamped; only a network of 400 to 1,000 relays lies between its bounds.
- That a cover by hit counts would be cheap. It took 11.5 MB.
- That a new genesis version affects no test. It changes the network ID, and so every draw of the trials; two tests that passed by their seed then failed.

**Not built.** A list of each function's inline literals would catch every changed number, but would also fail on any refactoring.

**The conversion from rules 3** is part of rules 4, so its fix applies only if the scheduled version is 5. A network on rules 3 therefore activates 5 directly.
