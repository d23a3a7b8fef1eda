#!/usr/bin/env bash
# Asks for the quality of relay 2, with --all too. CONTROL=1 omits --all.
source "$(dirname "$0")/lib.sh"
EPOCH_SECONDS=3 create_network 3
for index in 1 2; do add_relay $index; done
add_sponsor
run_as_sponsor stream create live --pay-per-epoch 600 --funding 100000 --relay-count 2 >/dev/null || fail_setup "stream create"
launch_network
run_cli epoch wait --count 2 >/dev/null || fail_setup "epoch wait"
is_control || all_flag=--all
run_cli relay quality --relay-id 2 $all_flag --json > quality.json
exit_code=$?
[ $exit_code = 2 ] && report_held "the flags were refused"
[ $exit_code = 0 ] || fail_setup "relay quality exited with $exit_code"
relay_ids=$(jq -c 'map(.relay_id) | unique' quality.json)
[ "$relay_ids" = "[2]" ] && report_held "only relay 2 is listed"
report_broken "--relay-id 2 listed the relays $relay_ids"
