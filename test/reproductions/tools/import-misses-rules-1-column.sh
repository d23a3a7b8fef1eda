#!/usr/bin/env bash
# Imports 1,200 streams into an upgraded ledger that still has rules 1. The last row declares a rate, which needs rules 2.
# An import must check the whole file first. CONTROL=1 leaves the rate out.
source test/reproductions/tools/lib.sh
build_first_release
BINARY=$FIRST_RELEASE
create_network 3
BINARY=$STREAMJURY
for id in 1 2 3; do stop_node "$id"; start_node "$id"; wait_for_nodes 1 2 3 || fail_setup "upgrade node $id"; done
add_sponsor
{
  echo name,pay_per_epoch,funding,declared_messages_per_s
  seq -f 'quotes%g,5,100,' 1199
  echo "scores,5,100,$(is_control || echo 50)"
} > streams.csv
run_as_sponsor stream import streams.csv --dry-run
dry_run_code=$?
run_as_sponsor stream import streams.csv
import_code=$?
result="the dry run exited with $dry_run_code, and the import with $import_code after $(get_status_field open_stream_count) of 1200 streams"
[ "$dry_run_code" = "$import_code" ] && report_held "$result"
report_broken "$result"
