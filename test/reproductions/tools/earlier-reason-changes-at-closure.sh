#!/bin/bash
# Under rules 5, closing a stream changes the reason that `relay earnings` gives for an epoch of rules 4.
source "$(dirname "$0")/lib.sh"
CURRENT_BINARY=$STREAMJURY
STREAMJURY=$(get_release 77964582) || fail_setup "build 77964582"
EPOCH=10s create_network 3
launch_paid_network 3
wait_until 60 has_settled 1 || fail_setup "no settlement"
# The pay falls in the next epoch, and an outage of the ledger leaves the second epoch after that one without a charge.
run_cli stream update prices --sponsor-key sponsor.key --pay-per-epoch 300 >/dev/null || fail_setup "stream update"
reduced_epoch=$(($(get_status_field epoch) + 1))
wait_until 60 has_settled $reduced_epoch || fail_setup "no settlement"
signal_nodes STOP 1 2 3; sleep 28; signal_nodes CONT 1 2 3
wait_until 60 has_settled $((reduced_epoch + 3)) || fail_setup "no settlement after the outage"
STREAMJURY=$CURRENT_BINARY
for id in 1 2 3; do stop_node $id; start_node $id; wait_for_nodes $id || fail_setup "node $id"; done
has_rules_5() { [ "$(get_status_field rules_version)" = 5 ]; }
wait_until 30 run_cli admin activate-rules 5 && wait_until 60 has_rules_5 || fail_setup "activation"
get_reasons() { run_cli relay earnings --relay-id 1 --from-epoch $reduced_epoch --to-epoch $reduced_epoch --json | jq -r '.[0].reasons'; }
first_reasons=$(get_reasons)
[[ $first_reasons == *prices* ]] || fail_setup "epoch $reduced_epoch has no reduction: $first_reasons"
if ! is_control; then
  run_cli stream update prices --sponsor-key sponsor.key --pay-per-epoch 1000 >/dev/null && run_cli epoch wait >/dev/null &&
    run_cli stream close prices --sponsor-key sponsor.key >/dev/null || fail_setup "stream update or close"
fi
run_cli epoch wait >/dev/null
second_reasons=$(get_reasons)
[ "$first_reasons" = "$second_reasons" ] || report_fault "epoch $reduced_epoch had '$first_reasons', and now has '$second_reasons'"
echo "the reason is unchanged: $first_reasons"
