#!/usr/bin/env bash
# Expects: `ledger salvage` keeps every acknowledged transfer of a directory from which a node starts with all of them.
# Trigger: one altered byte in history/records of a node that joined by a transfer, whose snapshot holds that record too.
# Control: no byte is altered.
. "$(dirname "$0")/lib.sh"
create_network 3
send_transfers 1 || fail_setup transfer
run_cli ledger backup --out early.backup >/dev/null || fail_setup backup
damage_offset=$(($(stat -c %s early.backup) + 1000))
send_transfers 40 || fail_setup transfers
stop_node 3 && rm -r host3/data
start_node 3
wait_for_nodes 3 || fail_setup "node 3 did not rejoin"
expected_balance=$(get_balance)
for id in 1 2 3; do stop_node $id; done
rm -r host1/data host2/data
[ "$(stat -c %s host3/data/replica/snapshot-*)" -gt $((damage_offset + 3000)) ] || fail_setup "the snapshot of node 3 holds no history"
is_control || invert_byte host3/data/history/records $damage_offset

if ! run_cli ledger salvage -c host3/ledger.toml --out host3.backup; then
  # The error names these two steps.
  run_cli ledger repair -c host3/ledger.toml early.backup || mv host3/data/replica host3/replica.old
  run_cli ledger salvage -c host3/ledger.toml --out host3.backup || report_broken "ledger salvage makes no backup"
fi
mv host3/data host3/data.old
run_cli ledger restore -c host3/ledger.toml early.backup host3.backup || fail_setup restore
for id in 1 2 3; do start_node $id; done
wait_for_nodes 1 2 3 || fail_setup "the restored ledger did not start"
balance=$(get_balance)
[ "$balance" = "$expected_balance" ] || report_broken "the balance is $balance after the restore; the directory held $expected_balance"
report_held "the balance is $balance"
