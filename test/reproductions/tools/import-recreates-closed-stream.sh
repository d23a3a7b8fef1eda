#!/usr/bin/env bash
# A proxy delays an import's transaction while `stream close` closes the stream of an unchanged row with a funding of 0.
# Expects that the import's created_count equals the number of streams that it creates. CONTROL=1 omits the closure.
source "$(dirname "$0")/lib.sh"
go build -C "$CHECKOUT_DIRECTORY" -o "$PWD/holding_proxy" test/reproductions/tools/holding_proxy.go || fail_setup "build holding_proxy"
create_network 3; add_sponsor
printf 'name,pay_per_epoch,funding\na,5,0\n' > streams.csv
run_as_sponsor stream import streams.csv >/dev/null 2>&1 || fail_setup "the first import"
BINARY=./holding_proxy start_process proxy
for id in 1 2 3; do sed "s/:70${id}0/:80${id}0/" host$id/member.json > far$id.json; done
run_as_sponsor stream import streams.csv --json --members far1.json,far2.json,far3.json > import.json 2> import.log & import_id=$!
wait_until 20 grep -q 'received Submit' proxy.log || fail_setup "the proxy received no transaction"
is_control || run_as_sponsor stream close a >/dev/null || fail_setup "stream close"
kill -USR1 "${PROCESS_IDS[proxy]}"
wait $import_id; exit_code=$?
stream_id=$(run_as_sponsor stream show a --json | jq -e .id) || fail_setup "stream show"
created_count=$(jq .created_count import.json)
summary="the import exited with $exit_code and created_count ${created_count:-0}, and the newest stream named a has ID $stream_id"
[ "$stream_id" = $((1 + ${created_count:-0})) ] && report_held "$summary"
report_broken "$summary"
