#!/bin/bash
# A follower misses 200 MiB, and starts while its cold volume hangs. CONTROL=1 removes its cold directory instead.
source "$(dirname "$0")/lib.sh"
EPOCH=10s create_genesis 3
set_retention 3 720h
run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"
for id in 1 2 3; do start_node $id; done
wait_for_nodes 1 2 3 || fail_setup "the nodes did not become ready"
wait_until 10 compgen -G 'host3/data/history/layout-*' || fail_setup "node 3 stored no layout"
stop_node 3
fill_history -mib 200
if is_control; then rm -r cold/*; else hang_volume cold; fi
start_node 3
wait_until 60 grep -q 'catching up from' host3/log || fail_setup "node 3 began no catch-up"
wait_until 90 is_ready 3 && { echo "node 3 has caught up"; exit 0; }
run_cli ledger status --timeout 3s
tail -n 2 host3/log
report_fault "node 3 has no file on its cold volume, and has not caught up after 90 s; compaction_failing is $(get_metric 3 streamjury_ledger_compaction_failing)"
