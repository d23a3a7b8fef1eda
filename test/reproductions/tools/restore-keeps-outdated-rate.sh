#!/usr/bin/env bash
# Restores a backup from the time when a stream was idle. Its publisher has since sent 100 messages a second, and goes on.
# Three epochs later the ledger must show that rate. CONTROL=1 takes the backup after the traffic has begun.
source test/reproductions/tools/lib.sh
create_network 3
for index in 1 2 3; do add_relay "$index"; done
add_sponsor
launch_network
run_as_sponsor stream create quotes --pay-per-epoch 3000 --funding 500000 --relay-count 3 >/dev/null || fail_setup "stream create"
matches_stream() { run_as_sponsor stream show quotes --json | jq -e "$1"; }

mkfifo lines
exec 3<> lines
"$BINARY" publish quotes --publisher-key publisher.key --data-directory publisher.data <&3 2>> publisher.log &
PROCESS_IDS[publisher]=$!
start_subscriber subscriber quotes
wait_until 20 matches_stream .rate_reported_at || fail_setup "the publisher reported no rate"
is_control || run_cli ledger backup --out ledger.backup >/dev/null
python3 -u -c 'import time
while True: print("message"); time.sleep(0.01)' >&3 &
PROCESS_IDS[generator]=$!
wait_until 30 matches_stream '.messages_per_epoch > 800' || fail_setup "the reported rate did not rise"
sleep 12
if is_control; then run_cli ledger backup --out ledger.backup >/dev/null; fi

for id in 1 2 3; do stop_node "$id" KILL; rm -r "host$id/data"; done
run_cli ledger restore -c host1/ledger.toml ledger.backup >/dev/null || fail_setup "ledger restore"
for id in 1 2 3; do start_node "$id"; done
wait_for_nodes 1 2 3 || fail_setup "the restored nodes did not become ready"
line_count=$(wc -l < subscriber.out)
sleep 30
delivered_count=$(($(wc -l < subscriber.out) - line_count))
[ "$delivered_count" -gt 2000 ] || fail_setup "the subscriber received only $delivered_count messages"
figures=$(run_as_sponsor stream show quotes --json | jq -c '{health, messages_per_epoch, deliveries_per_epoch, rate_reported_at}')
matches_stream '.messages_per_epoch > 500' >/dev/null && report_held "the ledger shows $figures"
report_broken "the subscriber received $delivered_count messages in three epochs, and the ledger shows $figures"
