#!/bin/bash
# With a retention, the dashboard refuses an old settlement's page, and with a short one each relay's and stream's page.
source "$(dirname "$0")/lib.sh"
EPOCH=10s create_genesis 3
is_control || for id in 1 2 3; do set_retention $id 20s; done
run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"
for id in 1 2 3; do start_node $id; done
wait_for_nodes 1 2 3 || fail_setup "the nodes did not become ready"
launch_paid_network 3
"$STREAMJURY" dashboard --listen 127.0.0.1:7490 > dashboard.log 2>&1 &
NODE_PIDS[dashboard]=$!
wait_until 90 has_settled 4 || fail_setup "no settlement"
run_cli epoch show 1 >/dev/null || fail_setup "epoch show"
failed_paths=
for path in /settlements/1 /relays/1 /streams/1 /relays/1/epochs /streams/1/epochs; do
  curl -fs -m 20 -o /dev/null "http://127.0.0.1:7490$path" || failed_paths+=" $path"
done
[ -z "$failed_paths" ] || report_fault "the dashboard refuses$failed_paths"
echo "every page is served"
