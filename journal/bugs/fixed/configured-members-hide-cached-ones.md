# A restarted daemon with an old `members` setting never reaches the ledger

Status: fixed

**Found by** a reading of the code by an independent tester.

**How it showed.** Only in the test below. A daemon follows changes of members while it runs, but after a restart it dialed
only those of its setting, which may all have been replaced.

**Cause.** The cached members applied only when the configured ones were those of the genesis.

**Fix.** Cached members with a greater ID than every configured one join the list.

**Wrong guesses and rejected options.** Preferring the cache would ignore the setting that an operator gives after a restore.

**Cost.** After a restore that drops such members, the daemon tries them once more.

**Test.** `TestConfiguredMembersHideNoNewerCachedOne` in internal/view.
