#!/usr/bin/env bash
# One stored byte of a node's history/records changes on Btrfs, in a record that precedes its snapshot. The restore only
# serves to get such a snapshot without 64 MiB of log. CONTROL=1 changes the byte on ext4. Needs the package btrfs-progs.
source "$(dirname "$0")/lib.sh"
if is_control; then create_volume ext4; else create_volume btrfs; fi
create_network 3
send_transfers 60 || fail_setup "transfer"
run_cli ledger backup --out ledger.backup >/dev/null || fail_setup "ledger backup"
for id in 1 2 3; do stop_node "$id"; done
rm -r host1/data host2/data volume/data/*
run_cli ledger restore -c host3/ledger.toml ledger.backup >/dev/null || fail_setup "ledger restore"
for id in 1 2 3; do start_node "$id"; done
wait_for_nodes 1 2 3 || fail_setup "the restored ledger did not become ready"
stop_node 3
flip_stored_byte volume/data/history/records

run_cli ledger repair -c host3/ledger.toml ledger.backup || report_broken "ledger repair failed with a complete backup"
cat volume/data/history/records >/dev/null || report_broken "history/records is still unreadable"
report_held "the record was rewritten"
