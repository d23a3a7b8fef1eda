# A host that is short of CPU delivers less as its load rises

Status: open

**Found by** the scenario `overload` with all its processes on one core.

**Symptom.** Past the host's capacity, deliveries a second fell by 15% to 28% in four runs, and stayed level in a fifth. Other work
shared the core, so the size of the fall is uncertain. Earlier runs gave 26% to 38%.

**Cause.** Relays receive and verify every published batch before they deliver any, and nothing slows the publishers until a stream has 4 MiB
unacknowledged. The more is published, the less CPU is left for deliveries.

**Attempt without a result.** `admitMessage` refused every message while no relay had acknowledged a batch of 750 ms ago. At a load average over 80 the scenario
produced no report on one core, with or without that change. It was not kept: it also holds a stream below its declared rate on a slow path.

[subscriber-overload](../subscriber-overload.md) has the profile, and three attempts that changed nothing beyond the noise.

**Test.** `test/reproductions/clients/goodput-falls-under-overload.sh`, which makes up to four runs.
