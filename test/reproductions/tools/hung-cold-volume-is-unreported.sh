#!/bin/bash
# The cold volume of a running node hangs. CONTROL=1 removes its cold directory instead.
source "$(dirname "$0")/lib.sh"
EPOCH=10s create_genesis 3
set_retention 3 720h
run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"
for id in 1 2 3; do start_node $id; done
wait_for_nodes 1 2 3 || fail_setup "the nodes did not become ready"
if is_control; then rm -r cold/*; else hang_volume cold; fi
sleep 3
get_available_bytes() { get_metric 3 streamjury_ledger_disk_available_bytes; }
previous_bytes=$(get_available_bytes)
fill_history -mib 70
sleep 60 # A compaction is due every second.
failures=
[ "$(get_metric 3 streamjury_ledger_compaction_failing)" = 1 ] || failures+=" compaction_failing is 0;"
[ "$(get_available_bytes)" != "$previous_bytes" ] || failures+=" disk_available_bytes has not changed after 70 MiB;"
compgen -G 'host3/data/history/records.*.zst' >/dev/null || failures+=" no segment is compressed;"
kill "${NODE_PIDS[3]}"
wait_until 30 has_exited "${NODE_PIDS[3]}" || failures+=" the node runs 30 s after SIGTERM"
[ -z "$failures" ] || report_fault "$failures"
echo "the node reports its cold directory, and stops"
