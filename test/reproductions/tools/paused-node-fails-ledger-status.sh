#!/bin/bash
# Expects `ledger status` to exit with 0 and to list an added member while a majority serves and node 1 is paused.
# CONTROL=1 kills node 1 instead.
source "$(dirname "$0")/lib.sh"
CALL_COUNT=30
create_network 3
create_host 4
set_members 4 1 2 3 4
start_node 4
run_cli admin add-member host4/member.json --approvals "$(collect_approvals "1 2" --add host4/member.json)" >/dev/null || fail_setup "admin add-member"
has_four_voters() { [ "$(run_cli ledger status --json | jq 'map(select(.voter)) | length')" = 4 ]; }
wait_until 40 has_four_voters || fail_setup "member 4 did not become a voter"

if is_control; then stop_node 1 KILL; else kill -STOP "${PROCESS_IDS[node1]}"; fi
sleep 4
wait_for_nodes 2 3 4 && send_transfers 1 || fail_setup "the majority does not serve"

call_ids=()
for index in $(seq $CALL_COUNT); do
  run_cli ledger status --json --timeout 30s > "status$index.json" 2> "status$index.log" &
  call_ids+=($!)
done
failure_count=0
for call_id in "${call_ids[@]}"; do wait "$call_id" || failure_count=$((failure_count + 1)); done
omission_count=$(jq -s 'map(select(all(.id != 4))) | length' status*.json)
cat status*.log | head -n 1
summary="of $CALL_COUNT calls, $failure_count failed and $omission_count omitted member 4"
[ $((failure_count + omission_count)) = 0 ] || report_broken "$summary"
report_held "$summary"
