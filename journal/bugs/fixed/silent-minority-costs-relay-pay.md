# Three silent nodes of seven cost running relays their pay

Status: fixed

**Found by.** An independent test of the ledger, its pay and the operator's tools.

**Promise.** A relay's unpaid time never exceeds its real downtime, and a ledger of seven nodes tolerates the failure of three.

**Symptom.** With `T` = 120 s, three followers of seven nodes were paused for 12 s, seven times. In two runs, 7 and 5 of 40 relays had 5 to 15 s
of unpaid time, although each ran and could reach the majority throughout. With one paused node, none had any. With `T` = 20 s, one relay lost 4 s in 12 pauses.

**Cause.** `KeepAlive` (internal/ledger/daemoncalls/calls.go) tries one node at a time, for 1.5 intervals or at most 3 s, which allows for two
silent nodes. Three take 9 s at `T` = 120 s, which is the whole grace. The silence also includes up to two more intervals, because a node
acknowledges a keepalive before it reports it. By that sum, epochs of up to about 360 s are affected, and the default is not.

**Fix.** What is left of the grace after two intervals is divided among a minority of the nodes and one more.

**Cost.** With short epochs a keepalive gives up on a slow node sooner: after 1 s with seven nodes and epochs of up to a minute. Nothing changes at the default epoch.

**Test.** `TestKeepAlivePassesASilentMinorityWithinTheGrace` in client.
