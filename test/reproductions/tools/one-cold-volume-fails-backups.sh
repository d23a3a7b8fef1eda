#!/bin/bash
# One of three nodes has lost its cold volume, and the admin takes backups. CONTROL=1 stops that node instead.
source "$(dirname "$0")/lib.sh"
create_cold_history 1
# A backup starts with the state, which these streams make larger than one chunk of 256 KiB.
run_cli admin admit acme "$ADMIN" >/dev/null && run_cli sponsor register --sponsor-key admin.key --service "$(run_cli key generate service.key)" \
  --issuer 127.0.0.1:7700 >/dev/null || fail_setup "sponsor"
{ echo name,pay_per_epoch,funding; seq -f 'quotes/european-equities/%g,100,100' 12000; } > streams.csv
run_cli key generate publisher.key >/dev/null
run_cli stream import streams.csv --sponsor-key admin.key --publisher-key publisher.key >/dev/null || fail_setup "stream import"
if is_control; then stop_node 1; else mv cold cold.unmounted; fi
failure_count=0
for _ in $(seq 12); do
  run_cli ledger backup --out ledger.backup 2>&1 | grep ^streamjury: && failure_count=$((failure_count + 1))
  rm -f ledger.backup
done
[ $failure_count = 0 ] || report_fault "$failure_count of 12 backups failed, although two nodes hold the whole history"
echo "12 of 12 backups succeeded"
