# A node that cannot write its membership file stays ready, so founders on old directories still fork

Status: open

**Found by.** An independent test of the operator's tools, on real processes.

**Promise.** No acknowledged command is lost or contradicted while at most a minority of the voters has lost data.

**Symptom.** The nodes could write only their data directories. The ledger grew from 3 to 7, and the founders' data
directories, but nothing else, were rolled back. Without the newer members they acknowledged a transfer, and answered a
balance of 2,000 where the ledger had acknowledged 11,000.

**Cause.** The `ledger.toml` of the second release has no `membership_file`. The changelog says to add it, but nothing checks that. The default is
then `/var/lib/streamjury/ledger.membership`, which `ProtectSystem=strict` makes read-only under the earlier unit and under the
current one. A volume that is mounted as the data directory below a read-only root is the same case. `runMembershipWriter` logs
the failure and does not retry. The node is ready, `ledger status` shows no problem, no metric reports it, and the ledger grows.

This is outside the argument in [founders-on-old-disks](founders-on-old-disks.md): no host was rolled back, and
each node knew that it had no file. The leader could refuse to promote a member until a voter reports a stored file, and the
unit could set `STREAMJURY_MEMBERSHIP_FILE`.

**Test.** test/reproductions/tools/unwritable-membership-file-permits-fork.sh. It uses read-only mounts in place of systemd.
