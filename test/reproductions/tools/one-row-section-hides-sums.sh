#!/usr/bin/env bash
# Imports a sheet with a subtotal below each group and a grand total, whose first group has one stream.
# CONTROL=1 gives that group two streams with the same sums.
source test/reproductions/tools/lib.sh
create_network 3
add_sponsor
{
  echo name,pay_per_epoch,funding
  if is_control; then printf '%s\n' fx/eurusd,130,1300 fx/usdjpy,170,1700; else echo fx/eurusd,300,3000; fi
  printf '%s\n' 'FX Total,300,3000' scores/football,200,4000 scores/tennis,150,5000 'Scores Total,350,9000' \
    equities/us,700,8000 equities/eu,410,6000 'Equities Total,1110,14000' 'Overall Total,1760,26000'
} > streams.csv
get_sponsor_balance() { run_cli account balance "$SPONSOR" --json | jq -r .balance; }
balance_before=$(get_sponsor_balance)
run_as_sponsor stream import streams.csv
exit_code=$?
cost=$((balance_before - $(get_sponsor_balance)))
[ "$exit_code" = 2 ] && [ "$cost" = 0 ] && report_held "the import refused the rows of sums"
[ "$exit_code" = 0 ] || fail_setup "the import exited with $exit_code"
report_broken "the import took $cost for streams worth 26000, and created $(run_as_sponsor stream list --json | jq -c '[.[].name | select(test("Total"))]')"
