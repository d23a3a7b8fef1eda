#!/usr/bin/env bash
# Imports a sheet with one stream outside any group, two groups with a subtotal each, and a grand total.
# CONTROL=1 leaves out that stream.
source test/reproductions/tools/lib.sh
create_network 3
add_sponsor
{
  echo name,pay_per_epoch,funding
  is_control || echo news,10,1000
  printf '%s\n' stocks,20,2000 bonds,35,3500 'Markets Total,55,5500' tennis,7,700 golf,8,800 'Sports Total,15,1500'
  if is_control; then echo 'Overall Total,70,7000'; else echo 'Overall Total,80,8000'; fi
} > streams.csv
run_as_sponsor stream import streams.csv --json > result.json
exit_code=$?
[ "$exit_code" = 2 ] && report_held "the import refused the file"
[ "$exit_code" = 0 ] || fail_setup "the import exited with $exit_code"
report_broken "the import created $(jq .created_count result.json) streams for $(jq .cost result.json), expected 5 for 8000"
