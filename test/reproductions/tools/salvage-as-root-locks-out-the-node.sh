#!/usr/bin/env bash
# Root salvages a stopped node's directory whose lock file is missing, and the node then starts as its own user. CONTROL=1 omits the salvage.
source "$(dirname "$0")/lib.sh"
create_network 3
send_transfers 2 || fail_setup "transfers"
stop_node 1 KILL
rm host1/data/lock
cp "$BINARY" streamjury && chmod 755 . && chmod 644 genesis.json && chown -R 12345:12345 host1 || fail_setup "change the owner"
is_control || run_cli ledger salvage -c host1/ledger.toml --out host1.backup >/dev/null || fail_setup "ledger salvage"
BINARY=setpriv start_process node1 --reuid 12345 --regid 12345 --clear-groups ./streamjury ledger run -c host1/ledger.toml
wait_until 15 is_node_ready 1 && report_held "the node started"
grep -q 'permission denied' node1.log || fail_setup "$(tail -n 1 node1.log)"
report_broken "the lock file belongs to $(stat -c %U host1/data/lock); $(tail -n 1 node1.log)"
