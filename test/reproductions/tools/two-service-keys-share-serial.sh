#!/usr/bin/env bash
# Replaces the service key four times in a row. Each URL must have a higher serial, or it trusts the replaced key.
# CONTROL=1 waits for a round before each replacement.
source test/reproductions/tools/lib.sh
EPOCH_SECONDS=600 create_network 3
add_sponsor
run_as_sponsor stream create quotes --pay-per-epoch 5 --funding 1000 >/dev/null || fail_setup "stream create"
for index in 1 2 3 4; do
  is_control && sleep 4
  run_as_sponsor sponsor register --service "$(run_cli key generate "service$index.key")" --issuer 127.0.0.1:7300 >/dev/null || fail_setup "sponsor register"
  run_as_sponsor stream url quotes | grep -o 'serial=[0-9]*' >> serials.txt || fail_setup "the URL has no serial"
done
serial_count=$(sort -u serials.txt | wc -l)
[ "$serial_count" = 4 ] && report_held "each of 4 keys has its own serial"
report_broken "the number of different serials is $serial_count for 4 keys"
