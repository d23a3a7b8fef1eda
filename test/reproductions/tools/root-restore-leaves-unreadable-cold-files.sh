#!/bin/bash
# root restores a node with a retention under umask 027, and the nodes run as another user. CONTROL=1 uses umask 022.
source "$(dirname "$0")/lib.sh"
NODE_USER_ID=65532
HISTORY_MIB=70 create_cold_history 1
fill_history -mib 70
run_cli ledger backup --out ledger.backup >/dev/null || fail_setup "ledger backup"
for id in 1 2 3; do stop_node $id; rm -r host$id/data; done
rm cold/*/*
cp "$STREAMJURY" streamjury && chown -R $NODE_USER_ID:$NODE_USER_ID . || fail_setup "chown"

(is_control && umask 022 || umask 027; run_cli ledger restore -c host1/ledger.toml ledger.backup >/dev/null) || fail_setup "ledger restore"
has_cold_segment 1 >/dev/null || fail_setup "the restore moved no segment"
stat -c '%u %a %n' cold/*/* host1/data/history/records | sed 's|cold/.*/|cold/KEY/|'
for id in 1 2 3; do
  setpriv --reuid $NODE_USER_ID --regid $NODE_USER_ID --clear-groups ./streamjury ledger run -c host$id/ledger.toml 2>> host$id/log &
  NODE_PIDS[$id]=$!
done
wait_until 90 is_ready 2 && [ "$(get_balance)" = 3000 ] && { echo "balance=3000"; exit 0; }
grep -E 'WARN|ERROR|streamjury:' host1/log | tail -n 4 | cut -c 1-300
ls host1/data/history
report_fault "the restored ledger does not serve after 90 s"
