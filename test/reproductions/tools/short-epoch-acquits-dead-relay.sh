#!/usr/bin/env bash
# One of eight relays is killed in a network of `genesis create --epoch 5s`. CONTROL=1 uses 10s.
source "$(dirname "$0")/lib.sh"
EPOCH_SECONDS=5
is_control && EPOCH_SECONDS=10
create_network 3
for index in $(seq 8); do add_relay "$index"; done
add_sponsor
run_as_sponsor stream create quotes --pay-per-epoch 8000 --funding 10000000 --relay-count 3 >/dev/null || fail_setup "stream create"
launch_network
start_publisher quotes 200
start_subscriber subscriber quotes
run_cli epoch wait >/dev/null || fail_setup "epoch wait"

stop_process relay1 KILL
is_case_closed() { [ "$(run_cli case show 1 --json | jq -r .status)" = closed ]; }
wait_until 120 is_case_closed || fail_setup "no case against the dead relay closed"
run_cli case explain 1 --json > case.json
jq -c '{verdict, explanation}, ([.seats[] | select(.finding != null) | {relay_id, finding, sample_count, unavailable_count}] | unique[])' case.json
[ "$(jq -r .verdict case.json)" != acquitted ] || report_broken "the jury acquitted a relay that no juror reached"
report_held "the verdict is $(jq -r .verdict case.json)"
