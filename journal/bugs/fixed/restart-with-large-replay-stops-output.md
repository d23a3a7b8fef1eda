# A gateway whose replay is at the store's limit never discards any of it, and repeats its output

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** The replay took half of a volume, another file then took a third, and the gateway restarted. After 90 s the replay had stored neither of two small messages, and a live client had 13 and 10 copies of them.

**Cause.** The limit follows the free space at each start, and was now below the store's size. [Only a checkpoint discarded old messages](full-replay-store-stops-output.md), and each session failed on its first message, before any checkpoint.

**Fix.** A session also discards them before its first message.

**Cost.** One request to the embedded server for each session.

**Tests.** `TestSessionDiscardsOldestReplayBeforeItsFirstMessage` in internal/daemon/gateway, and `clients/restart-with-large-replay-stops-output` in test/reproductions.
