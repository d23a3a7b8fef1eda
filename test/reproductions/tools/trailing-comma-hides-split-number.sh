#!/usr/bin/env bash
# One row has a trailing comma, and the other the unquoted funding 1,500, so both have one cell more than the header.
# Promise (CHANGELOG.md): an import refuses a number that an unquoted comma splits. CONTROL=1 omits the trailing comma.
source "$(dirname "$0")/lib.sh"
create_network 3
add_sponsor
printf '%s\n' name,pay_per_epoch,funding,min_relay_stake "news,10,5000,$(is_control || echo ,)" scores,1000,1,500, > streams.csv
run_as_sponsor stream import streams.csv > import.log 2>&1
case $? in
  0) report_broken "scores was created with $(run_as_sponsor stream show scores --json | jq -c '{total_funded, min_relay_stake}')" ;;
  2) report_held "$(cat import.log)" ;;
esac
fail_setup "$(cat import.log)"
