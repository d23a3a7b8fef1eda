# The systemd unit made every cold directory read-only

Status: fixed

**Found by** a tester of the operators' tools, on real processes.

**Symptom.** With the mount of `ProtectSystem=strict` emulated, no segment could move.

**Cause.** Neither the unit nor the guide mentioned `ReadWritePaths`.

**Fix.** The unit cannot know the path, so both name the drop-in to add.

**Cost.** None.

**Test.** None; the drop-in has not run under systemd.
