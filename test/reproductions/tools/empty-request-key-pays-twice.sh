#!/bin/bash
# Expects a transfer that is repeated with an empty --request-key, as from an unset shell variable, to be applied at most once.
# CONTROL=1 sets the variable.
source "$(dirname "$0")/lib.sh"
create_network 3
if is_control; then request_key=invoice-17; else request_key=; fi
send_transfers 2 --request-key "$request_key"
balance=$(get_balance)
[ -n "$balance" ] || fail_setup "account balance"
[ "$balance" -le 1000 ] || report_broken "two transfers of 1000 with the request key '$request_key' paid $balance"
report_held "two transfers of 1000 with the request key '$request_key' paid $balance"
