# A machine that was lost after a shorter outage of its port was ejected

Status: fixed

**Found by** a tester of the relay operator's tools. The port was unreachable for two thirds of an epoch, and then the host stopped for good.

**Cause.** The exempt period began an epoch after the last keepalive, but the follow-up window an epoch after the first confirmation. Juries sampled the absent relay in between.

**Fix,** in rules 5. A silence of over an epoch is exempt from its start. An ejection for downtime waits for a keepalive after the misses: one ejects the relay, and an epoch without one
excuses the votes. [The options](../../current-observations.md#a-lost-machine).

**Cost.** A relay that is absent at its verdict is ejected on its return, up to an epoch later. A dropper can void one follow-up jury by staying absent, and unpaid, for over an epoch.
It cannot repeat that within two epochs of its return, so a machine that is lost that soon after another long absence has only the exemption of rules 4.

**Wrong guess.** Waiting only while the relay counts as absent. Seats that need not wait for the announcement of a restart vote sooner than that.

**Tests.** `TestMachineThatIsLostDuringAnExcusedOutageIsNotEjected`, `TestMachineThatIsLostInTheFollowUpWindowIsEjectedOnlyUnderRules4`, `TestDropperThatWithholdsKeepalivesFromEachFollowUpJuryIsEjected`.
