# Paused nodes of a minority make `export`, `ledger backup` and `admin launch` fail

Status: fixed

**Found by.** A reading of the code by an independent tester of the commands and books. The tests below reproduce it.

**Symptom.** A download lost 10 to 30 s at each silent node, so three could use up `--timeout`. Beside two, the default launch time had passed when the transaction arrived.

**Cause.** A download's timeout must cover the signing of a checkpoint, and it was the only one. `admin launch` found a serving node anonymously, chose the time, and then
connected again with the admin's key, starting at a random node.

**Fix.** A download first asks the node for its status, within the ordinary timeout of an attempt. `admin launch` uses one connection.

**Cost.** One more call for each download.

**Tests.** `TestDownloadLeavesASilentNodeAfterTheAttemptTimeout` in client, and `TestDefaultLaunchTimeOutlastsAFailover` in internal/cli.
