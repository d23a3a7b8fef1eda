#!/usr/bin/env bash
# Imports a typed row with the unquoted funding 30,000 and an empty note, so that it has one cell more than the header.
# CONTROL=1 leaves out the column of notes.
source test/reproductions/tools/lib.sh
create_network 3
add_sponsor
if is_control; then
  printf '%s\n' name,pay_per_epoch,funding quotes,300,30,000 > streams.csv
else
  printf '%s\n' name,pay_per_epoch,funding,notes quotes,300,30,000, > streams.csv
fi
run_as_sponsor stream import streams.csv
exit_code=$?
[ "$exit_code" = 2 ] && report_held "the import refused the row"
[ "$exit_code" = 0 ] || fail_setup "the import exited with $exit_code"
funding=$(run_as_sponsor stream show quotes --json | jq -r .total_funded)
[ "$funding" = 30000 ] && report_held "the stream has its funding"
report_broken "the funding 30,000 was read as $funding"
