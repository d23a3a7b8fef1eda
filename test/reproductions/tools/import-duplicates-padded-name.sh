#!/bin/bash
# Expects stream import to lock no funds for a row whose quoted name, with a trailing space, is that of an open stream.
# CONTROL=1 omits the space.
source "$(dirname "$0")/lib.sh"
create_network 3
add_sponsor
if is_control; then name=scores; else name='scores '; fi
get_sponsor_balance() { run_cli account balance "$SPONSOR" --json | jq -er .balance; }
run_as_sponsor stream create baseline --pay-per-epoch 5000 --funding 1000000 >/dev/null || fail_setup "stream create"
run_as_sponsor stream create "$name" --pay-per-epoch 5000 --funding 1000000 >/dev/null || report_held "stream create rejected the name '$name'"
balance_before=$(get_sponsor_balance) || fail_setup "account balance"
printf 'name,pay_per_epoch,funding\n"%s",5000,1000000\n' "$name" > streams.csv
run_as_sponsor stream import streams.csv
balance_after=$(get_sponsor_balance) || fail_setup "account balance"
locked_amount=$((balance_before - balance_after))
[ "$locked_amount" = 0 ] || report_broken "the import of the existing stream '$name' locked $locked_amount more"
report_held "the import of the existing stream '$name' locked nothing"
