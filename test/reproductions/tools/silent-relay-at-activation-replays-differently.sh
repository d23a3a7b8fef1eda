#!/bin/bash
# 77964582 activates rules 4 while the relays without a position are paused for 4 s. The ledger runs throughout. CONTROL=1 pauses none.
source "$(dirname "$0")/lib.sh"
CURRENT_RELEASE=$STREAMJURY
THIRD_RELEASE=$(get_release befb9ec) && FOURTH_RELEASE=$(get_release 77964582) || fail_setup "build the earlier releases"
STREAMJURY=$THIRD_RELEASE EPOCH=12s create_genesis 3
STREAMJURY=$FOURTH_RELEASE
run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"
for id in 1 2 3; do start_node $id; done
wait_for_nodes 1 2 3 || fail_setup "the nodes did not become ready"
launch_paid_network 5
run_cli stream update prices --sponsor-key sponsor.key --relay-count 3 >/dev/null && run_cli epoch wait --count 2 >/dev/null || fail_setup "stream update"
idle_relays=$(run_cli relay list --json | jq -r '.[] | select(.stream_count == 0) | "relay\(.id)"')
[ -n "$idle_relays" ] || fail_setup "every relay has a position: $(run_cli relay list --json)"
run_cli admin activate-rules 4 >/dev/null || fail_setup "activate-rules"
epoch_end_ms=$(date -d "$(get_status_field epoch_end)" +%s%3N)
until [ "$(date +%s%3N)" -ge $((epoch_end_ms - 3000)) ]; do sleep 0.05; done
is_control || signal_nodes STOP $idle_relays
sleep 4
signal_nodes CONT $idle_relays
run_cli epoch wait --count 3 >/dev/null && run_cli export --out ledger.export >/dev/null || fail_setup "export"
run_cli verify ledger.export >/dev/null || fail_setup "77964582 rejects its own history"
"$CURRENT_RELEASE" verify ledger.export >/dev/null || report_fault "this release rejects the history of 77964582"
echo "both releases verify the history"
