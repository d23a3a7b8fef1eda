#!/bin/bash
# A restore leaves one of three members, and the admin takes an incremental backup. CONTROL=1 leaves two.
source "$(dirname "$0")/lib.sh"
create_network 3
send_transfers 3 && run_cli ledger backup --directory backups >/dev/null || fail_setup "first backup"
for id in 1 2 3; do stop_node $id; rm -r host$id/data; done
if is_control; then member_ids="1 2" lost_ids=3; else member_ids=1 lost_ids=2,3; fi
run_cli ledger restore -c host1/ledger.toml backups --lost-members $lost_ids >/dev/null || fail_setup "ledger restore"
for id in $member_ids; do start_node $id; done
wait_for_nodes $member_ids || fail_setup "the restored ledger does not serve"
is_control || export STREAMJURY_MEMBERS=host1/member.json
send_transfers 1 && run_cli ledger backup --out ledger.backup >/dev/null || fail_setup "transfer or whole backup"
run_cli ledger backup --directory backups >/dev/null || report_fault "the only member serves, and no incremental backup can be taken"
echo "the backup is up to date"
