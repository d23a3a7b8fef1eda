# A relay answers on two connections of one ticket

Status: fixed

Found by the scenario `cartel-colluding`, whose forger got a `Pong` on a connection that had been replaced.

**Cause:** the close of the replaced connection is a task of its event loop, which reads its sockets before each task.

**Fix:** the replacement marks the connection at once, and a marked one handles no further frame (internal/relay/subscriber.go).

**Test:** `TestReplacedConnectionAnswersNoFurtherPing` in internal/relay. A later run of `cartel-colluding` had 965 forgeries, and none was accepted.
