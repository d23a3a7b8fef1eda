# A node that cannot write its membership file stays ready, so founders on old directories still fork

Status: fixed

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

**Fix.** A node repeats a failed write every second, and rewrites the file at each start. It reports the failure to its peers, in
`ledger status` and in the metric `streamjury_ledger_membership_file_unwritable`, which has an alert. While a running member
reports it, every node rejects an addition that replaces no member. Everything else continues, so an upgrade under the earlier
unit stops no node.

**Rejected options.** Waiting at a start without a file: founders on old directories then have the same inputs as a ledger that
never grew after a power failure, which would stop. Refusing the promotion in consensus: the command would succeed, and the new
member would hold a share of the beacon's key but never vote. `STREAMJURY_MEMBERSHIP_FILE` in the unit: it overrides the setting,
and so a path on another disk.

**What remains.** A ledger that grew under an earlier release has no protection until a founder can write its file. The status
and the alert show that.

**Cost.** One write at each start, and a field in `NodeStatus` and in `MemberReport`.

**Upgrade.** Under the earlier systemd unit, `admin add-member` without `--replace` is rejected until every node has the new unit
and `membership_file`.

**Test.** `TestLedgerServesButDoesNotGrowWhileAMembershipFileIsUnwritable` in internal/ledger/node.
