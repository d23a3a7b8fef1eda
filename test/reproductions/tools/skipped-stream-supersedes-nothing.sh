#!/usr/bin/env bash
# A proxy holds `stream close a` and `stream create b` back beyond their timeout. Expects that a stays open after an import
# that lists it, and b closed after `stream close b c`. CONTROL=1 uses `stream create`, so that no later command skips a stream.
source "$(dirname "$0")/lib.sh"
go build -C "$CHECKOUT_DIRECTORY" -o "$PWD/holding_proxy" test/reproductions/tools/holding_proxy.go || fail_setup "build holding_proxy"
create_network 3; add_sponsor
create_stream() { run_as_sponsor stream create --pay-per-epoch 5 --funding 1000 "$@" >/dev/null 2>&1; }
create_stream a && create_stream b && create_stream c && run_as_sponsor stream close b >/dev/null || fail_setup "stream create"
BINARY=./holding_proxy start_process proxy; sleep 1
for id in 1 2 3; do sed "s/:70${id}0/:80${id}0/" host$id/member.json > far$id.json; done
proxy_flags=(--members far1.json,far2.json,far3.json --timeout 3s)
run_as_sponsor stream close a "${proxy_flags[@]}"; [ $? = 5 ] || fail_setup "stream close did not time out"
create_stream b "${proxy_flags[@]}"; [ $? = 5 ] || fail_setup "stream create did not time out"
printf 'name,pay_per_epoch,funding\na,5,1000\n' > streams.csv
if is_control; then create_stream a && create_stream b; else run_as_sponsor stream import streams.csv; fi || fail_setup "the later creation"
run_as_sponsor stream close b c || fail_setup "the later closure"
kill -USR1 "${PROCESS_IDS[proxy]}"
is_released() { [ "$(grep -c 'released: 200' proxy.log)" -ge 2 ]; }
wait_until 20 is_released || fail_setup "the proxy did not release both transactions"
statuses=$(for name in a b; do run_as_sponsor stream show $name --json | jq -r .status; done | xargs)
[ "$statuses" = "open closed" ] && report_held "the statuses of a and b are $statuses"
report_broken "the statuses of a and b are $statuses, expected open closed"
