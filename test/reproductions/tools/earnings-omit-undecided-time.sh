#!/bin/bash
# Expects `relay earnings` to give a reason for an epoch that paid less because the relay stopped just before its end.
# CONTROL=1 stops the relay in the middle of the epoch.
source "$(dirname "$0")/lib.sh"
EPOCH_SECONDS=15
FULL_PAY=$((EPOCH_SECONDS * 1000)) # 1 for each millisecond.
create_network 3
for index in 1 2 3; do add_relay $index; done
add_sponsor
run_as_sponsor stream create scores --relay-count 3 --pay-per-epoch $((3 * FULL_PAY)) --funding 9000000 >/dev/null || fail_setup "stream create"
launch_network

if is_control; then lead_ms=11000; else lead_ms=4000; fi
stop_at_ms=$(($(date -d "$(get_status_field epoch_end)" +%s%3N) - lead_ms))
while [ "$(date +%s%3N)" -lt $stop_at_ms ]; do sleep 0.05; done
stop_process relay1 KILL
wait_until 70 is_status_at_least settled_epoch 2 || fail_setup "epoch 2 was not settled"

run_cli relay earnings --relay-id 1 --to-epoch 2 --json > earnings.json || fail_setup "relay earnings"
jq -c '.[] | {epoch, pay, unpaid_ms, reasons}' earnings.json
pay=$(jq '.[0].pay' earnings.json)
[ "$pay" -lt $FULL_PAY ] || fail_setup "epoch 1 paid in full"
unlisted_ms=$(jq "2 * $FULL_PAY - (map(.pay + .unpaid_ms + (.carried_unpaid_ms // 0)) | add)" earnings.json)
[ -n "$(jq -r '.[0].reasons' earnings.json)" ] || report_broken "epoch 1 paid $pay of $FULL_PAY with no reason; $unlisted_ms ms are in no column"
report_held "epoch 1 paid $pay of $FULL_PAY with a reason"
