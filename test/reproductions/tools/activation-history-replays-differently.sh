#!/bin/bash
# 77964582 activates rules 4 during a pause of 4 s, and the nodes are then upgraded. CONTROL=1 leaves the pause out.
source "$(dirname "$0")/lib.sh"
CURRENT_RELEASE=$STREAMJURY
THIRD_RELEASE=$(get_release befb9ec) && FOURTH_RELEASE=$(get_release 77964582) || fail_setup "build the earlier releases"
STREAMJURY=$THIRD_RELEASE EPOCH=8s create_genesis 3
STREAMJURY=$FOURTH_RELEASE
run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"
for id in 1 2 3; do start_node $id; done
wait_for_nodes 1 2 3 || fail_setup "the nodes did not become ready"
launch_paid_network 3
run_cli epoch wait >/dev/null && run_cli admin activate-rules 4 >/dev/null || fail_setup "activate-rules"
epoch_end_ms=$(date -d "$(get_status_field epoch_end)" +%s%3N)
until [ "$(date +%s%3N)" -ge $((epoch_end_ms - 2000)) ]; do sleep 0.05; done
is_control || signal_nodes STOP 1 2 3
sleep 4
signal_nodes CONT 1 2 3
run_cli epoch wait --count 2 >/dev/null && send_transfers 3 || fail_setup "transfers"
run_cli export --out ledger.export >/dev/null && run_cli verify ledger.export >/dev/null || fail_setup "77964582 rejects its own history"

STREAMJURY=$CURRENT_RELEASE
failures=
run_cli verify ledger.export >/dev/null || failures+=" verify rejects the history;"
run_cli ledger backup --directory backups >/dev/null || failures+=" the incremental backup fails;"
for id in 1 2 3; do
  stop_node $id
  start_node $id
  wait_until 20 is_ready $id || failures+=" upgraded node $id does not serve;"
  sleep 2
done
tail -qn 1 host?/log | cut -c 1-400
[ "$(get_balance --timeout 10s)" = 3000 ] || failures+=" the ledger is down"
[ -z "$failures" ] || report_fault "$failures"
echo "the upgraded nodes serve the history of 77964582"
