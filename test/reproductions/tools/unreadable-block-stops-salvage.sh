#!/usr/bin/env bash
# One stored byte of history/hashes, which a node recomputes, changes on Btrfs. The snapshot, the log and the records are
# intact. CONTROL=1 changes it on ext4. Needs the package btrfs-progs.
source "$(dirname "$0")/lib.sh"
if is_control; then create_volume ext4; else create_volume btrfs; fi
create_network 3
send_transfers 150 || fail_setup "transfer"
run_cli export --out ledger.export >/dev/null || fail_setup "export"
sleep 1
for id in 1 2 3; do stop_node "$id"; done
rm -r host1/data host2/data
flip_stored_byte volume/data/history/hashes

run_cli ledger salvage -c host3/ledger.toml --out host3.backup >/dev/null || report_broken "the only surviving directory gave no backup"
run_cli ledger restore -c host1/ledger.toml host3.backup >/dev/null || fail_setup "ledger restore"
rm host3/data
for id in 1 2 3; do start_node "$id"; done
[ "$(get_balance)" = 150000 ] || report_broken "the balance is $(get_balance), expected 150000"
report_held "the salvaged backup holds every transfer"
