#!/usr/bin/env bash
# Two relays join after a backup. After a restore their owners repeat `relay join` in the other order, while the daemons
# keep running. Then relay 1 dies. The stakes differ, so that the old and the new ID rarely share a jury, as in a large
# pool. CONTROL=1 repeats the joins in the first order, which keeps each relay's ID.
source "$(dirname "$0")/lib.sh"
create_network 3
for index in 1 2 3 4 5; do add_relay "$index"; done
launch_network
run_cli ledger backup --out ledger.backup >/dev/null || fail_setup "ledger backup"
add_relay 6 1000
add_relay 7 1500000
wait_until 20 grep -q 'relay_id=7.*absent=false' relay7.log || fail_setup "relay 7 is not present"

for id in 1 2 3; do stop_node "$id" KILL; rm -r "host$id/data"; done
run_cli ledger restore -c host1/ledger.toml ledger.backup >/dev/null || fail_setup "ledger restore"
for id in 1 2 3; do start_node "$id"; done
wait_for_nodes 1 2 3 || fail_setup "the restored ledger did not become ready"
if is_control; then join_relay 6 1000; join_relay 7 1500000; else join_relay 7 1500000; join_relay 6 1000; fi
run_cli epoch wait --count 3 >/dev/null || fail_setup "epoch wait"
[ "$(run_cli relay list --json | jq '[.[] | select(.status == "active" and (.absent | not))] | length')" = 7 ] ||
  fail_setup "expected 7 present relays"
juror_id=$(run_cli relay show --node-key relay7.key --json | jq .id)

stop_process relay1 KILL
wait_until 30 run_cli case show 1 || fail_setup "no case opened against the dead relay"
is_case_closed() { [ "$(run_cli case show 1 --json | jq -r .status)" = closed ]; }
wait_until 50 is_case_closed
run_cli case explain 1 --json | jq "[.seats[] | select(.panel == 0 and .relay_id == $juror_id)]" > seats.json
seat_count=$(jq length seats.json)
vote_count=$(jq '[.[] | select(.finding != null)] | length' seats.json)
[ "$seat_count" -gt 0 ] || fail_setup "relay $juror_id has no seat"
result="relay $juror_id voted on $vote_count of its $seat_count seats; the dead relay is $(run_cli relay show --relay-id 1 --json | jq -r .status)"
[ "$vote_count" -gt 0 ] || report_broken "$result"
report_held "$result"
