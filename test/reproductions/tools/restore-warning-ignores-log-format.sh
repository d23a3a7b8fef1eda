#!/usr/bin/env bash
# A relay runs with log_format = "json", as in deploy/config/relay.toml, while the ledger is restored.
# CONTROL=1 only restarts the ledger.
source "$(dirname "$0")/lib.sh"
create_network 3
STREAMJURY_LOG_FORMAT=json add_relay 1
wait_until 20 grep -q 'daemon is ready' relay1.log || fail_setup "the relay did not become ready"
run_cli ledger backup --out ledger.backup >/dev/null || fail_setup "ledger backup"
for id in 1 2 3; do stop_node "$id"; done
if ! is_control; then
  rm -r host?/data
  run_cli ledger restore -c host1/ledger.toml ledger.backup >/dev/null || fail_setup "ledger restore"
fi
for id in 1 2 3; do start_node "$id"; done
wait_for_nodes 1 2 3 || fail_setup "the ledger did not become ready"
wait_until 10 grep -q 'restored from a backup' relay1.log || is_control || report_broken "the relay did not log the restore"
jq . relay1.log >/dev/null 2>&1 || report_broken "a line of the JSON log is: $(grep -v '^{' relay1.log | head -n 1)"
report_held "every line of the log is JSON"
