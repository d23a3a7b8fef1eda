#!/usr/bin/env bash
# Imports a typed row with the unquoted pay 1,500, a description and an empty note, so that it has one cell more than the header.
# CONTROL=1 leaves out the column of notes.
source test/reproductions/tools/lib.sh
create_network 3
add_sponsor
if is_control; then
  printf '%s\n' name,pay_per_epoch,funding,description quotes,1,500,150000,prices > streams.csv
else
  printf '%s\n' name,pay_per_epoch,funding,description,notes quotes,1,500,150000,prices, > streams.csv
fi
run_as_sponsor stream import streams.csv
exit_code=$?
[ "$exit_code" = 2 ] && report_held "the import refused the row"
[ "$exit_code" = 0 ] || fail_setup "the import exited with $exit_code"
amounts=$(run_as_sponsor stream show quotes --json | jq -r '"\(.pay_per_epoch) and \(.total_funded)"')
[ "$amounts" = "1500 and 150000" ] && report_held "the stream has its pay and funding"
report_broken "the pay 1,500 and the funding 150000 were read as $amounts"
