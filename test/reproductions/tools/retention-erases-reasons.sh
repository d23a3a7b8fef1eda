#!/bin/bash
# An epoch's earnings lose their reductions when the retention deletes the index of the previous epoch.
source "$(dirname "$0")/lib.sh"
EPOCH=10s create_genesis 3
is_control || for id in 1 2 3; do set_retention $id 30s; done
run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"
for id in 1 2 3; do start_node $id; done
wait_for_nodes 1 2 3 || fail_setup "the nodes did not become ready"
launch_paid_network 3
wait_until 60 has_settled 1 || fail_setup "no settlement"
run_cli stream update prices --sponsor-key sponsor.key --pay-per-epoch 300 >/dev/null || fail_setup "stream update"
reduced_epoch=$(($(get_status_field epoch) + 1))
wait_until 60 has_settled $reduced_epoch || fail_setup "no settlement"
get_earning() { run_cli relay earnings --relay-id 1 --from-epoch $reduced_epoch --to-epoch $reduced_epoch --csv 2>/dev/null; }
first_earning=$(get_earning)
[[ $first_earning == *prices* ]] || fail_setup "epoch $reduced_epoch has no reduction: $first_earning"
until has_settled $((reduced_epoch + 6)); do
  if earning=$(get_earning) && [ "$earning" != "$first_earning" ]; then
    report_fault "'${first_earning##*$'\n'}' has become '${earning##*$'\n'}'"
  fi
  sleep 1
done
echo "each answer was unchanged or refused"
