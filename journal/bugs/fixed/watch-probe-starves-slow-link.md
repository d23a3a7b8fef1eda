# A daemon behind a slow link never gets its view of the ledger

Status: fixed

**Found by.** An independent test of the ledger and the commands.

**Symptom.** A sponsor's daemon with 300 streams and no cache was not ready after 60 s beside three healthy nodes: at 128 kbit/s with the default epoch, and at 800 kbit/s with `T` = 60 s.
The second release needs 7 s and 1 s. With only one node reachable, the first case takes 6 s.

**Cause.** By reading: `findResponsiveNode` (client/watch_probe.go) queries the watched node on the watch's connection, so the answer waits behind the view. Another node answers first, and the
watch starts again there, where the same happens. That needs only a first part that takes over half a heartbeat interval, 0.5 to 2.5 s. A part can have 512 KiB, and the probe's delay never grows.

**Fix.** Between two messages, the probe makes a watch leave at most a minority of the nodes. If more seem silent, the client's own link is the cause. The daemon was then ready
after 12 s at 128 kbit/s. One run without the fix succeeded by chance, after 24 s.

**Cost.** A slow link still loses that many first parts. After them, only the attempt's timeout ends a silence.

**Test.** `TestWatchStartsOnALinkWhereItsViewDelaysTheProbe` in client.
