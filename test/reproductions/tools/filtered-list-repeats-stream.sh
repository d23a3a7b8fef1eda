#!/usr/bin/env bash
# A stream of the first page leaves a sorted list's filter during the second request, and is back for the third.
# Promise (docs/api.md): the pages hold each element once, however the figures change. CONTROL=1 changes no figure.
source "$(dirname "$0")/lib.sh"
EPOCH_SECONDS=4 create_network 3
add_sponsor
launch_network
{ echo name,pay_per_epoch,funding; for index in $(seq 120); do echo "s$index,10,$((1000 + 10 * index))"; done; } > streams.csv
run_as_sponsor stream import streams.csv >/dev/null 2>&1 || fail_setup "stream import"

# append_page appends the next page's names to names.txt, and sets token.
append_page() {
  jq -n --arg token "${token:-}" '{order: "STREAM_SORT_DEPOSIT", runwayBelowEpochs: 1000, page: {size: 50, token: $token}}' |
    curl -fsk --noproxy '*' -H 'Content-Type: application/json' -d @- https://127.0.0.1:7010/streamjury.v1.LedgerService/ListStreams > page.json ||
    fail_setup "ListStreams"
  jq -r '.streams[].settings.name' page.json >> names.txt
  token=$(jq -r '.nextPageToken // .next_page_token // ""' page.json)
}
set_pay() {
  is_control && return
  run_as_sponsor stream update s1 --pay-per-epoch "$1" >/dev/null && run_cli epoch wait >/dev/null || fail_setup "stream update"
}
append_page
set_pay 1
append_page
set_pay 10
append_page
[ "$(sort -u names.txt | wc -l)" = 120 ] || fail_setup "the pages hold $(sort -u names.txt | wc -l) names, expected 120"
repeated_names=$(sort names.txt | uniq -d)
[ -z "$repeated_names" ] || report_broken "listed twice: $repeated_names"
report_held "120 streams, each once"
