#!/usr/bin/env bash
# The unquoted funding 1,50,000 has Indian digit groups, and gives its row two cells more than the header.
# Promise (CHANGELOG.md): an import refuses a number that an unquoted comma may have split. CONTROL=1 writes 150,000.
source "$(dirname "$0")/lib.sh"
create_network 3
add_sponsor
funding=1,50,000
is_control && funding=150,000
printf '%s\n' name,pay_per_epoch,funding,notes,owner news,10,5000,, "scores,1000,$funding,," > streams.csv
run_as_sponsor stream import streams.csv > import.log 2>&1
case $? in
  0) report_broken "scores was created with $(run_as_sponsor stream show scores --json | jq -c '{total_funded}')" ;;
  2) report_held "$(cat import.log)" ;;
esac
fail_setup "$(cat import.log)"
