#!/usr/bin/env bash
# Nodes 1 and 2 serve. `ledger restore` starts on node 3 with two backups, and gets one SIGINT while it compares them.
# CONTROL=1 sends no signal, and the command refuses because a node is serving.
source "$(dirname "$0")/lib.sh"
(cd "$CHECKOUT_DIRECTORY" && go build -o "$WORK_DIRECTORY/fill" test/reproductions/tools/fill.go) || fail_setup "build fill.go"
create_network 3
./fill genesis.json admin.key 100000 || fail_setup "fill the history"
run_cli ledger backup --out first.backup >/dev/null && run_cli ledger backup --out second.backup >/dev/null || fail_setup "ledger backup"
stop_node 3
rm -r host3/data
send_transfers 5 || fail_setup "transfer"

set -m # A shell without job control makes its background commands ignore SIGINT.
start_process restore ledger restore -c host3/ledger.toml first.backup second.backup
set +m
restore_id=${PROCESS_IDS[restore]}
if ! is_control; then
  for _ in $(seq 1000); do ls -l "/proc/$restore_id/fd" | grep -q second.backup && break; done
  kill -INT "$restore_id" || fail_setup "the restore ended before the signal"
fi
wait "$restore_id"
exit_code=$?
unset "PROCESS_IDS[restore]"
cat restore.log
[ -d host3/data/replica ] || report_held "exit code $exit_code, and no lineage was written"

start_node 3
sleep 2
stop_node 2
start_node 2
wait_until 15 is_node_ready 2
run_cli ledger status
report_broken "the interrupted command exited with $exit_code and started a second lineage beside the serving ledger"
