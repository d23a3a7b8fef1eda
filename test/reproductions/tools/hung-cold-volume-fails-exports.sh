#!/bin/bash
# The cold volume of one of three nodes hangs, and the admin exports the history. CONTROL=1 removes its cold directory instead.
source "$(dirname "$0")/lib.sh"
create_cold_history 1
if is_control; then mv cold cold.unmounted; else hang_volume cold; fi
for index in $(seq 12); do
  run_cli export --out ledger.export 2>&1 | grep ^streamjury: && report_fault "export $index failed, although two nodes hold the whole history"
  rm ledger.export
done
echo "12 of 12 exports succeeded"
