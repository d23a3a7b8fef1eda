#!/usr/bin/env bash
# Expects: after the steps of "Salvage and restore" as root, the node starts as its service user.
# Trigger: the data directory is moved away, as step 2 says, so `ledger restore` creates it.
# Control: an empty directory of the service user takes its place first.
. "$(dirname "$0")/lib.sh"
create_network 3
send_transfers 1 || fail_setup transfer
for id in 1 2 3; do stop_node $id; done
cp "$STREAMJURY" streamjury && chmod 755 . streamjury && chmod 644 genesis.json && chown -R nobody host1 || fail_setup "set permissions"
run_cli ledger salvage -c host1/ledger.toml --out host1.backup >/dev/null || fail_setup salvage
for id in 1 2 3; do mv host$id/data host$id/data.old; done
is_control && install -d -o nobody host1/data
run_cli ledger restore -c host1/ledger.toml host1.backup >/dev/null || fail_setup restore
BINARY=setpriv start_process node1 --reuid nobody ./streamjury ledger run -c host1/ledger.toml
for id in 2 3; do start_node $id; done
wait_until 25 is_node_ready 1 || report_broken "node 1 does not serve: $(tail -n 1 node1.log)"
report_held "node 1 serves"
