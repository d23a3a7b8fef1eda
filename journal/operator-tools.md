# Checking a relay before it joins, forecasting its pay, and shipping containers

**Problem.** A study of users found that `relay join` with a mistyped port bonded 100,000 and exited with 0, that a relay with the minimum stake earned nothing
without a warning, and that deployment ended at three systemd units.

## The check in `relay join`

A refused connection means a mistyped port, or a relay that has not started. Provisioning scripts, this project's own among them, join first and start later.

| Option | Verdict |
|---|---|
| Always refuse, with `--skip-check` | Breaks every such script |
| Only warn | The stake is still bonded |
| Refuse unless the address is loopback | Fails to protect on a devnet, where a user first makes the mistake |
| The proof says whether the relay is configured (chosen) | `relay proof` appends `@PORT` when it has a `listen_address`, as in the guide. The refusal can then name that port |

A proof made from a bare key gets only a warning. `relay update --address` checks nothing: it bonds no stake, and a second update corrects it.

`relay check` reads the limit of open files from the daemon's metrics, because a service has another limit than the shell. For throughput it measures
handshakes, which limit a restart: 3,140 a second on a busy 32-core host with `GOMAXPROCS=2`, against the 267 that 16,000 subscriptions need. A host cannot measure its own link.

## The forecast

A formula for the due share misses what made the small relay earn nothing: positions are whole, and a move must improve the balance. The forecast therefore runs the
ledger's own planner on a copy of the records, for 80 reviews and eight seeds. Against the state machine, with 40 relays and 300 streams:

| New relays | Forecast | Paid in the fifth epoch |
|---|---|---|
| 5 of equal stake | 26,088 | 25,903 |
| 5 with a tenth of the stake | 5,803 | 5,845 |
| 2 with ten times the stake | 11,073 | 11,029 |
| 5 with a quarter of the capacity | 7,089 | 7,209 |
| 40 of equal stake | 120,122 | 119,673 |

One seed takes 0.5 s with 6,000 relays and 40,000 streams. It assumes that deposits last, and that absent relays stay away.

## The image

| Option | Verdict |
|---|---|
| go-containerregistry in a Go tool | A large dependency for one tar file |
| `crane append` | Sets no user or entry point without a registry |
| A Containerfile without `RUN` (chosen) | buildah builds it without an engine, Docker builds it too, and any processor needs no emulation |

The manifests are plain YAML with one daemon in each namespace. A chart would invite `replicas: 3`, which no daemon supports, and one Secret with every member's key.
`ledger init` is a Job, because an init container would start a second history after the loss of a volume.

`publish --monitor-address` is a flag and no setting: a sponsor's file may already have the `monitor_address` of its daemon, and the second bind would fail.
