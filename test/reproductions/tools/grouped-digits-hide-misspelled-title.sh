#!/usr/bin/env bash
# Imports a column "min_stake" whose number has the digit grouping of a French or a Swiss spreadsheet.
# CONTROL=1 writes the number without grouping.
source test/reproductions/tools/lib.sh
create_network 3
add_sponsor
accepted_count=0
for separator in $'\xc2\xa0' $'\xe2\x80\xaf' "'"; do
  if is_control; then separator=; fi
  printf 'name;pay_per_epoch;funding;min_stake\nquotes%d;300;30%s000;50%s000\n' "$accepted_count" "$separator" "$separator" > streams.csv
  run_as_sponsor stream import streams.csv >/dev/null 2> import.log
  exit_code=$?
  [ "$exit_code" = 0 ] || [ "$exit_code" = 2 ] || fail_setup "the import exited with $exit_code"
  grep min_stake import.log && continue
  run_as_sponsor stream show "quotes$accepted_count" --json | jq -ce '{name, total_funded, min_relay_stake} | select(.min_relay_stake == 0)' &&
    accepted_count=$((accepted_count + 1))
done
[ "$accepted_count" = 0 ] && report_held "each import named the misspelled title"
report_broken "$accepted_count of 3 imports ignored the column without a warning, and set min_relay_stake 0, not 50000"
